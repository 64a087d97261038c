"""A timed-out deletion of a shared volume takes effect when a partition heals, after its exit.

The partition of the client's host begins with the packet of the request. Meanwhile, the volume is
listed and written. `--control` resets the client's connections before the partition heals.
`--command=cli` interrupts `evac volume delete --purge` after 3 s instead. `--fin=lost` loses the
first retransmission of each FIN, and `--fin=delivered` none.
"""

import ctypes
import os
import subprocess
import sys
import time

from connector_harness import (get_option, load_library, make_block, mark_connections, run_nft,
                               start_connector_cluster)
from fault_cluster import EVAC_BINARY, IS_CONTROL, run_case
from local_cluster import poll_until

CLIENT_GROUP_ID = 4242
DELETE_VOLUME_METHOD = 302
COMMAND, FIN_MODE = get_option("command", "library"), get_option("fin", "lost")


def delete_through_library(cluster_path):
    library, client = load_library(), ctypes.c_void_p()
    library.evac_delete_volume.argtypes = [ctypes.c_void_p, ctypes.c_char_p]
    assert library.evac_open_client(cluster_path.encode(), 0, 2000, ctypes.byref(client)) == 0
    status = library.evac_delete_volume(client, b"scans")
    print(f"{status=} {library.evac_get_error_message().decode()}", file=sys.stderr)
    library.evac_close_client(client)
    sys.exit(status)


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans", "16MiB", "--shared")
        mark_connections(CLIENT_GROUP_ID)
        # The first frame with the method, at offset 6 of the header, puts the host into the set.
        method = int.from_bytes(DELETE_VOLUME_METHOD.to_bytes(2, "little"), "big")
        run_nft("add set inet faults isolated { type mark; flags dynamic; }\n"
                f"add rule inet faults cuts ct mark {CLIENT_GROUP_ID} meta l4proto tcp "
                f"@ih,48,16 {method} add @isolated {{ ct mark }}\n"
                "add rule inet faults cuts ct mark @isolated drop")
        command = [sys.executable, "-B", __file__, f"--delete={cluster.directory}"]
        if COMMAND == "cli":
            command = ["timeout", "--signal=INT", "3", EVAC_BINARY, "volume", "delete", "scans",
                       "--purge", "--cluster", cluster.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120,
                                preexec_fn=lambda: os.setgid(CLIENT_GROUP_ID))
        exit_time = time.monotonic()
        print(f"the deletion exited with {result.returncode}: {result.stderr.strip()}")

        def is_listed():
            return "scans" in [row["name"] for row in cluster.run_json("volume", "list")]

        assert result.returncode != 0 and is_listed()
        cluster.write_bytes("scans", make_block(7))
        assert cluster.read_bytes("scans", len(make_block(7))) == make_block(7)
        time.sleep(2)
        assert is_listed()
        if IS_CONTROL:
            run_nft(f"insert rule inet faults cuts ct mark {CLIENT_GROUP_ID} meta l4proto tcp "
                    "tcp flags & rst == 0 reject with tcp reset")
            run_nft("flush set inet faults isolated")
        elif FIN_MODE == "lost":
            run_nft("add set inet faults seen { type inet_service; flags dynamic; }\n"
                    "flush chain inet faults cuts\n"
                    f"add rule inet faults cuts ct mark {CLIENT_GROUP_ID} tcp flags & fin == fin "
                    "tcp sport != @seen add @seen { tcp sport } drop")
        else:
            run_nft("flush chain inet faults cuts")
        if not poll_until(lambda: not is_listed(), 25, 0.5):
            return True, "the volume still exists"
        return False, (f"the volume and its later write disappeared "
                       f"{time.monotonic() - exit_time:.0f} s after the failed deletion had exited")


if path := get_option("delete", ""):
    delete_through_library(path)
run_case(check_product)
