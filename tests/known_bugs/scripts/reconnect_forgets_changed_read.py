"""qemu's automatic reconnect discards the read log, so it writes with an outdated read.

--control omits the restart of the gateway, and the write is then refused.
"""
import signal
import subprocess

from fault_cluster import (
    BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, wait_until, write_data,
)


def run_trial(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    failing, servers = cluster.connect_volume(name, 1), cluster.list_names("storage")
    observer = cluster.connect_volume(name + ":read-only", 0, "127.0.0.2")
    assert write_data(failing, b"A" * BLOCK_SIZE, 0) == "ok"
    cluster.set_rules("cut", cluster.make_rules(["gateway-1"], servers, is_two_way=True))
    assert write_data(failing, b"B" * BLOCK_SIZE, 0, 0.5) == "pending"
    del failing
    options = cluster.get_json("volume", "uri", name, "--gateway", 0, "--program", "qemu")
    process = subprocess.Popen(
        ["stdbuf", "-oL", "qemu-io", *options["arguments"]], text=True, bufsize=1,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    )
    process.stdin.write("read -P 65 0 64k\n")
    assert "read 65536/65536" in process.stdout.readline()
    cluster.set_rules("cut")
    assert wait_until(lambda: read_data(observer, 1, 0) == b"B", 15)
    if not IS_CONTROL:
        cluster.signal_process("gateway-0", signal.SIGTERM)
        cluster.start_process("gateway-0")
    output = process.communicate("write 64k 64k\n", timeout=60)[0]
    print(repr(output), flush=True)
    return "wrote 65536/65536" in output


def check_reads():
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        write_count = sum(run_trial(cluster, f"volume-{index}") for index in range(3))
    return write_count == 0, f"qemu wrote after its read had changed in {write_count} of 3 trials"


run_case(check_reads)
