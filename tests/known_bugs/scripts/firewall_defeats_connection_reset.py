"""qemu must continue after a power loss of its gateway's machine (docs/guide/mounting.md).

qemu runs in its own network namespace, with the rule `ct state invalid drop` that firewalld, ufw
and kube-proxy install. --control omits the rule. With --ipv6 both use IPv6, and with --mapped only
the gateway's socket does. A gateway without former connections must keep neither CAP_NET_RAW
nor a raw socket.
"""

import contextlib
import pathlib
import signal
import subprocess
import sys
import time

from fault_cluster import IS_CONTROL, Cluster, run_case, wait_until

FIREWALL = (
    "table inet host { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
)
IS_IPV6 = "--ipv6" in sys.argv
GATEWAY_HOST, QEMU_HOST = ("fd00:9::1", "fd00:9::2") if IS_IPV6 else ("10.9.0.1", "10.9.0.2")
PREFIX_OPTIONS = "64 nodad" if IS_IPV6 else "24"
LISTEN_HOST = "[::]" if IS_IPV6 or "--mapped" in sys.argv else "0.0.0.0"
CAP_NET_RAW = 13


def list_sockets(*filters):
    return subprocess.check_output(["ss", "-Htn", *filters, "dst", f"[{QEMU_HOST}]"], text=True)


def read_thread_statuses(pid):
    statuses = []
    for path in pathlib.Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            statuses.append(path.read_text())
    return statuses


def can_send_raw_packets(pid):
    masks = [int(status.split("CapPrm:")[1].split()[0], 16) for status in read_thread_statuses(pid)]
    has_raw_socket = bool(subprocess.check_output(["ss", "-Haw"]))
    return has_raw_socket or any(mask >> CAP_NET_RAW & 1 for mask in masks)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def has_unread_bytes():
    return any(line.split()[1] != "0" for line in list_sockets().splitlines())


def cut_power(cluster):
    """The gateway's kernel sends nothing more, and forgets its connections."""
    cluster.run_nft(
        "table inet power { chain output { type filter hook output priority 0; "
        "oifname port meta l4proto tcp drop; }; }"
    )
    cluster.signal_process("gateway-0")
    time.sleep(1)
    sockets = list_sockets("state", "all")
    assert not sockets, sockets
    cluster.run_nft("delete table inet power")


def check_read():
    with Cluster("--servers", 3, "--disk-size", "64MiB", "--gateways", 1) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "4MiB")
        arguments = cluster.get_json("volume", "uri", "scans", "--program", "qemu")["arguments"]
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo && exec sleep 600"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        prefix = f"nsenter --target={holder.pid} --net"
        run_shell(
            f"ip link add port up type veth peer eth0 netns {holder.pid} && "
            f"ip address add {GATEWAY_HOST}/{PREFIX_OPTIONS} dev port && "
            f"{prefix} ip link set eth0 up && "
            f"{prefix} ip address add {QEMU_HOST}/{PREFIX_OPTIONS} dev eth0"
        )
        if not IS_CONTROL:
            run_shell(f"{prefix} nft '{FIREWALL}'")
        path = pathlib.Path(cluster.directory, "gateway-0/config.toml")
        text = path.read_text().replace('listen = "127.0.0.1', f'listen = "{LISTEN_HOST}')
        path.write_text("trusted_network = true\n" + text)
        cluster.signal_process("gateway-0")
        cluster.start_process("gateway-0")
        arguments = [text.replace("127.0.0.1", GATEWAY_HOST) for text in arguments]
        qemu = subprocess.Popen(
            [*prefix.split(), "qemu-io", *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )
        try:
            # The prompt follows the open.
            assert qemu.stdout.read(len("qemu-io> ")) == "qemu-io> "
            pid = cluster.get_processes()["gateway-0"]["pid"]
            is_unprivileged = wait_until(lambda: not can_send_raw_packets(pid), 30)
            directory = pathlib.Path(cluster.directory, "gateway-0/data")
            assert wait_until(lambda: any(
                QEMU_HOST in path.read_text() for path in directory.glob("connections-*[0-9]")), 30)
            cluster.signal_process("gateway-0", signal.SIGSTOP)
            assert wait_until(lambda: all(
                "State:\tT" in status for status in read_thread_statuses(pid)), 30)
            print("read 0 512", file=qemu.stdin, flush=True)
            time.sleep(2)
            # Only a socket with unread bytes disappears at once when its process is killed.
            assert wait_until(has_unread_bytes, 30), "the gateway has no unread request"
            cut_power(cluster)
            cluster.start_process("gateway-0")
            output = qemu.communicate("quit\n", 60)[0]
            return "read 512/512" in output and is_unprivileged, f"{output=} {is_unprivileged=}"
        except subprocess.TimeoutExpired:
            return False, "the read is pending 60 s after the gateway's restart"
        finally:
            qemu.kill()
            holder.kill()


run_case(check_read)
