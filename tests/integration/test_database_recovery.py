"""PostgreSQL on XFS survives a revert, a restore and a promotion, under a real kernel.

It takes minutes and needs Debian's postgresql-15, so it runs only with EVAC_DATABASE_TEST=1.
"""

import os

import pytest

from background import set_disk_latency, wait_for_move
from guest import boot_guest
from harness.cluster import MIB
from harness.polling import wait_until
from test_mirroring import wait_for_pull
from volume_data import write_contents

pytestmark = pytest.mark.skipif(not os.environ.get("EVAC_DATABASE_TEST"),
                                reason="EVAC_DATABASE_TEST is not set")

VOLUME_SIZE = 320 * MIB
CLUSTER_OPTIONS = {"servers": 5, "racks": 5, "disk_size": "512MiB", "extent_size": "4MiB",
                   "tls": True}
BALANCE_QUERY = (
    "select (select sum(abalance) from pgbench_accounts) = (select sum(delta) from pgbench_history)"
    " and (select sum(bbalance) from pgbench_branches)"
    " = (select sum(tbalance) from pgbench_tellers)"
)


def make_database_command(command):
    return (f"setpriv --reuid postgres --regid postgres --clear-groups env -C /run PGHOST=/run/db "
            f"PGDATA=/run/db/data PATH=/usr/lib/postgresql/15/bin:/bin {command}")


def query_database(guest, query):
    return guest.run(make_database_command(f'psql -Atc "{query}"'))


def count_transactions(guest):
    return int(query_database(guest, "select count(*) from pgbench_history"))


def start_database(guest):
    guest.run("rm -f /run/db/data/postmaster.pid /run/db/.s.PGSQL*")
    guest.run(make_database_command(
        "pg_ctl start -t 300 -l /run/db/log -o '-k /run/db -c listen_addresses='"))


def detach_database(guest, cluster, name):
    guest.run(make_database_command("pg_ctl stop -t 300 -m fast"))
    guest.run(f"umount /run/db && evac volume detach {name} --cluster {cluster.path}")


def check_database(guest, cluster, name, expected_counts):
    guest.run(f"mount $(evac volume attach {name} --cluster {cluster.path}) /run/db")
    start_database(guest)
    guest.run(make_database_command("pg_amcheck --install-missing --heapallindexed --parent-check"))
    assert query_database(guest, BALANCE_QUERY) == "t"
    assert count_transactions(guest) in expected_counts
    detach_database(guest, cluster, name)


def test_snapshot_under_pgbench_passes_amcheck_after_revert_restore_and_promotion(
    start_cluster, tmp_path
):
    first, second = start_cluster(**CLUSTER_OPTIONS), start_cluster(**CLUSTER_OPTIONS)
    first.create_volume("db", VOLUME_SIZE)
    with boot_guest(tmp_path / "guest") as guest:
        guest.run(f"device=$(evac volume attach db --cluster {first.path}) && "
                  "mkfs.xfs -q $device && mkdir /run/db && mount $device /run/db && "
                  "chown postgres /run/db")
        guest.run(make_database_command("initdb --data-checksums"))
        start_database(guest)
        guest.run(make_database_command("pgbench --initialize --quiet"))
        first.run("snapshot", "create", "db/base")
        first.run("backup", "create", "db/base", "--directory", tmp_path / "backups")
        second.run("mirror", "start", "db", "--from", first.path)
        guest.run(make_database_command("pgbench --client 4 --time 3600 &>/dev/null & load=$!"))
        wait_until(lambda: count_transactions(guest) > 200, "transactions", timeout=300)

        dying_disk = first.locate_block("db", 0)["disks"][0]
        set_disk_latency(first, "5ms")
        first.run("sim", "degrade", dying_disk)
        first.run("sim", "errors", dying_disk, "--read-rate", 0.2, "--write-rate", 0.05)
        wait_for_move(first)
        lowest_count = count_transactions(guest)
        first.run("sim", "slow", dying_disk, "--latency", "50ms")
        first.run("snapshot", "create", "db/live", "--writer-timeout", "60s")
        assert first.get_disk(dying_disk)["state"] in ("draining", "drained", "failed")
        first.run("sim", "fail", dying_disk)
        expected_counts = range(lowest_count, count_transactions(guest) + 5)
        set_disk_latency(first, "0")
        wait_until(lambda: count_transactions(guest) > expected_counts.stop + 200,
                   "later transactions")
        guest.run("kill $load")
        detach_database(guest, first, "db")

        handle = first.connect("db")
        write_contents(handle, os.urandom(VOLUME_SIZE // 2))
        handle.trim(VOLUME_SIZE // 2, VOLUME_SIZE // 2)
        handle.shutdown()
        backup = first.run_json("backup", "create", "db/live", directory=tmp_path / "backups")
        assert backup["base_uuid"]
        wait_for_pull(second, "db", "live")
        second.run("mirror", "promote", "db", "--force")
        first.run("volume", "revert", "db", "live", "--discard-changes")
        second.run("backup", "restore", backup["path"], "restored")
        for cluster, name in ((first, "db"), (second, "restored"), (second, "db")):
            check_database(guest, cluster, name, expected_counts)
