"""/run/evacstore/NAME.fenced does not appear for three kinds of devices that cannot write.

evac-target drops its floating address only for that file. The devices are one of a fenced host,
one of a deleted volume, and one whose certificate was revoked before `volume fence`.
`--control` only fences the three attached volumes.
"""

import time

from connector_harness import boot_guest, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case

VOLUMES = ("reattached", "deleted", "revoked")


def check_product():
    with start_connector_cluster(tls=True) as cluster:
        for name in VOLUMES:
            cluster.create_volume(name)
        cluster.run("certificates", "issue", "client", "host", "--volume", *VOLUMES)
        with boot_guest(cluster.directory / "certificates/host") as guest:
            def has_fence_file(name):
                time.sleep(10)
                return guest.try_run(f"test -e /run/evacstore/{name}.fenced")[0] == 0

            for name in VOLUMES:
                guest.run(f"evac volume attach {name} --own")
            has_file = {}
            cluster.run("volume", "fence", "reattached")
            is_refused = False
            if not IS_CONTROL:
                guest.run("evac volume detach reattached")
                is_refused = guest.try_run("evac volume attach reattached")[0] != 0
            has_file["reattached"] = is_refused or has_fence_file("reattached")
            cluster.run("volume", *(["fence", "deleted"] if IS_CONTROL else
                                    ["delete", "deleted", "--force"]))
            has_file["deleted"] = has_fence_file("deleted")
            if not IS_CONTROL:
                cluster.run("certificates", "revoke", "host")
            cluster.run("volume", "fence", "revoked")
            has_file["revoked"] = has_fence_file("revoked")
        return all(has_file.values()), f"{has_file=}"


run_case(check_product)
