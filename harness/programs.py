"""Execution of `evac` and of other programs."""

import os
import shlex
import subprocess
from collections.abc import Mapping
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
EVAC_BINARY = Path(os.environ.get("EVAC_BINARY", REPOSITORY_ROOT / "build/bin/evac")).resolve()
COMMAND_TIMEOUT = 120.0


def format_flags(**flags: object) -> list[str]:
    """Turns `disk_size="1GiB"` into `--disk-size=1GiB`, and `quiet=True` into `--quiet`."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
        for name, value in flags.items()
    ]


def run_program(
    *arguments: object,
    expected_status: int | None = 0,
    timeout: float | None = COMMAND_TIMEOUT,
    environment: Mapping[str, str] | None = None,
    working_directory: Path | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs a program and asserts its exit status, unless `expected_status` is None.

    `environment` is added to that of this process, from which EVAC_CLUSTER is removed so that
    no test reaches a cluster that it did not start.
    """
    command = [str(argument) for argument in arguments]
    inherited = {name: value for name, value in os.environ.items() if name != "EVAC_CLUSTER"}
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        env=inherited | dict(environment or {}),
        cwd=working_directory,
    )
    if expected_status is not None and result.returncode != expected_status:
        raise AssertionError(
            f"`{shlex.join(command)}` exited with status={result.returncode}, "
            f"expected_status={expected_status}\nstdout: {result.stdout}\nstderr: {result.stderr}"
        )
    return result


def run_evac(
    *arguments: object,
    expected_status: int | None = 0,
    timeout: float = COMMAND_TIMEOUT,
    environment: Mapping[str, str] | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs `evac` without a cluster; see `run_program`."""
    return run_program(
        EVAC_BINARY,
        *arguments,
        expected_status=expected_status,
        timeout=timeout,
        environment=environment,
    )
