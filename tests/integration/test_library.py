"""libevac and its fio engine, through the programs of tests/library/."""

import os
import subprocess

import pytest

from harness.programs import EVAC_BINARY, run_program

LIBRARY_DIRECTORY = EVAC_BINARY.parents[1] / "lib"
FIO_ENGINE = LIBRARY_DIRECTORY / "libevac_fio.so"
VERIFY_ENGINE = LIBRARY_DIRECTORY / "libverify_fio.so"


def test_c_interface(module_cluster):
    output = run_program(EVAC_BINARY.with_name("library_c_example"), module_cluster.directory)
    assert output.stdout.splitlines() == [
        "volume example size=2097152 shared=0",
        "volume handle size=2097152 shared=0",
        "hell",
        "write status=0 has_message=0",
        "write_zeroes status=0 has_message=0",
        "read status=0 has_message=0",
        "yel",
        "read status=1 has_message=1",
        "open status=2",
    ]


def test_cpp_interface(module_cluster):
    run_program(
        EVAC_BINARY.with_name("library_client_test"),
        environment={"EVAC_CLUSTER": str(module_cluster.directory)},
    )


def test_only_public_symbols_are_exported():
    symbols = run_program(
        "nm", "--dynamic", "--defined-only", "--demangle", "--format=just-symbols",
        LIBRARY_DIRECTORY / "libevac.so",
    ).stdout.splitlines()
    assert any(symbol.startswith("evac_read") for symbol in symbols)
    prefixes = ("evac_", "evacstore::Client::", "evacstore::Volume::", "EVAC_0")
    assert [symbol for symbol in symbols if not symbol.startswith(prefixes)] == []


@pytest.mark.skipif(not FIO_ENGINE.exists(), reason="optional; built by bench/fio/build.sh")
@pytest.mark.parametrize("flags", [[], ["--thread"]], ids=["process", "thread"])
def test_fio_engine_verifies_random_writes(module_cluster, tmp_path, flags):
    name = f"fio-{len(flags)}"
    module_cluster.create_volume(name, "8MiB")
    run_program(
        "fio", *flags, f"--ioengine={FIO_ENGINE}", f"--cluster={module_cluster.directory}",
        "--name=job", f"--filename={name}", "--rw=randwrite", "--bsrange=4k-256k", "--iodepth=16",
        "--verify=crc32c", working_directory=tmp_path,
    )
    assert any(module_cluster.connect(name).pread(4096, 0))
    module_cluster.run("volume", "delete", name, "--force", "--purge")


@pytest.mark.skipif(not VERIFY_ENGINE.exists(), reason="optional; built by bench/fio/build.sh")
def test_verifying_fio_engine_finds_a_damaged_block_in_a_mixed_job(module_cluster, tmp_path):
    def run_job(*options):
        return subprocess.run(
            ["fio", "--thread", f"--ioengine={VERIFY_ENGINE}", "--name=job", "--filename=mixed",
             f"--cluster={module_cluster.directory}", "--bs=64k", "--iodepth=16",
             "--verify=crc32c", "--do_verify=0", *options],
            env=os.environ | {"FIO_INNER_ENGINE": str(FIO_ENGINE)}, cwd=tmp_path,
            capture_output=True, text=True,
        )

    module_cluster.create_volume("mixed", "4MiB")
    assert run_job("--rw=write").returncode == 0
    assert run_job("--rw=randrw").returncode == 0
    connection = module_cluster.connect("mixed")
    for offset in range(4096, 4 << 20, 64 << 10):
        connection.pwrite(bytes(512), offset)
    result = run_job("--rw=randrw")
    assert result.returncode != 0 and "verify failed" in result.stderr
    module_cluster.run("volume", "delete", "mixed", "--force", "--purge")
