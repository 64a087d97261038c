"""qemu must continue after a power loss of its gateway's machine (docs/guide/mounting.md).

qemu runs in its own network namespace, with the rule `ct state invalid drop` that firewalld, ufw
and kube-proxy install. --control omits the rule.
"""

import pathlib
import signal
import subprocess
import time

from fault_cluster import IS_CONTROL, Cluster, run_case, wait_until

FIREWALL = (
    "table inet host { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def has_unread_bytes():
    sockets = subprocess.check_output(["ss", "-Htn", "dst", "10.9.0.2"], text=True)
    return any(line.split()[1] != "0" for line in sockets.splitlines())


def cut_power(cluster):
    """The gateway's kernel sends nothing more, and forgets its connections."""
    cluster.run_nft(
        "table inet power { chain output { type filter hook output priority 0; "
        "ip daddr 10.9.0.2 drop; }; }"
    )
    cluster.signal_process("gateway-0")
    time.sleep(1)
    sockets = subprocess.check_output(["ss", "-Htn", "state", "all", "dst", "10.9.0.2"], text=True)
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
            f"ip address add 10.9.0.1/24 dev port && {prefix} ip link set eth0 up && "
            f"{prefix} ip address add 10.9.0.2/24 dev eth0"
        )
        if not IS_CONTROL:
            run_shell(f"{prefix} nft '{FIREWALL}'")
        path = pathlib.Path(cluster.directory, "gateway-0/config.toml")
        text = path.read_text().replace('listen = "127.0.0.1', 'listen = "0.0.0.0')
        path.write_text("trusted_network = true\n" + text)
        cluster.signal_process("gateway-0")
        cluster.start_process("gateway-0")
        arguments = [text.replace("127.0.0.1", "10.9.0.1") for text in arguments]
        qemu = subprocess.Popen(
            [*prefix.split(), "qemu-io", *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )
        try:
            # The prompt follows the open.
            assert qemu.stdout.read(len("qemu-io> ")) == "qemu-io> "
            time.sleep(2)
            cluster.signal_process("gateway-0", signal.SIGSTOP)
            print("read 0 512", file=qemu.stdin, flush=True)
            time.sleep(2)
            # Only a socket with unread bytes disappears at once when its process is killed.
            assert wait_until(has_unread_bytes, 30), "the gateway has no unread request"
            cut_power(cluster)
            cluster.start_process("gateway-0")
            output = qemu.communicate("quit\n", 60)[0]
            return "read 512/512" in output, f"{output=}"
        except subprocess.TimeoutExpired:
            return False, "the read is pending 60 s after the gateway's restart"
        finally:
            qemu.kill()
            holder.kill()


run_case(check_read)
