"""A guest on one of the two gateway machines gets EPERM once the floating address has moved.

The set-up is that of "A floating gateway address" in docs/guide/mounting.md, with `ip address` in
place of keepalived. While the address is local, Linux also uses it as qemu's source address.
`--control` starts qemu on a third machine.
"""

import contextlib
import subprocess
import time

from connector_harness import LineProcess, QemuIo, start_connector_cluster
from fault_cluster import EVAC_BINARY, IS_CONTROL, run_case

FLOATING_ADDRESS = "10.0.0.50"


def run_shell(script, prefix=()):
    return subprocess.run([*prefix, "sh", "-ec", script], check=True, capture_output=True,
                          text=True).stdout


def start_machine(stack, number):
    """Returns the command prefix for a new network namespace that reaches the cluster's ports."""
    holder = stack.enter_context(LineProcess(["unshare", "--net", "sh", "-c", "echo up; exec cat"]))
    holder.read_until(["up"], 10)
    prefix = ["nsenter", "--net", "--target", str(holder.process.pid)]
    run_shell(f"ip link add port{number} type veth peer name eth0 netns {holder.process.pid}; "
              f"ip link set port{number} master bridge0 up")
    run_shell("ip link set lo up; ip address flush dev lo; "
              "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet; "
              f"ip address add 10.0.0.{number}/24 dev eth0; ip link set eth0 up; "
              "ip route add 127.0.0.0/8 via 10.0.0.254", prefix)
    return prefix


def start_gateway(stack, cluster, name, prefix):
    cluster.run("certificates", "issue", "gateway", name, "--host", FLOATING_ADDRESS)
    controllers = [row["address"] for row in cluster.run_json("cluster", "ps")
                   if row["role"] == "controller"]
    path = cluster.directory / f"{name}.toml"
    path.write_text(f'role = "gateway"\nname = "{name}"\ndata_directory = "{name}-data"\n'
                    f'certificates = "certificates/{name}"\nlisten = "0.0.0.0:10809"\n'
                    f"controllers = {controllers}\n")
    gateway = stack.enter_context(LineProcess([*prefix, EVAC_BINARY, "run", path]))
    gateway.read_until(["gateway listening"], 30)
    return gateway


def check_product():
    with start_connector_cluster(tls=True) as cluster, contextlib.ExitStack() as stack:
        run_shell("echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet; "
                  "ip link add bridge0 type bridge; ip address add 10.0.0.254/24 dev bridge0; "
                  "ip link set bridge0 up")
        first, second, third = (start_machine(stack, number) for number in (1, 2, 3))
        first_gateway = start_gateway(stack, cluster, "floating-1", first)
        start_gateway(stack, cluster, "floating-2", second)
        run_shell(f"ip address add {FLOATING_ADDRESS}/32 dev eth0", first)
        cluster.create_volume("scans")
        cluster.run("certificates", "issue", "client", "radiology", "--volume", "scans")
        configuration = cluster.directory / "certificates/radiology/client.toml"
        configuration.write_text("".join(
            f'gateways = ["{FLOATING_ADDRESS}:10809"]\n' if line.startswith("gateways") else line
            for line in configuration.read_text().splitlines(True)))
        *options, image = subprocess.run(
            [
                EVAC_BINARY,
                "volume",
                "uri",
                "scans",
                "--program",
                "qemu",
                "--cluster",
                configuration,
            ],
            check=True,
            capture_output=True,
            text=True,
        ).stdout.split()
        with QemuIo(image, *options, prefix=third if IS_CONTROL else first) as guest:
            if error := guest.run_request("write -P 1 0 64k"):
                raise RuntimeError(f"the first write returned {error=}")
            owner = cluster.get_owner("scans")
            first_gateway.process.kill()
            time.sleep(1)
            run_shell(f"ip address del {FLOATING_ADDRESS}/32 dev eth0", first)
            run_shell(f"ip address add {FLOATING_ADDRESS}/32 dev eth0; "
                      f"arping -q -U -c 1 -I eth0 {FLOATING_ADDRESS}", second)
            try:
                error = guest.run_request("write -P 2 0 64k", timeout=120)
            except TimeoutError:
                error = "no reply within 120 s"
        return not error, f"{owner=}; after the move of the address the write returned {error=}"


run_case(check_product)
