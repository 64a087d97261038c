"""Neither the pulls from another source nor the application stop a mirror."""

from harness.cluster import MIB
from harness.polling import wait_until
from mirror_sites import SITE_OPTIONS, get_mirror, wait_for_pull
from volume_data import create_filled_volume

SITE = SITE_OPTIONS | {"disk_size": "256MiB"}
LIMITED_COUNT = 16


def test_pulls_that_wait_for_a_limit_leave_a_slot_to_another_source(start_cluster):
    source, secondary = start_cluster(**SITE), start_cluster(**SITE)
    names = [f"limited-{index}" for index in range(LIMITED_COUNT)]
    for name in names:
        create_filled_volume(source, name, 8 * MIB)
        source.run("snapshot", "create", f"{name}/first")
        source.run("volume", "limit", name, "--bandwidth=64KiB")
    for name in names:
        secondary.run("mirror", "start", name, "--from", source.directory / "client.toml")

    def count_running_pulls():
        return sum(row["remaining_bytes"] > 0 for row in secondary.run_json("mirror", "status"))

    wait_until(lambda: count_running_pulls() == LIMITED_COUNT, "all pulls")
    create_filled_volume(source, "scans", MIB)
    source.run("snapshot", "create", "scans/first")
    # Another configuration counts as another source.
    other_path = source.directory / "other.toml"
    other_path.write_text((source.directory / "client.toml").read_text())
    secondary.run("mirror", "start", "scans", "--from", other_path)
    wait_for_pull(secondary, "scans", "first")


def test_pull_shares_a_limit_equally_with_the_application(start_cluster):
    source, secondary = start_cluster(**SITE), start_cluster(**SITE)
    volume_mib = 12
    create_filled_volume(source, "scans", volume_mib * MIB)
    source.run("snapshot", "create", "scans/first")
    source.run("volume", "limit", "scans", "--bandwidth=4MiB")
    handle = source.connect("scans")
    secondary.run("mirror", "start", "scans", "--from", source.path)
    # With a tenth of the limit for the pull, the application reads nine times the volume's size.
    for _ in range(6 * volume_mib):
        handle.pread(MIB, 0)
        if get_mirror(secondary, "scans")["last_snapshot"] == "first":
            break
    assert get_mirror(secondary, "scans")["last_snapshot"] == "first"
