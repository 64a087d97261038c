"""A study as files on ext4. It needs root, nbdfuse and a loop device."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.polling import wait_until
from harness.programs import run_program
from testbed import STUDY_SIZE, Testbed

FILE_COUNT = 512


@contextlib.contextmanager
def attach_export(uri: str, directory: Path) -> Iterator[str]:
    """Yields a block device. Its direct I/O leaves all caching and read-ahead to ext4."""
    directory.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(subprocess.Popen(["nbdfuse", directory / "export", uri]))
        stack.callback(run_program, "umount", "--lazy", directory)
        wait_until((directory / "export").exists, f"{uri=} in {directory=}")
        arguments = "--find", "--show", "--direct-io=on", directory / "export"
        device = run_program("losetup", *arguments).stdout.strip()
        stack.callback(run_program, "losetup", "--detach", device)
        yield device


@contextlib.contextmanager
def mount_device(device: str, directory: Path, options: str) -> Iterator[None]:
    directory.mkdir(exist_ok=True)
    run_program("mount", "-o", options, device, directory)
    try:
        yield
    finally:
        run_program("umount", directory)


def measure_files(testbed: Testbed, repeats: int) -> dict[str, list[float]]:
    """Returns the seconds to read all files after a mount, by name and in the directory's order."""
    uri = testbed.cluster.get_uri(testbed.create_volume(8 * STUDY_SIZE))
    mount_point = testbed.cluster.directory / "files"
    contents = {
        f"image-{index:03}.dcm": os.urandom(STUDY_SIZE // FILE_COUNT) for index in range(FILE_COUNT)
    }
    seconds: dict[str, list[float]] = {"files_by_name": [], "files_in_directory_order": []}
    with attach_export(uri, testbed.cluster.directory / "fuse") as device:
        with testbed.suspend_timing():
            run_program("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", device)
            with mount_device(device, mount_point, "rw"):
                (mount_point / "study").mkdir()
                for name, data in contents.items():
                    (mount_point / "study" / name).write_bytes(data)
        with testbed.start_load():
            for order in ["files_by_name"] * repeats + ["files_in_directory_order"]:
                with mount_device(device, mount_point, "ro"):
                    start_time = time.monotonic()
                    paths = list((mount_point / "study").iterdir())
                    for path in sorted(paths) if order == "files_by_name" else paths:
                        if path.read_bytes() != contents[path.name]:
                            raise RuntimeError(f"{path=} has wrong contents")
                    seconds[order].append(round(time.monotonic() - start_time, 2))
    return seconds
