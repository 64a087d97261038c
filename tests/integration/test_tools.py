"""Standard NBD tools work while extents move."""

import contextlib
import os
import shutil

import pytest

from background import drain_continuously, set_disk_latency, wait_for_move
from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import run_program
from volume_data import assert_contents, assert_three_copies, create_filled_volume

VOLUME_SIZE = 24 * MIB
MINIMUM_CUTOVER_COUNT = 5


@pytest.fixture
def uri(cluster):
    create_filled_volume(cluster, "volume", VOLUME_SIZE)
    return cluster.get_uri("volume")


@contextlib.contextmanager
def keep_extents_moving(cluster):
    set_disk_latency(cluster, "3ms")
    with drain_continuously(cluster):
        wait_for_move(cluster)
        yield
    set_disk_latency(cluster, "0ms")
    assert_three_copies(cluster)


def run_across_cutovers(cluster, *command, **options):
    """Repeats a command, which must always succeed, until one run spans several cutovers."""

    def run_command():
        cutovers_before = cluster.get_status()["cutovers_total"]
        run_program(*command, **options)
        return cluster.get_status()["cutovers_total"] - cutovers_before >= MINIMUM_CUTOVER_COUNT

    wait_until(run_command, f"{MINIMUM_CUTOVER_COUNT} cutovers during {command[0]}", interval=0)


def create_random_file(path):
    path.write_bytes(os.urandom(VOLUME_SIZE))
    return path


@pytest.mark.parametrize("block_sizes", ["64k-64k", "4k-256k"])
def test_fio_verifies_random_writes_during_drain(cluster, uri, tmp_path, block_sizes):
    with keep_extents_moving(cluster):
        run_across_cutovers(
            cluster, "fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
            f"--bsrange={block_sizes}", f"--size={VOLUME_SIZE}", "--iodepth=8", "--rate=12m",
            "--verify=crc32c", "--verify_fatal=1", "--randrepeat=0", working_directory=tmp_path,
        )


def test_qemu_img_converts_and_compares_during_drain(cluster, uri, tmp_path):
    source = create_random_file(tmp_path / "source.raw")
    with source.open("r+b") as source_file:
        source_file.seek(3 * MIB + 4096)
        source_file.write(bytes(2 * MIB))
    with keep_extents_moving(cluster):
        run_across_cutovers(
            cluster, "qemu-img", "convert", "-n", "-r", "12M", "-f", "raw", "-O", "raw", source, uri
        )
        run_across_cutovers(cluster, "qemu-img", "compare", "-f", "raw", "-F", "raw", source, uri)
    assert_contents(cluster.connect("volume", gateway=1), source.read_bytes())


def test_nbdcopy_round_trip_during_drain(cluster, uri, tmp_path):
    source, copy = create_random_file(tmp_path / "source.raw"), tmp_path / "copy.raw"
    command = ["nbdcopy", "--connections=2", "--requests=1", "--request-size=32768"]
    with keep_extents_moving(cluster):
        run_across_cutovers(cluster, *command, source, uri)
        run_across_cutovers(cluster, *command, cluster.get_uri("volume", gateway=1), copy)
    run_program("cmp", source, copy)


def test_ext4_image_written_during_drain_passes_e2fsck(cluster, uri, tmp_path):
    def find_program(name):
        return shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin:/sbin")

    tree, image, copy = tmp_path / "tree", tmp_path / "ext4.raw", tmp_path / "copy.raw"
    tree.mkdir()
    for index in range(100):
        (tree / f"file-{index}").write_bytes(os.urandom(index * 3001))
    run_program(find_program("mke2fs"), "-q", "-t", "ext4", "-d", tree, image, VOLUME_SIZE // 1024)
    with keep_extents_moving(cluster):
        run_across_cutovers(cluster, "nbdcopy", "--synchronous", "--request-size=32768", image, uri)
    run_program("nbdcopy", cluster.get_uri("volume", gateway=1), copy)
    run_program(find_program("e2fsck"), "-f", "-n", copy)
    run_program("cmp", image, copy)
