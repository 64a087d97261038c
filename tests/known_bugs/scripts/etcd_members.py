"""Runs etcd's launchers without the rest of a cluster, on a trusted loopback network."""

import base64
import contextlib
import json
import re
import subprocess
import urllib.request

from fault_cluster import EVAC_BINARY
from local_cluster import SetupError, create_temporary_directory, poll_until


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


class EtcdMembers:
    def __init__(self, directory):
        self.directory = directory
        self.processes = {}

    def write_configuration(self, index, member_count):
        members = "".join(
            f'[[members]]\nname = "etcd-{peer}"\nclient = "127.0.0.1:{2400 + peer}"\n'
            f'peer = "127.0.0.1:{2500 + peer}"\n' for peer in range(member_count))
        (self.directory / f"etcd-{index}.toml").write_text(
            f'role = "etcd"\nname = "etcd-{index}"\ndata_directory = "etcd-{index}"\n'
            f'trusted_network = true\n{members}')

    def start_members(self, *indices):
        """Also starts a member again that has exited, as its service manager would."""
        for index in indices:
            if index in self.processes and self.processes[index].poll() is None:
                continue
            with open(self.directory / f"etcd-{index}.log", "a") as log:
                self.processes[index] = subprocess.Popen(
                    [EVAC_BINARY, "run", self.directory / f"etcd-{index}.toml"], stdout=log,
                    stderr=log, stdin=subprocess.DEVNULL)

    def kill_members(self, *indices):
        processes = [self.processes.pop(index) for index in indices if index in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def call_member(self, index, path, body):
        request = urllib.request.Request(f"http://127.0.0.1:{2400 + index}/v3/{path}",
                                         json.dumps(body).encode())
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    request, timeout=0.7) as response:
                return json.load(response)
        except Exception:
            return None

    def put_value(self, index, value):
        return self.call_member(index, "kv/put", {"key": encode_text("counter"),
                                                  "value": encode_text(str(value))}) is not None

    def get_value(self, index):
        response = self.call_member(index, "kv/range", {"key": encode_text("counter")})
        if response is None:
            return None
        return int(base64.b64decode(response["kvs"][0]["value"])) if "kvs" in response else 0

    def count_voters(self, index):
        return len((self.call_member(index, "cluster/member/list", {}) or {}).get("members", []))

    def wait_for_members(self, indices, timeout, predicate=all):
        def are_serving():
            self.start_members(*indices)
            return predicate(self.get_value(index) is not None for index in indices)
        return poll_until(are_serving, timeout, 0.2)

    def print_launcher_logs(self, line_count=2):
        for path in sorted(self.directory.glob("etcd-*.log")):
            lines = [line for line in path.read_text(errors="replace").splitlines()
                     if re.match(r"\S+Z \w+ etcd-|panic|evac:|.* C \|", line)]
            print(path.name, *(line[:700] for line in lines[-line_count:]), sep="\n  ", flush=True)


@contextlib.contextmanager
def start_etcd(member_count):
    with create_temporary_directory() as directory:
        members = EtcdMembers(directory)
        try:
            for index in range(member_count):
                members.write_configuration(index, member_count)
            if not members.wait_for_members(range(member_count), 40):
                members.print_launcher_logs()
                raise SetupError("etcd did not start")
            yield members
        finally:
            members.kill_members(*list(members.processes))
