"""Standard NBD programs on a shared volume: each change is refused or kept."""

import os
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.programs import run_program
from volume_data import assert_contents

BLOCK_COUNT = 256


def execute_write(writer, command):
    """Returns an iterator whose next value says whether qemu-io has acknowledged the write."""
    writer.stdin.write(command + "\n")
    return ("wrote" in line for line in writer.stdout if "wrote" in line or "write failed" in line)


def test_concurrent_small_writes_of_qemu_are_refused(module_cluster):
    uri = module_cluster.create_volume("small", BLOCK_COUNT * BLOCK_SIZE, shared=True)
    command = ["qemu-io", "-f", "raw", uri]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    results = []
    with subprocess.Popen(command, **options) as first, \
            subprocess.Popen(command, **options) as second:
        for offset in range(0, BLOCK_COUNT * BLOCK_SIZE, BLOCK_SIZE):
            pending_writes = [execute_write(first, f"write -P 1 {offset} 4k"),
                              execute_write(second, f"write -P 2 {offset + 8192} 4k")]
            results += [next(write) for write in pending_writes]
        assert next(execute_write(first, "write -P 1 0 64k"))
        assert next(execute_write(second, "write -P 2 64k 64k"))
    assert results.count(True) == 0
    expected = b"\1" * BLOCK_SIZE + b"\2" * BLOCK_SIZE + bytes((BLOCK_COUNT - 2) * BLOCK_SIZE)
    assert_contents(module_cluster.connect("small"), expected)


@pytest.mark.parametrize("command", [
    "write 0 1", "write 0 512", "write 1 65535", "write 4k 64k", "write 0 68k",
    "write -z 4k 4k", "write -z 1 65535", "write -z -u 0 68k",
])
def test_unaligned_change_of_qemu_is_refused(module_cluster, command):
    name = command.replace(" ", "-")
    uri = module_cluster.create_volume(name, MIB, shared=True)
    handle, contents = module_cluster.connect(name), os.urandom(MIB)
    handle.pwrite(contents, 0)
    result = run_program("qemu-io", "-f", "raw", "-d", "unmap", "-c", command, uri,
                         expected_status=1)
    assert "failed: Invalid argument" in result.stdout
    assert_contents(handle, contents)


def test_unaligned_discard_of_qemu_changes_only_whole_blocks(module_cluster):
    uri = module_cluster.create_volume("discard", MIB, shared=True)
    handle, contents = module_cluster.connect("discard"), bytearray(os.urandom(MIB))
    handle.pwrite(contents, 0)
    run_program("qemu-io", "-f", "raw", "-d", "unmap", "-c", "discard 4k 4k",
                "-c", "discard 60k 72k", uri)
    handle.trim(3 * BLOCK_SIZE, 4 * BLOCK_SIZE + 1)
    for index in 1, 5, 6:
        contents[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE] = bytes(BLOCK_SIZE)
    assert_contents(handle, contents)


@pytest.mark.parametrize("command", [
    ["nbdcopy", "--no-extents", "--sparse=0"],
    ["nbdcopy", "--no-extents", "--sparse=65536"],
], ids=["dense", "sparse"])
def test_documented_command_imports_a_sparse_image(module_cluster, tmp_path, request, command):
    name = f"import-{request.node.callspec.id}"
    uri, image_path = module_cluster.create_volume(name, 8 * MIB, shared=True), tmp_path / "image"
    with image_path.open("wb") as image:
        image.truncate(8 * MIB)
        for offset in (4096, MIB - 512, 5 * MIB + 8192):
            os.pwrite(image.fileno(), os.urandom(4096), offset)
    run_program(*command, image_path, uri)
    assert_contents(module_cluster.connect(name), image_path.read_bytes())
