"""The map is lost together with the system disks of storage servers."""

from pathlib import Path

from data_directories import get_data_directory
from harness.cluster import MIB
from test_map_recovery import replace_map, start_processes
from volume_data import assert_contents, create_filled_volume


def reinstall_server(cluster, name):
    """Leaves only the disk files, and no list of their paths."""
    config_path = Path(cluster.get_process(name)["config_path"])
    config_path.write_text(config_path.read_text().partition("[[disks]]")[0])
    for path in get_data_directory(cluster, name).iterdir():
        if path.is_file() and not path.name.startswith("slot-"):
            path.unlink()


def test_rebuild_tells_servers_the_paths_of_their_disks(cluster):
    contents = create_filled_volume(cluster, "scans", 16 * MIB)
    names = cluster.list_process_names("storage")[:3]
    cluster.kill_processes(*names)
    for name in names:
        reinstall_server(cluster, name)
    replace_map(cluster)
    start_processes(cluster, names)
    assert cluster.run_json("map", "reconcile", "--timeout", "90s")["offline_disks"] == 0
    assert_contents(cluster.connect("scans"), contents)
