"""Runs the script of each open bug, which is expected to fail. `--runxfail` lets it fail the test.

A script starts its own cluster and prints one result line last. It exits with 0 if the product is
right, 1 if the bug shows, and 2 if its set-up failed. With `--control` it omits the trigger.
"""

import os
import re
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
BUGS = [line.split() for line in (DIRECTORY / "open_bugs.txt").read_text().splitlines()
        if not line.startswith("#")]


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


# The mark is not strict, because many scripts need a race.
@pytest.mark.xfail(raises=BugShown, reason="an open bug; see the known issues in README.md")
@pytest.mark.parametrize("bug", BUGS, ids=" ".join)
def test_bug_is_fixed(bug, tmp_path):
    if subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("this user cannot create namespaces")
    _, script, *arguments = bug
    log_path = tmp_path / "script.log"
    with log_path.open("w") as output:
        status = run_script([sys.executable, DIRECTORY / "scripts" / script, *arguments], output)
    log = log_path.read_text(errors="replace")
    if status not in (0, 1):
        pytest.skip(f"the set-up failed with {status=}: {log[-300:]}")
    result_lines = re.findall("^FAIL.*" if status else "^PASS.*", log, re.MULTILINE)
    assert result_lines, log
    if status:
        raise BugShown(result_lines[-1])


def test_shared_overwrite_succeeds_after_outage(tmp_path):
    test_bug_is_fixed(["history-6", "shared_write_fails_after_outage.py", "--overwrite"], tmp_path)


def test_readme_links_the_script_of_each_open_bug():
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    assert set(re.findall(r"known_bugs/scripts/(\w+\.py)", readme)) == {bug[1] for bug in BUGS}
