"""The procedures of docs/guide/backup.md, with its commands as printed and shorter periods."""

import fcntl
import json
import os
import re
import shlex
import signal
import subprocess
from pathlib import Path

import pytest

from background import set_disk_latency
from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from harness.programs import run_program
from mirror_sites import SITE_OPTIONS, get_mirror
from snapshot_data import change_volume, connect_snapshot
from volume_data import assert_contents, create_filled_volume

GUIDE = (Path(__file__).parents[2] / "docs" / "guide" / "backup.md").read_text()
SCALED_PERIODS = {"--every 1d --keep 30d --lock 14d": "--every 6s --keep 15m --lock 10m",
                  "--every 1m --keep 1h": "--every 2s --keep 2m"}
BLOCK_COUNT = 16
# The exit status is 1 if a killed run has already completed the change.
REPETITION_ERRORS = ("is already a primary", "is already a secondary", "is not among the fenced",
                     "already exists")
KILLING_FUNCTION = """evac() {
  local status=0
  timeout -sKILL 0.2 evac "$@" >full-pipe || status=$?
  [ $status = 137 ] && command evac "$@"
}
"""


def list_commands(heading):
    """Returns the complete `evac` commands in the section `heading`, with scaled periods."""
    section = re.split(r"\n#+ ", GUIDE.partition(f"# {heading}\n")[2])[0]
    commands = re.findall(r"^(evac .*)$|`(evac [^`]* scans[^`]*)`", section, re.MULTILINE)
    commands = [line or inline for line, inline in commands]
    for printed, scaled in SCALED_PERIODS.items():
        commands = [command.replace(printed, scaled) for command in commands]
    return commands


class Procedures:
    """Runs the guide's commands on two sites, and checks what each of them would give."""

    def __init__(self, first, second, full_pipe, kills_commands):
        self.first, self.second = first, second
        self.full_pipe = full_pipe
        self.directory = directory = full_pipe.parent
        self.backup_path = None
        self.kills_commands = kills_commands
        self.placeholders = {
            "/etc/evacstore/site-a.toml": first.directory / "certificates/site-b/client.toml",
            "/etc/evacstore/site-b.toml": second.directory / "certificates/site-a/client.toml",
            "/backup/scans": directory / "backups",
        }

    def fill_placeholders(self, text):
        for placeholder, value in self.placeholders.items():
            text = text.replace(placeholder, str(value))
        return text

    def run_command(self, site, command):
        command = command.replace("pki", str(site.directory / "certificates"))
        arguments = shlex.split(self.fill_placeholders(command), comments=True)[1:]
        if self.kills_commands:
            self.kill_at_first_effect(site, arguments)
        result = site.run(*arguments, expected_status=None)
        is_repeated = self.kills_commands and any(
            error in result.stderr for error in REPETITION_ERRORS)
        assert result.returncode == 0 or is_repeated, (command, result.stderr)

    def run_commands(self, heading, *sites):
        """Runs each command of a section on its element of `sites`."""
        for site, command in zip(sites, list_commands(heading), strict=True):
            self.run_command(site, command)

    def kill_at_first_effect(self, site, arguments):
        """Slow disks delay the command's second step, and the full pipe prevents its exit."""
        def describe_site():
            volume = site.run("volume", "show", "scans", "--json", expected_status=None).stdout
            fields = ("partial", "fenced_owners")
            return ([json.loads(volume or "{}").get(field) for field in fields],
                    [row["name"] for row in site.run_json("volume", "list")],
                    [row["role"] for row in site.run_json("mirror", "status")],
                    [row["name"] for row in site.run_json("snapshot", "policy", "list")],
                    sorted(os.listdir(site.directory / "certificates")))

        is_read_only = bool({"list", "status"} & set(arguments))
        initial_state = describe_site()
        set_disk_latency(site, "200ms")
        with self.full_pipe.open("wb") as output, subprocess.Popen(
            site.make_command(*arguments), stdout=output
        ) as process:
            try:
                wait_until(lambda: describe_site() != initial_state or is_read_only
                           or process.poll() is not None,
                           f"the first effect of {arguments}", interval=0.01)
            finally:
                process.kill()
        assert process.returncode == -signal.SIGKILL, arguments
        set_disk_latency(site, "0")

    def assert_backup(self, expected):
        """Runs the daily job with the `reader` certificate, and checks its file."""
        job = re.search(r"Each day, on that host:\s+```sh\n(.*?)```", GUIDE, re.DOTALL)[1]
        environment = {"EVAC_CLUSTER": str(self.first.directory / "certificates" / "vault"),
                       "PATH": f"{self.directory}:{os.environ['PATH']}"}
        script = self.fill_placeholders(job) + 'echo "$file"'
        if self.kills_commands:
            set_disk_latency(self.first, "200ms")
            script = KILLING_FUNCTION + script
        result = run_program("bash", "-eo", "pipefail", "-c", script, environment=environment,
                             working_directory=self.directory)
        if self.kills_commands:
            set_disk_latency(self.first, "0")
        self.backup_path = result.stdout.splitlines()[-1]
        self.assert_backup_file(expected)

    def assert_backup_file(self, expected):
        """Converts the last backup, which needs no cluster."""
        image = self.directory / "scans.img"
        run_program("qemu-img", "convert", "-O", "raw", self.backup_path, image)
        assert image.read_bytes() == expected


@pytest.fixture
def full_pipe(tmp_path):
    """A FIFO that blocks every writer."""
    path = tmp_path / "full-pipe"
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR)
    os.write(descriptor, bytes(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ)))
    yield path
    os.close(descriptor)


