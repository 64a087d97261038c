"""Striped volumes: their layout in every command and in a recovered map."""

import os

from data_directories import damage_stored_copy, find_stored_copies
from harness.cluster import BLOCK_SIZE, KIB, MIB
from test_map_recovery import replace_map, wait_for_check
from volume_data import assert_contents, assert_three_copies, write_contents

UNIT = 128 * KIB
WIDTH = 3


def create_striped_volume(cluster, name, size):
    """Returns the random contents. With extents of 1 MiB, a stripe group has 3 MiB."""
    cluster.run_json("volume", "create", name, size=f"{size // KIB}KiB", stripe_width=WIDTH,
                     stripe_unit=f"{UNIT // KIB}KiB")
    contents, handle = bytearray(os.urandom(size)), cluster.connect(name)
    write_contents(handle, bytes(contents))
    handle.shutdown()
    return contents


def get_extent_index(offset):
    return offset // (WIDTH * MIB) * WIDTH + offset // UNIT % WIDTH


def test_default_layout_suits_the_volume_and_the_cluster(start_cluster):
    cluster = start_cluster(extent_size="4MiB", servers=6, disks_per_server=3)
    for size, width, extent_count in [(1, 1, 1), (5, 5, 5), (64, 16, 16), (65, 16, 32)]:
        volume = cluster.run_json("volume", "create", f"size-{size}", size=f"{size}MiB")
        assert volume["stripe_width"] == width
        assert volume["stripe_unit_bytes"] == (MIB if width > 1 else None)
        assert len(cluster.run_json("volume", "extents", volume["name"])) == extent_count
    disks = [disk for row in cluster.run_json("volume", "extents", "size-5")
             for disk in row["disks"]]
    assert len(set(disks)) == 15

    cluster.run_json("volume", "create", "contiguous", size="8MiB", stripe_width=1)
    assert cluster.locate_block("contiguous", 63)["extent"] == 0
    for option, value, status in [("--stripe-unit", "8MiB", 1), ("--stripe-unit", "96KiB", 2),
                                  ("--stripe-width", "257", 1), ("--stripe-width", "0", 2)]:
        refusal = cluster.run("volume", "create", "bad", "--size", "8MiB", option, value,
                              expected_status=status)
        assert "stripe" in refusal.stderr
    assert "bad" not in cluster.run("volume", "list").stdout


def test_growth_remaps_nothing_and_commands_use_the_layout(start_cluster):
    cluster = start_cluster(plaintext_disks="true")
    contents = create_striped_volume(cluster, "volume", 3 * MIB + UNIT)
    extents = cluster.run_json("volume", "extents", "volume")
    assert len(extents) == 6
    cluster.run("volume", "grow", "volume", "--size", "7MiB")
    handle = cluster.connect("volume")
    assert_contents(handle, contents + bytes(7 * MIB - len(contents)))
    addition = os.urandom(7 * MIB - len(contents))
    handle.pwrite(addition, len(contents))
    contents += addition
    contents[UNIT:5 * UNIT] = bytes(4 * UNIT)
    handle.trim(4 * UNIT, UNIT)
    assert_contents(cluster.connect("volume", gateway=1), contents)
    assert cluster.run_json("volume", "show", "volume")["used_bytes"] == 7 * MIB - 4 * UNIT
    assert cluster.run_json("fsck")["errors"] == []

    extents = cluster.run_json("volume", "extents", "volume")
    assert len(extents) == 9
    for offset in range(0, 7 * MIB, 7 * BLOCK_SIZE):
        location = cluster.locate_block("volume", offset // BLOCK_SIZE)
        assert location["extent"] == get_extent_index(offset)
    block_index = 59
    copies = find_stored_copies(cluster, contents[block_index * BLOCK_SIZE:])
    damage_stored_copy(*copies.popitem())
    errors = cluster.run_json("fsck", expected_status=1)["errors"]
    assert len(errors) == 1 and f"block={block_index}:" in errors[0]


def test_recovered_map_has_the_layout_also_of_unwritten_volumes(cluster):
    contents = create_striped_volume(cluster, "written", 3 * MIB + UNIT)
    cluster.run_json("volume", "create", "unwritten", size="2MiB", stripe_width=5,
                     stripe_unit="64KiB", reserve=True)
    volumes = cluster.run_json("volume", "list")
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    assert cluster.run_json("map", "reconcile")["notes"] == []
    assert_three_copies(cluster)
    assert cluster.run_json("volume", "list") == volumes
    assert len(cluster.run_json("volume", "extents", "unwritten")) == 5
    assert_contents(cluster.connect("written"), contents)
    assert_contents(cluster.connect("unwritten"), bytes(2 * MIB))


def test_loss_lists_the_stripe_units_of_a_trashed_volume_whose_name_is_reused(cluster):
    contents = create_striped_volume(cluster, "volume", 5 * MIB)
    extents = [row["disks"] for row in cluster.run_json("volume", "extents", "volume")]
    volume_id = cluster.run_json("volume", "delete", "volume", force=True)["id"]
    lost_ids = extents[4]
    # The hang keeps a repair from saving the extent between the deaths.
    cluster.run("sim", "hang", *lost_ids)
    cluster.run("sim", "fail", *lost_ids)
    wait_for_check(cluster, "lost_extents")
    assert f"--id {volume_id}" in cluster.run("status").stdout
    cluster.create_volume("volume", MIB)
    assert cluster.run_json("volume", "accept-loss", "volume") == []

    ranges = cluster.run_json("volume", "accept-loss", "volume", id=volume_id)
    offsets = [offset for lost in ranges
               for offset in range(lost["offset"], lost["offset"] + lost["length"], UNIT)]
    assert offsets == [offset for offset in range(0, len(contents), UNIT)
                       if extents[get_extent_index(offset)] == lost_ids]
    cluster.run("volume", "restore", "volume", "--as", "restored")
    for offset in offsets:
        contents[offset:offset + UNIT] = bytes(UNIT)
    assert_contents(cluster.connect("restored"), contents)


def test_larger_extents_keep_all_blocks_through_a_drain_and_a_rebuild_of_the_map(cluster):
    cluster.run_json("volume", "create", "large", size="8MiB", stripe_width=2, extent_size="4MiB")
    contents = os.urandom(8 * MIB)
    handle = cluster.connect("large")
    write_contents(handle, contents)
    handle.shutdown()
    extents = cluster.run_json("volume", "extents", "large")
    assert len(extents) == 2
    cluster.run("disk", "drain", "--wait", extents[0]["disks"][0])
    report = cluster.run_json("fsck")
    assert (report["blocks_checked"], report["min_copies"], report["errors"]) == (128, 3, [])

    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    assert cluster.run_json("map", "reconcile")["notes"] == []
    assert cluster.run_json("volume", "show", "large")["extent_size_bytes"] == 4 * MIB
    assert_contents(cluster.connect("large"), contents)
    for size, status in [("512KiB", 1), ("3MiB", 2), ("32GiB", 2)]:
        refusal = cluster.run("volume", "create", "bad", "--size", "8MiB", "--extent-size", size,
                              expected_status=status)
        assert "power of two" in refusal.stderr
