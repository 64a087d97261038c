"""The recorder and checker commands, against qemu-nbd serving a file that the tests damage."""

import json
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from history.blocks import BLOCK_SIZE, SECTOR_SIZE
from history.records import Kind, read_operations

BLOCK_COUNT = 16


def run_module(name, *arguments):
    return subprocess.run(
        [sys.executable, "-m", f"history.{name}", *map(str, arguments)],
        cwd=Path(__file__).parents[1], capture_output=True, text=True, timeout=120,
    )


class FileExport:
    def __init__(self, directory, port):
        self.image_path = directory / "image"
        self.uri = f"nbd://127.0.0.1:{port}/volume"
        self.history_paths = []

    def record_history(self, role, *arguments, block_count=BLOCK_COUNT):
        client_id = len(self.history_paths)
        self.history_paths.append(self.image_path.with_name(f"{client_id}.history"))
        result = run_module(
            "recorder", role, self.uri, "--block-count", block_count,
            "--first-client-id", client_id, "--output", self.history_paths[-1], *arguments,
        )
        assert result.returncode == 0, result.stderr

    def check_history(self, *arguments):
        result = run_module("checker", *self.history_paths, *arguments)
        return result.returncode, json.loads(result.stdout)


@pytest.fixture
def export(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        file_export = FileExport(tmp_path, listener.getsockname()[1])
        file_export.image_path.write_bytes(bytes(BLOCK_COUNT * BLOCK_SIZE))
        # Socket activation: the server inherits the listener as descriptor 3.
        script = 'LISTEN_PID=$$ LISTEN_FDS=1 exec qemu-nbd -t -f raw -x volume "$0" 3<&0'
        server = subprocess.Popen(["sh", "-c", script, file_export.image_path], stdin=listener)
    yield file_export
    server.kill()
    server.wait()


def test_history_of_correct_server_passes(export):
    export.record_history("--writer", "--duration", 0.5)
    export.record_history("--reader", "--pattern", "sequential")
    status, report = export.check_history()
    assert (status, report["violations"], report["error_count"]) == (0, [], 0)
    assert report["operation_counts"]["read_ok"] >= BLOCK_COUNT


@pytest.mark.parametrize("damage, expected_text", [
    (lambda old, new: old[:BLOCK_SIZE], "stale read or lost write"),
    (lambda old, new: bytes(BLOCK_SIZE), "stale read or lost write"),
    (lambda old, new: new[:4096] + old[4096:BLOCK_SIZE], "corrupt contents"),
    (lambda old, new: new[BLOCK_SIZE:2 * BLOCK_SIZE], "misplaced contents"),
], ids=["rolled_back", "zeroed", "torn", "misplaced"])
def test_damaged_block_fails_the_check(export, damage, expected_text):
    images = []
    for _ in range(2):
        export.record_history("--writer", "--pattern", "sequential")
        images.append(export.image_path.read_bytes())
    with export.image_path.open("r+b") as image:
        image.write(damage(*images))
    export.record_history("--reader", "--pattern", "sequential")
    status, report = export.check_history()
    assert status == 1 and report["violations"]
    for violation in report["violations"]:
        assert expected_text in violation and "block_index=0" in violation


def test_lost_partial_write_fails_the_check(export):
    export.record_history("--writer", "--partial-blocks", "--pattern", "sequential")
    old_image = export.image_path.read_bytes()
    export.record_history("--writer", "--partial-blocks", "--duration", 0.5, "--write-fraction", 1)
    export.record_history("--reader", "--partial-blocks", "--pattern", "sequential")
    assert export.check_history()[0] == 0
    writes = read_operations(export.history_paths[1])
    sector_counts = Counter(write.write_id for write in writes if write.kind == Kind.WRITE)
    assert set(sector_counts.values()) == {1, BLOCK_SIZE // SECTOR_SIZE}

    sector_index = list(read_operations(export.history_paths[1]))[-1].block_index
    with export.image_path.open("r+b") as image:
        offset = image.seek(sector_index * SECTOR_SIZE)
        image.write(old_image[offset:offset + SECTOR_SIZE])
    export.record_history("--reader", "--partial-blocks", "--pattern", "sequential")
    status, report = export.check_history()
    assert status == 1 and report["violations"]
    for violation in report["violations"]:
        assert violation.startswith(f"block_index={sector_index}: stale read or lost write")


def test_recorder_reconnects_after_errors_and_checker_reports_them(export):
    export.record_history("--reader", "--pattern", "sequential", block_count=BLOCK_COUNT + 2)
    status, report = export.check_history()
    assert status == 1
    assert report["operation_counts"] == {"read_ok": BLOCK_COUNT, "read_error": 2, "connect_ok": 2}
    assert export.check_history("--allow-errors")[0] == 0


def test_history_without_reads_fails_the_check(export):
    export.record_history("--writer", "--pattern", "sequential")
    assert export.check_history()[0] == 1
