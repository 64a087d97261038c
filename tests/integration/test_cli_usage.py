"""Help texts and usage errors, which need no cluster."""

import re
import shlex

import pytest

from harness.programs import EVAC_BINARY, run_evac, run_program


def list_commands(*prefix):
    """Yields the words and the help text of every command that has no further commands."""
    text = run_evac(*prefix, "--help").stdout
    section = re.search(r"^Commands:\n((?:  .*\n)+)", text, re.MULTILINE)
    if section is None:
        yield prefix, text
        return
    for name in re.findall(r"^  (\S+)", section[1], re.MULTILINE):
        yield from list_commands(*prefix, name)


def test_every_command_has_an_example_with_only_its_own_options():
    commands = dict(list_commands())
    assert {("cluster", "up"), ("disk", "drain"), ("sim", "heal"), ("run",)} <= commands.keys()
    for words, text in commands.items():
        usage, _, examples = text.partition("\nExamples:\n")
        own_examples = re.findall(f"evac {' '.join(words)}.*", examples)
        assert own_examples, words
        for option in re.findall(r"--[a-z-]+", " ".join(own_examples)):
            assert option in usage, (words, option)


def test_version_is_printed():
    assert re.fullmatch(r"evac \d+\.\d+\.\d+\n", run_evac("--version").stdout)


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ("", "expected a command"),
        ("disk", "expected a command"),
        ("dusk list", "'dusk'"),
        ("disk lost", "'lost'"),
        ("status --verbose", "'--verbose'"),
        ("status", "EVAC_CLUSTER"),
        ("cluster up", "EVAC_CLUSTER"),
        ("volume create a", "--size"),
        ("volume create a --sise 1GiB", "'--sise'"),
        ("volume create a --size 1GB", "--size: '1GB'"),
        ("volume create a --size=-1", "--size: '-1'"),
        ("volume locate a --block x", "--block: 'x'"),
        ("disk drain --wait", "ID"),
        ("disk set-risk disk-1 1.5", "'1.5'"),
        ("sim errors disk-1 --read-rate nan", "--read-rate: 'nan'"),
        ("sim slow disk-1 --latency 5", "--latency: '5'"),
        ("settings set --latency-ratio 0.5", "--latency-ratio: '0.5'"),
    ],
)
def test_usage_error_names_its_cause(arguments, expected_text):
    result = run_evac(*shlex.split(arguments), expected_status=2)
    assert expected_text in result.stderr
    assert result.stdout == ""


@pytest.mark.parametrize("position", [0, 1, 2, 3])
def test_cluster_option_is_accepted_anywhere_and_outranks_the_environment(tmp_path, position):
    arguments = ["disk", "drain", "disk-1"]
    arguments[position:position] = ["--cluster", tmp_path / "missing"]
    result = run_evac(*arguments, expected_status=1, environment={"EVAC_CLUSTER": str(tmp_path)})
    assert f"no cluster at {tmp_path / 'missing'}" in result.stderr


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ("--servers 2", "--servers 2"),
        ("--servers 4 --racks 5", "--racks 5"),
        ("--disks-per-server 0", "--disks-per-server: '0'"),
        ("--disk-size 1MiB", "--disk-size: disk size '1MiB'"),
        ("--disk-model tape", "--disk-model: 'tape'"),
        ("--extent-size 3MiB", "--extent-size: extent size '3MiB'"),
        ("--extent-size 32KiB", "--extent-size: extent size '32KiB'"),
        ("--extent-size 64MiB --disk-size 64MiB", "--extent-size 64MiB"),
        ("--servers 60 --threads 8", "--threads 8"),
        ("--base-port 65500", "--base-port 65500"),
    ],
)
def test_invalid_cluster_options_create_nothing(tmp_path, arguments, expected_text):
    directory = tmp_path / "cluster"
    result = run_evac("cluster", "up", "--cluster", directory, *arguments.split(),
                      expected_status=2)
    assert expected_text in result.stderr
    assert not directory.exists()


def test_unwritable_stderr_keeps_the_exit_status():
    run_program("sh", "-c", 'exec "$0" disk --unknown 2>/dev/full', EVAC_BINARY, expected_status=2)
