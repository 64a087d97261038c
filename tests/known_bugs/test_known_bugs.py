"""Runs the scripts of open_bugs.txt, which must fail, and of fixed_bugs.txt, which must pass.

With EVAC_ALL_KNOWN_BUGS=1 it also runs those of open_bugs_outside_ci.txt, which may pass.

A script starts its own cluster and prints one result line last. It exits with 0 if the product is
right, 1 if the bug shows, and 2 if its set-up failed. With `--control` it omits the trigger.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness.programs import EVAC_BINARY, REPOSITORY_ROOT

DIRECTORY = Path(__file__).parent
SCRIPT_TIMEOUT = 400
# The namespace of process ids ends whatever a script leaves running.
NAMESPACE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--mount-proc"]
REQUIRED_PROGRAMS = {"libvirt_guest_has_no_keepalive.py": "virsh"}


def read_bugs(file_name):
    lines = (DIRECTORY / file_name).read_text().splitlines()
    return [line.split() for line in lines if not line.startswith("#")]


class BugShown(Exception):
    pass


def run_script(command, output):
    with subprocess.Popen(
        [*NAMESPACE_COMMAND, "sh", "-c", 'ip link set lo up && "$@"; exit', "sh", *command],
        stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=REPOSITORY_ROOT,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT), "EVAC_BINARY": str(EVAC_BINARY)},
        start_new_session=True,
    ) as process:
        # SIGINT lets the script detach its loop devices.
        for timeout, signal_number in ((SCRIPT_TIMEOUT, signal.SIGINT), (30, signal.SIGKILL)):
            try:
                return process.wait(timeout)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal_number)
    return process.returncode


def expect_failures(bugs, is_strict):
    mark = pytest.mark.xfail(raises=BugShown, strict=is_strict, reason="a known issue")
    return [pytest.param(bug, marks=mark) for bug in bugs]


OPEN_BUGS = read_bugs("open_bugs.txt")
OPEN_BUGS_OUTSIDE_CI = read_bugs("open_bugs_outside_ci.txt")
SELECTED_BUGS = expect_failures(OPEN_BUGS, is_strict=True) + read_bugs("fixed_bugs.txt")
if os.environ.get("EVAC_ALL_KNOWN_BUGS") == "1":
    SELECTED_BUGS += expect_failures(OPEN_BUGS_OUTSIDE_CI, is_strict=False)


@pytest.mark.parametrize("bug", SELECTED_BUGS, ids=" ".join)
def test_bug_is_fixed(bug, tmp_path):
    if subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create namespaces")
    _, script, *arguments = bug
    if (program := REQUIRED_PROGRAMS.get(script)) and not shutil.which(program):
        pytest.skip(f"{program=} is not installed")
    script_path = DIRECTORY / "scripts" / script
    if "boot_guest" in script_path.read_text():
        # This downloads the guest's kernel, which the script cannot do in its network namespace.
        subprocess.run([REPOSITORY_ROOT / "tools/boot_guest.sh", tmp_path, "-version"], check=True)
    log_path = tmp_path / "script.log"
    with log_path.open("w") as output:
        status = run_script([sys.executable, script_path, *arguments], output)
    log = log_path.read_text(errors="replace")
    assert status in (0, 1), f"the set-up failed or timed out with {status=}: {log[-2000:]}"
    result_lines = re.findall("^FAIL.*" if status else "^PASS.*", log, re.MULTILINE)
    assert result_lines, log
    if status:
        raise BugShown(result_lines[-1])


def test_known_issues_link_the_script_of_each_open_bug():
    known_issues = (REPOSITORY_ROOT / "docs/known-issues.md").read_text()
    linked_scripts = set(re.findall(r"known_bugs/scripts/(\w+\.py)", known_issues))
    assert linked_scripts == {bug[1] for bug in OPEN_BUGS + OPEN_BUGS_OUTSIDE_CI}
