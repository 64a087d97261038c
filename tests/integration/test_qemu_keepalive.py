"""qemu notices a gateway that has lost power only through TCP's keepalive."""

import os
import subprocess
from pathlib import Path

import pytest

from harness.polling import wait_until
from rpc_connection import split_address

KEEPALIVE_TIMER = "02"
MAXIMUM_SECONDS = 120


def get_keepalive_seconds(remote_port):
    """Returns None unless a connection to `remote_port` waits for its keepalive timer."""
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        timer, ticks = fields[5].split(":")
        if fields[2].endswith(f":{remote_port:04X}") and timer == KEEPALIVE_TIMER:
            return int(ticks, 16) / os.sysconf("SC_CLK_TCK")
    return None


@pytest.mark.xfail(reason="qemu 7.2 has no option for the keepalive time of 2 hours", strict=False)
def test_printed_options_detect_a_silent_gateway(cluster):
    cluster.create_volume("scans", "1MiB")
    _, port = split_address(cluster.get_process("gateway-0")["address"])
    arguments = cluster.run_json("volume", "uri", "scans", "--program", "qemu")["arguments"]
    with subprocess.Popen(["qemu-io", *arguments], stdin=subprocess.PIPE):
        wait_until(lambda: get_keepalive_seconds(port), "qemu's connection")
        assert get_keepalive_seconds(port) <= MAXIMUM_SECONDS
