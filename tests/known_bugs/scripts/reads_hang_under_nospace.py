"""Under etcd's alarm NOSPACE, a restart of the gateway makes even the reads of a guest hang.

The alarm is raised through etcd's maintenance interface. `--control` omits the alarm.
"""

import http.client
import json
import ssl

from connector_harness import QemuIo, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case


def raise_alarm(cluster):
    certificates = cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "etcd-0/ca-cert.pem")
    context.load_cert_chain(certificates / "controller-0/etcd/client-cert.pem",
                            certificates / "controller-0/etcd/client-key.pem")
    address = next(row["address"] for row in cluster.run_json("cluster", "ps")
                   if row["name"] == "etcd-0")
    connection = http.client.HTTPSConnection(address, context=context)
    connection.request("POST", "/v3/maintenance/alarm",
                       json.dumps({"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}))
    if (status := connection.getresponse().status) != 200:
        raise RuntimeError(f"etcd answered with {status=}")


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        with QemuIo(cluster.print_qemu_image("scans")) as guest:
            if error := guest.run_request("write -P 1 0 64k"):
                raise RuntimeError(f"the write returned {error=}")
            if not IS_CONTROL:
                raise_alarm(cluster)
            cluster.restart_process("gateway-0")
            try:
                error = guest.run_request("read -P 1 0 64k", timeout=40)
            except TimeoutError:
                error = "no reply within 40 s"
        return not error, f"after the restart the read returned {error=}"


run_case(check_product)
