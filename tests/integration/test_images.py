"""`evac volume import` and `export`."""

import os
import subprocess

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, GIB, MIB
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT
from volume_data import assert_contents, create_filled_volume


def run_with_input(cluster, contents, *arguments):
    return subprocess.run(cluster.make_command("volume", *arguments), input=contents,
                          capture_output=True, timeout=COMMAND_TIMEOUT)


def export_bytes(cluster, name):
    result = run_with_input(cluster, b"", "export", name, "-")
    assert result.returncode == 0, result.stderr
    return result.stdout


def start_command(cluster, *arguments):
    return subprocess.Popen(cluster.make_command("volume", *arguments), stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)


def find_volume(cluster, name):
    return next((row for row in cluster.run_json("volume", "list") if row["name"] == name), None)


def test_file_keeps_its_holes_in_both_directions(module_cluster, tmp_path):
    source, copy = tmp_path / "source", tmp_path / "copy"
    parts = {0: os.urandom(3 * MIB) + bytes(MIB), 700 * MIB + 5: b"x", GIB - 4096: os.urandom(4096)}
    with source.open("wb") as file:
        for offset, data in parts.items():
            file.seek(offset)
            file.write(data)
    module_cluster.run("volume", "import", source, "sparse", "--size=1040MiB")
    volume = module_cluster.run_json("volume", "show", "sparse")
    expected = {"size_bytes": 1040 * MIB, "used_bytes": 3 * MIB + 2 * BLOCK_SIZE, "owner": None}
    assert expected.items() <= volume.items() and not volume["partial"]

    assert module_cluster.run_json("volume", "export", "sparse", copy)["copied_bytes"] < 4 * MIB
    assert copy.stat().st_size == 1040 * MIB and copy.stat().st_blocks * 512 < 16 * MIB
    subprocess.run(["cmp", "-n", str(GIB), source, copy], check=True)
    assert "--force" in module_cluster.run("volume", "export", "sparse", source,
                                           expected_status=1).stderr
    module_cluster.run("volume", "import", source, "sparse", expected_status=1)
    assert sorted(tmp_path.iterdir()) == [copy, source]


@pytest.mark.parametrize("flags, unit", [([], 512), (["--shared"], BLOCK_SIZE)])
def test_pipe_must_deliver_exactly_its_size(module_cluster, flags, unit):
    contents = b"".join(os.urandom(BLOCK_SIZE).ljust(2 * MIB, b"\0") for _ in range(26)) + b"end"
    name = f"piped-{unit}"
    command = ("import", "-", name, *flags)
    refusal = run_with_input(module_cluster, contents, *command)
    assert refusal.returncode == 2 and b"--size" in refusal.stderr
    assert find_volume(module_cluster, name) is None
    short = run_with_input(module_cluster, contents, *command, f"--size={52 * MIB + unit}")
    assert short.returncode == 1 and b"ended after" in short.stderr
    result = run_with_input(module_cluster, contents, *command, f"--size={len(contents)}")
    assert result.returncode == 0, result.stderr
    assert find_volume(module_cluster, name)["shared"] == bool(flags)
    assert export_bytes(module_cluster, name) == contents + bytes(unit - 3)
    module_cluster.connect(name).pwrite(bytes(unit), 0)


def test_interrupted_import_is_partial_until_it_is_repeated(module_cluster):
    with start_command(module_cluster, "import", "-", "interrupted", "--size=16MiB") as process:
        process.stdin.write(os.urandom(6 * MIB))
        wait_until(lambda: (find_volume(module_cluster, "interrupted") or {}).get("used_bytes"),
                   "the first data")
        process.kill()
    truncated = run_with_input(module_cluster, bytes(4 * MIB), "import", "-", "interrupted",
                               "--size=8MiB")
    assert b"ended after 4194304 of 8388608 bytes" in truncated.stderr
    assert module_cluster.run_json("volume", "show", "interrupted")["partial"]
    with pytest.raises(nbd.Error):
        module_cluster.connect("interrupted")
    assert b"volume import" in run_with_input(module_cluster, b"", "export", "interrupted",
                                              "-").stderr

    contents = bytes(MIB) + os.urandom(MIB)
    assert run_with_input(module_cluster, contents, "import", "-", "interrupted",
                          "--size=2MiB").returncode == 0
    assert export_bytes(module_cluster, "interrupted") == contents


@pytest.mark.parametrize("contents, flags, message", [
    (b"", ["--size=512"], "is empty"),
    (b"QFI\xfb" + bytes(508), ["--size=512"], "qcow2"),
    (bytes(1024), ["--size=512"], "more than --size"),
], ids=["empty", "qcow2", "long"])
def test_invalid_image_creates_no_volume(module_cluster, contents, flags, message):
    result = run_with_input(module_cluster, contents, "import", "-", "invalid", *flags)
    assert result.returncode == 1 and message in result.stderr.decode()
    assert find_volume(module_cluster, "invalid") is None


