"""`evac bench` against a real cluster."""

import json
import signal
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.programs import COMMAND_TIMEOUT, EVAC_BINARY, run_evac


def run_bench(cluster, *arguments, expected_status=0):
    return cluster.run_json("bench", *arguments, expected_status=expected_status)


@pytest.mark.parametrize(
    "name,flags",
    [
        ("library", ["--request-size=4KiB", "--pattern=hot", "--threads=2"]),
        ("nbd", ["--via=nbd", "--connections=2", "--request-size=1MiB", "--pattern=sequential"]),
        ("shared", ["--via=nbd", "--shared", "--pattern=hot", "--rate=200"]),
    ],
)
def test_later_invocation_verifies_prefill_and_mixed_run(module_cluster, tmp_path, name, flags):
    common = [
        f"--volume-prefix={name}", "--volume-count=3", "--volume-size=2MiB",
        f"--state={tmp_path / 'state'}",
    ]
    prefill = run_bench(module_cluster, *common, *flags, "--mode=prefill")
    assert prefill["writes"]["bytes"] == 6 * MIB
    report = run_bench(module_cluster, *common, *flags, "--duration=1s", "--read-share=0.5")
    for kind in ("reads", "writes"):
        statistics = report[kind]
        assert 0 < statistics["p50_ms"] <= statistics["p99_ms"] <= statistics["max_ms"]
        assert statistics["count"] == sum(count for _, count in statistics["histogram_us"])
        assert statistics["count"] == sum(row[kind]["count"] for row in report["intervals"])
    cpu_times = report["cpu_us_per_operation"]
    assert cpu_times["total"] > cpu_times["bench"] > 0 and cpu_times["storage"] > 0
    verification = run_bench(module_cluster, *common, "--mode=verify")
    assert (verification["reads"]["bytes"], verification["unwritten_bytes"]) == (6 * MIB, 0)


def test_verification_finds_stale_misplaced_damaged_and_lost_blocks(module_cluster, tmp_path):
    uri = module_cluster.create_volume("wrong", MIB)
    common = [f"--uri={uri}", f"--state={tmp_path / 'state'}"]
    run_bench(module_cluster, *common, "--mode=prefill")
    handle = module_cluster.connect("wrong")
    old_block = handle.pread(BLOCK_SIZE, 0)
    run_bench(module_cluster, *common, "--mode=prefill")
    handle.pwrite(old_block, 0)
    handle.pwrite(old_block, BLOCK_SIZE)
    handle.pwrite(b"damaged!", 2 * BLOCK_SIZE + 5000)
    handle.zero(BLOCK_SIZE, 3 * BLOCK_SIZE)
    report = run_bench(module_cluster, *common, "--mode=verify", expected_status=1)
    assert (report["wrong_reads"], report["errors"], report["reads"]["count"]) == (4, 0, 12)
    for kind in ("stale", "misplaced", "damaged", "lost"):
        assert f"{kind} data" in " ".join(report["messages"])


def start_endless_bench(cluster, *flags):
    """Returns once the benchmark has printed its first progress line."""
    process = subprocess.Popen(
        [EVAC_BINARY, "bench", f"--cluster={cluster.directory}", "--json", "--duration=5m",
         "--rate=200", "--volume-size=1MiB", *flags],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
    )
    assert any("ops/s" in line and not line.split()[0] == "0" for line in process.stderr)
    return process


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_run_with_report_that_merges(module_cluster, tmp_path, signal_number):
    process = start_endless_bench(module_cluster, "--volume-prefix=signal")
    process.send_signal(signal_number)
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT)
    assert process.returncode == 0
    report = json.loads(output)
    path = tmp_path / "report.json"
    path.write_text(output)
    merged = run_bench(module_cluster, "merge", path, path)
    assert merged["reads"]["count"] == 2 * report["reads"]["count"] > 0
    assert merged["reads"]["p99_ms"] == report["reads"]["p99_ms"]
    last = report["intervals"][-1]
    window = run_bench(module_cluster, "merge", path, f"--from={last['start_time']}")
    assert window["reads"]["count"] == last["reads"]["count"]


def test_lost_gateway_fails_the_run(cluster):
    process = start_endless_bench(cluster, "--via=nbd")
    try:
        cluster.kill_processes("gateway-0")
        assert any("ops/s" in line and not line.endswith("errors 0\n") for line in process.stderr)
    finally:
        process.terminate()
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT)
    report = json.loads(output)
    assert (process.returncode, report["success"], report["wrong_reads"]) == (1, False, 0)


@pytest.mark.parametrize(
    "flags,expected_text",
    [
        (["--request-size=5KiB"], "--request-size=5120"),
        (["--pattern=random"], "uniform, zipf"),
        (["--read-share=76"], "--read-share"),
        (["--duration=0"], "--duration"),
        (["--uri=volume"], "nbd://HOST:PORT/NAME"),
        (["--volume=a", "--volume-count=2"], "exclude each other"),
    ],
)
def test_bad_flag_is_a_usage_error(flags, expected_text):
    assert expected_text in run_evac("bench", *flags, expected_status=2).stderr
