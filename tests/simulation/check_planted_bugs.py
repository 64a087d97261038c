#!/usr/bin/python3
"""Builds each bug of planted_bugs.toml in a scratch copy and prints what catches it."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SIMULATION_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SIMULATION_DIRECTORY.parents[1]


def get_program(bug: dict[str, str]) -> str:
    if "property" in bug:
        return "check_scheduling"
    return bug.get("program", "simulation_test") if "test" in bug else "simulate"


def build_programs(directory: Path, programs: list[str], job_count: int) -> str | None:
    """Returns the output of the build if it fails."""
    command = ["ninja", "-C", "build", f"-j{job_count}", *programs]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    return result.stdout + result.stderr if result.returncode != 0 else None


def run_seeds(program: Path, first_seed: int, seed_count: int, job_count: int) -> dict[int, str]:
    """Returns the message of each failed seed. Stops soon after the first failure."""
    options = {"seed": first_seed, "count": seed_count, "jobs": job_count, "max-failures": 1}
    command = [str(program), *(f"--{name}={value}" for name, value in options.items())]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    return {int(seed): text for seed, text in re.findall(r"FAILED seed=(\d+) (.*)", output)}


def find_failed_test(program: Path, test_filter: str) -> str | None:
    """Returns the first test that fails or aborts."""
    command = [str(program), f"--gtest_filter={test_filter}", "--gtest_fail_fast"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    failed_names = re.findall(r"\[  FAILED  ] ([\w/.]+)", result.stdout)
    return (failed_names or re.findall(r"\[ RUN      ] (\S+)", result.stdout)[-1:])[0]


def check_directed_test(program: Path, unmodified_program: Path, test_filter: str) -> str:
    test_name = find_failed_test(program, test_filter)
    if test_name is None:
        return f"MISSED by test={test_filter}"
    if find_failed_test(unmodified_program, test_name) is not None:
        return f"INCONCLUSIVE: test={test_name} also fails without the bug"
    return f"caught by test={test_name}"


def check_property(program: Path, property_name: str) -> str:
    for seed in range(1, 301):
        command = [str(program), f"--seed={seed}", "--count=1"]
        output = subprocess.run(command, capture_output=True, text=True).stdout
        if failure := re.search(rf"FAILED (seed=\d+ property={property_name}) ", output):
            return f"caught by {failure[1]}"
    return f"MISSED by property={property_name}"


def find_outdated_bugs(bugs: dict[str, dict[str, str]]) -> list[str]:
    """Returns the names of the bugs whose file does not contain their `old` text exactly once."""
    return [name for name, bug in bugs.items()
            if not (path := REPOSITORY / bug["file"]).exists()
            or path.read_text().count(bug["old"]) != 1]


def check_bug(directory: Path, bug: dict[str, str], seed_count: int, job_count: int) -> str:
    path = directory / bug["file"]
    source = path.read_text()
    program = directory / "build/bin" / get_program(bug)
    unmodified_program = directory / "unmodified" / program.name
    path.write_text(source.replace(bug["old"], bug["new"]))
    build_error = build_programs(directory, [program.name], job_count)
    path.write_text(source)
    if build_error is not None:
        return f"OUTDATED: the build failed:\n{build_error}"
    if "property" in bug:
        return check_property(program, bug["property"])
    if "test" in bug:
        return check_directed_test(program, unmodified_program, bug["test"])
    failures = run_seeds(program, int(bug.get("first_seed", 1)), seed_count, job_count)
    if not failures:
        return f"MISSED by seed_count={seed_count}"
    seed = min(failures)
    if run_seeds(unmodified_program, seed, 1, 1):
        return f"INCONCLUSIVE: seed={seed} also fails without the bug"
    return f"caught by seed={seed}: {failures[seed]}"


def main() -> int:
    bugs = tomllib.loads((SIMULATION_DIRECTORY / "planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to check (default: all)")
    parser.add_argument("--count", type=int, default=1000, help="seeds to try for each bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--patterns-only", action="store_true",
                        help="only check that each bug applies to the source")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"unknown bugs {sorted(unknown_names)}; expected some of {list(bugs)}")

    names = arguments.names or list(bugs)
    if outdated_names := find_outdated_bugs({name: bugs[name] for name in names}):
        sys.exit(f"the file of these bugs lacks a unique `old` text: {' '.join(outdated_names)}")
    if arguments.patterns_only:
        return 0
    programs = sorted({get_program(bugs[name]) for name in names})
    are_all_caught = True
    with tempfile.TemporaryDirectory() as scratch_directory:
        directory = Path(scratch_directory) / "source"
        shutil.copytree(REPOSITORY, directory, ignore=shutil.ignore_patterns(".git", "build*"))
        changed_files = "|".join(sorted({bugs[name]["file"] for name in names}))
        subprocess.run(["cmake", "--preset", "release", f"-DEVAC_SEPARATE_SOURCES={changed_files}"],
                       cwd=directory, check=True, stdout=subprocess.DEVNULL)
        if (build_error := build_programs(directory, programs, arguments.jobs)) is not None:
            sys.exit(f"the build failed:\n{build_error}")
        shutil.copytree(directory / "build/bin", directory / "unmodified")
        for name in names:
            outcome = check_bug(directory, bugs[name], arguments.count, arguments.jobs)
            print(f"{name}: {outcome}", flush=True)
            are_all_caught &= outcome.startswith("caught")
    return 0 if are_all_caught else 1


if __name__ == "__main__":
    sys.exit(main())