def test_export_of_an_owned_volume_uses_a_snapshot(module_cluster):
    # The export reads at most 64 MiB ahead of its output.
    size = 80 * MIB
    module_cluster.create_volume("owned", size)
    handle = module_cluster.connect("owned")
    contents = bytearray(size)
    for offset in range(0, size, 2 * MIB):
        contents[offset:offset + 4096] = os.urandom(4096)
        handle.pwrite(contents[offset:offset + 4096], offset)
    module_cluster.run("snapshot", "create", "owned/overdue", "--keep=1ms")
    with start_command(module_cluster, "export", "owned", "-") as process:
        first_byte = process.stdout.read(1)
        # Only a hold keeps it, now that it is not the newest.
        assert module_cluster.run_json("snapshot", "list", "owned")[0]["holds"]
        handle.pwrite(b"later", size - 2 * MIB)
        rest, errors = process.communicate(timeout=COMMAND_TIMEOUT)
    assert process.returncode == 0, errors
    assert first_byte + rest == contents
    snapshots = module_cluster.run_json("snapshot", "list", "owned")
    assert [(row["name"], row["holds"]) for row in snapshots] == [("overdue", [])]

    module_cluster.run("snapshot", "create", "owned/kept")
    handle.pwrite(b"last!", size - 2 * MIB)
    assert export_bytes(module_cluster, "owned/kept")[-2 * MIB:].startswith(b"later")


@pytest.mark.parametrize("is_shared", [False, True])
def test_write_during_an_export_without_a_snapshot_fails_it(module_cluster, is_shared):
    name = f"changed-{is_shared}"
    if is_shared:
        run_with_input(module_cluster, os.urandom(4 * MIB), "import", "-", name, "--shared",
                       "--size=4MiB")
    else:
        create_filled_volume(module_cluster, name, 4 * MIB)
    wait_until(lambda: module_cluster.run_json("volume", "show", name)["owner"] is None, "no owner")
    with start_command(module_cluster, "export", name, "-") as process:
        process.stdout.read(1)
        handle = module_cluster.connect(name)
        handle.pwrite(b"x" * BLOCK_SIZE, 0)
        handle.shutdown()
        errors = process.communicate(timeout=COMMAND_TIMEOUT)[1]
    assert process.returncode == 1 and b"was written during its export" in errors
    assert_contents(module_cluster.connect(name), b"x" * BLOCK_SIZE)


@pytest.mark.parametrize("is_hole", [False, True])
def test_write_that_is_undone_fails_the_export_of_a_shared_volume(module_cluster, is_hole):
    name, original = f"undone-{is_hole}", (b"\0" if is_hole else b"a") * BLOCK_SIZE
    module_cluster.run("volume", "create", name, "--size=4MiB", "--shared")
    handle = module_cluster.connect(name)
    handle.pwrite(os.urandom(3 * MIB), MIB)
    if not is_hole:
        handle.pwrite(original, 0)
    with start_command(module_cluster, "export", name, "-") as process:
        process.stdout.read(1)
        handle.pwrite(b"x" * BLOCK_SIZE, 0)
        handle.zero(BLOCK_SIZE, 0) if is_hole else handle.pwrite(original, 0)
        errors = process.communicate(timeout=COMMAND_TIMEOUT)[1]
    assert process.returncode == 1 and b"was written during its export" in errors
    assert export_bytes(module_cluster, name).startswith(original)


def test_export_to_another_name_of_a_standard_stream(module_cluster):
    contents = create_filled_volume(module_cluster, "streamed", MIB)
    assert run_with_input(module_cluster, b"", "export", "streamed",
                          "/dev/stdout").stdout == contents
    assert run_with_input(module_cluster, b"", "export", "streamed", "/dev/stderr").returncode == 1


@pytest.mark.parametrize("is_created", [False, True])
def test_export_keeps_a_file_that_has_appeared_meanwhile(cluster, tmp_path, is_created):
    contents = create_filled_volume(cluster, "scans", 4 * MIB)
    cluster.run("snapshot", "create", "scans/first")
    path = tmp_path / "image"
    if is_created:
        path.touch()
    cluster.run("volume", "limit", "scans", "--bandwidth=64KiB")
    with start_command(cluster, "export", "scans/first", path) as process:
        wait_until(lambda: list(tmp_path.glob("image.partial-*")), "the temporary file")
        path.write_bytes(b"other")
        cluster.run("volume", "limit", "scans", "--bandwidth=0")
        errors = process.communicate(timeout=COMMAND_TIMEOUT)[1]
    assert process.returncode == 1 and b"--force" in errors
    assert path.read_bytes() == b"other"
    path.write_bytes(b"")
    cluster.run("volume", "export", "scans/first", path)
    assert path.read_bytes() == contents


def test_export_releases_its_hold_if_its_snapshot_must_stay(module_cluster):
    module_cluster.create_volume("held", 4 * MIB)
    handle = module_cluster.connect("held")
    handle.pwrite(os.urandom(4 * MIB), 0)
    module_cluster.run("snapshot", "create", "held/first", "--keep=1d")
    with start_command(module_cluster, "export", "held", "-") as process:
        process.stdout.read(1)
        name = module_cluster.run_json("snapshot", "list", "held")[1]["name"]
        module_cluster.run("snapshot", "hold", f"held/{name}", "mirror")
        process.communicate(timeout=COMMAND_TIMEOUT)
    assert process.returncode == 0
    assert [row["holds"] for row in module_cluster.run_json("snapshot", "list", "held")] == [
        [], ["mirror"]]
