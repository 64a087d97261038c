"""The decisions of evac-target, in a mount namespace with stubs for the programs that it runs."""

import os
import subprocess

import pytest

from harness.programs import REPOSITORY_ROOT

SETTINGS = {"ADDRESS": "192.0.2.10", "INTERFACE": "eth1", "TARGET_NAME": "nqn.target",
            "INITIATORS": "nqn.host", "SCRIPT": str(REPOSITORY_ROOT / "packaging/evac-target")}
# `second` counts the calls of `sleep`, each of which runs the test's `advance_time`.
STUBS = """
mount -t tmpfs none /run && mount -t tmpfs none /sys || exit 99
mkdir -p /run/evacstore/volumes /sys/block/nbd0 /sys/kernel/config/nvmet/ports
echo "evacstore scans 1 2 $(printf %032d 3) 4 5" >/sys/block/nbd0/backend
modprobe() { :; }; mount() { :; }; ln() { :; }; arping() { :; }
ip() { echo "${second:-0} $2"; }
sleep() { second=$((${second:-0} + 1)); advance_time; }
export -f modprobe mount ln arping ip sleep evac advance_time
"""


def run_scenario(functions, commands):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create namespaces")
    result = subprocess.run(["unshare", "--mount", "bash", "-c", functions + STUBS + commands],
                            env=os.environ | SETTINGS, capture_output=True, text=True)
    assert result.returncode == 0, result
    return result.stdout.splitlines()


def test_target_keeps_its_address_only_with_confirmations():
    lines = run_scenario("""
evac() { command ln -s /dev/nbd0 /run/evacstore/volumes/scans; echo /dev/nbd0; }
advance_time() {
  if ((second <= 20 || second == 50)); then touch -d @$second /run/evacstore/scans.confirmed; fi
  if ((second == 60)); then touch /run/evacstore/scans.fenced; fi
}""", '! "$SCRIPT" run nvme scans')
    assert [line for line in lines if line[0].isdigit()] == ["0 replace", "35 flush", "50 replace"]


def test_refused_target_keeps_no_state():
    lines = run_scenario("evac() { return 1; }; advance_time() { :; }", """
"$SCRIPT" run nvme scans
flock /run/evacstore/scans.lock "$SCRIPT" stop nvme scans >/dev/null
ls /run/evacstore/*.target
"$SCRIPT" stop nvme scans >/dev/null
command ln -s /dev/nbd0 /run/evacstore/volumes/scans
! "$SCRIPT" run nvme scans 2>&1""")
    assert lines[0] == "/run/evacstore/scans.target"
    assert "attached for another use" in lines[1]
