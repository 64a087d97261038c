"""The gateway's address moves to another machine while a libvirt guest awaits a reply.
`tcp_keepalive_time` does not end the wait.

Needs libvirt-clients, libvirt-daemon-system and nftables.
--control: the same guest with the options of `--program qemu-system`.
"""

import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from xml.sax.saxutils import quoteattr

from local_cluster import poll_until, run_testbed_script, wait_until

GATEWAY_PORT = 10820
DOMAIN = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>guest</name><memory unit='MiB'>64</memory><os><type arch='x86_64' machine='pc'>hvm</type></os>
<devices><controller type='usb' model='none'/><memballoon model='none'/>{disk}</devices>
<qemu:commandline>{arguments}</qemu:commandline></domain>"""
QEMU_CONFIGURATION = """user = "+0"
group = "+0"
security_driver = "none"
stdio_handler = "file"
namespaces = []
cgroup_controllers = []
"""


def list_sockets(port_field="dport"):
    return subprocess.run(
        ["ss", "-Htno", "state", "established", port_field, "=", f":{GATEWAY_PORT}"],
        capture_output=True,
        text=True,
    ).stdout.split("\n")[:-1]


def run_test(testbed, arguments):
    for name, value in (("time", 3), ("intvl", 1), ("probes", 3)):
        Path(f"/proc/sys/net/ipv4/tcp_keepalive_{name}").write_text(str(value))
    site = testbed.start_site()
    site.run("volume", "create", "scans", "--size", "16MiB")
    printed = site.run(
        "volume", "uri", "scans", "--program", "qemu-system" if arguments.control else "libvirt"
    ).stdout
    if (
        not arguments.control
        and "keep" in printed + site.run("volume", "uri", "scans", "--program", "libvirt").stderr
    ):
        return False, "the element enables keepalive, or the command warns about it"
    root = testbed.directory / "libvirt"
    (root / "etc").mkdir(parents=True)
    (root / "etc" / "qemu.conf").write_text(QEMU_CONFIGURATION)
    options = (
        "".join(f"<qemu:arg value={quoteattr(word)}/>" for word in printed.split())
        if arguments.control
        else ""
    )
    (root / "guest.xml").write_text(
        DOMAIN.format(disk="" if arguments.control else printed, arguments=options)
    )
    virsh = subprocess.Popen(
        ["virsh", "-q", "-c", f"qemu:///embed?root={root}"],
        stdin=subprocess.PIPE,
        stdout=sys.stderr,
        text=True,
    )
    try:
        print(f"create {root}/guest.xml --paused", file=virsh.stdin, flush=True)
        wait_until(list_sockets, "connection of qemu", 90)
        time.sleep(3)
        site.signal_processes("gateway-0", signal_number=signal.SIGSTOP)
        device = (
            "virtio0" if arguments.control else "-d /machine/peripheral/virtio-disk1/virtio-backend"
        )
        print(
            "qemu-monitor-command guest --hmp " + shlex.quote(f'qemu-io {device} "aio_read 0 4k"'),
            file=virsh.stdin,
            flush=True,
        )
        time.sleep(1)
        wait_until(
            lambda: any(line.split()[0] != "0" for line in list_sockets("sport")),
            "request that the gateway has not read",
            10,
        )
        original_socket = list_sockets()[0]
        # The machine loses power, so none of its packets arrives. Its successor has no record of
        # the connection.
        subprocess.run(
            [
                "nft",
                (
                    "add table ip power; add chain ip power loss { type filter hook output"
                    f" priority 0; }}; add rule ip power loss tcp sport {GATEWAY_PORT} drop"
                ),
            ],
            check=True,
        )
        site.kill_processes("gateway-0")
        shutil.rmtree(site.directory / "gateway-0" / "data")
        subprocess.run(["nft", "delete table ip power"], check=True)
        site.start_processes("gateway-0")
        address = original_socket.split()[2]
        is_closed = poll_until(lambda: not any(address in line for line in list_sockets()), 45)
        return (
            not is_closed,
            (
                f"with tcp_keepalive_time=3, is_closed={bool(is_closed)} within 45 s for the"
                f" socket: {' '.join(original_socket.split())}"
            ),
        )
    finally:
        for path in root.glob("run/qemu/guest.pid"):
            os.kill(int(path.read_text()), signal.SIGKILL)
        time.sleep(1)
        virsh.kill()
        virsh.wait()
        print(file=sys.stderr)


run_testbed_script(run_test)