def list_ready_snapshots(site):
    return [row for row in site.run_json("snapshot", "list", "scans") if row["state"] == "ready"]


def wait_for_new_snapshot(site, prefix):
    """Returns the name of a snapshot of the policy `prefix` that began after the call."""
    known_names = {row["name"] for row in site.run_json("snapshot", "list", "scans")}
    return wait_until(lambda: [row["name"] for row in list_ready_snapshots(site) if row[
        "name"].startswith(prefix) and row["name"] not in known_names], f"a {prefix} snapshot")[0]


def assert_mirrored(source, secondary, expected):
    """Waits for the source's present snapshot or a later one, which a promotion would give."""
    names = [row["name"] for row in list_ready_snapshots(source)]

    def find_pulled_name():
        status = get_mirror(secondary, "scans")
        return status["last_snapshot"] not in names[:-1] and status["last_snapshot"] in [
            row["name"] for row in list_ready_snapshots(source)] and status["last_snapshot"]

    name = wait_until(find_pulled_name, f"the pull of {names[-1]}")
    assert_contents(connect_snapshot(secondary, f"scans/{name}"), expected)


def abandon_writer(site, contents, blocks):
    """Overwrites `blocks`, and returns the new contents and the handle that stays their owner."""
    handle, result = site.connect("scans"), bytearray(contents)
    for offset in (block * BLOCK_SIZE for block in blocks):
        result[offset:offset + BLOCK_SIZE] = data = os.urandom(BLOCK_SIZE)
        handle.pwrite(data, offset)
    return bytes(result), handle


@pytest.mark.parametrize("kills_commands", [False, True])
def test_guide_recovers_from_ransomware_and_the_loss_of_a_site(
    start_cluster, tmp_path, full_pipe, kills_commands
):
    first, second = (start_cluster(tls=True, **SITE_OPTIONS) for _ in range(2))
    (tmp_path / "evac").symlink_to(first.binary.resolve())
    guide = Procedures(first, second, full_pipe, kills_commands)
    intact = create_filled_volume(first, "scans", BLOCK_COUNT * BLOCK_SIZE)

    issue, set_policy, _ = list_commands("Backups")
    for command in (issue, set_policy):
        guide.run_command(first, command)
    guide.run_commands("A second site", first, first, second, second, second)
    guide.run_command(second, list_commands("A second site")[0].replace("site-b", "site-a"))
    guide.placeholders["SNAPSHOT"] = wait_for_new_snapshot(first, "daily")
    assert_mirrored(first, second, intact)
    guide.assert_backup(intact)

    encrypted, ransomware = abandon_writer(first, intact, range(BLOCK_COUNT))
    guide.placeholders["OWNER"] = first.run_json("volume", "show", "scans")["owner"]
    wait_for_new_snapshot(first, "minutely")
    assert_mirrored(first, second, encrypted)
    guide.assert_backup(encrypted)
    for site in (first, second):
        assert_contents(connect_snapshot(site, f"scans/{guide.placeholders['SNAPSHOT']}"), intact)
    guide.run_commands("After ransomware", first, first, first, first)
    del ransomware
    kept = next(row["name"] for row in list_ready_snapshots(first) if "before-" in row["name"])
    assert_contents(connect_snapshot(first, f"scans/{kept}"), encrypted)
    assert_contents(first.connect("scans"), intact)
    guide.assert_backup(intact)
    assert_mirrored(first, second, intact)

    mirrored = change_volume(first, "scans", intact, [1], (2,))
    wait_for_new_snapshot(first, "minutely")
    locked_uuids = {row["uuid"] for row in list_ready_snapshots(first) if row["lock_end_time"]}
    assert_mirrored(first, second, mirrored)
    assert locked_uuids <= {row["uuid"] for row in list_ready_snapshots(second)
                            if row["lock_end_time"]}
    guide.assert_backup(mirrored)

    second.kill_processes("gateway-0")
    diverged, application = abandon_writer(first, mirrored, [3])
    first.kill_processes(*first.list_process_names())
    del application
    second.start_process("gateway-0")
    guide.run_commands("After a disaster", second)
    assert_contents(second.connect("scans"), mirrored)
    guide.assert_backup_file(mirrored)
    latest = change_volume(second, "scans", mirrored, [4])

    first.start_all()
    first.wait_until_healthy()
    *rejoining_commands, unfence = list_commands("Failback")
    for command in rejoining_commands:
        guide.run_command(first, command)
    kept = next(row["name"] for row in list_ready_snapshots(first) if "diverged" in row["name"])
    assert_contents(connect_snapshot(first, f"scans/{kept}"), diverged)
    wait_for_new_snapshot(second, "minutely")
    assert_mirrored(second, first, latest)
    guide.run_command(first, "evac mirror status")
    guide.assert_backup(latest)

    latest = change_volume(second, "scans", latest, [5])
    guide.placeholders["/etc/evacstore/site-b.toml"] = guide.placeholders[
        "/etc/evacstore/site-a.toml"]
    guide.run_commands("A planned switch", second, first, second)
    guide.run_command(first, unfence)
    assert_contents(first.connect("scans"), latest)
    latest = change_volume(first, "scans", latest, [6])
    wait_for_new_snapshot(first, "minutely")
    assert_mirrored(first, second, latest)
    guide.assert_backup(latest)
    guide.run_command(second, f"evac backup restore {guide.backup_path} restored")
    assert_contents(second.connect("restored"), latest)
