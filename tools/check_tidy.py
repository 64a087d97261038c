#!/usr/bin/python3
"""Usage: tools/check_tidy.py [PATTERN]

Runs clang-tidy on each translation unit of build/compile_commands.json and on each fuzz target, or
on those whose path matches PATTERN. A unit that has passed is skipped until its input changes.
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "evac-tidy"


def list_units() -> dict[str, list[str]]:
    """Maps the path of each translation unit to its compiler and options."""
    units = {}
    for entry in json.loads((REPOSITORY / "build/compile_commands.json").read_text()):
        command = shlex.split(entry["command"])
        if entry["file"].endswith(".cc"):
            units[entry["file"]] = command[:command.index("-o")]
    # The release build has no commands for the fuzz targets.
    fuzz_command = [*next(iter(units.values())), f"-I{REPOSITORY}/tests"]
    return units | {str(path): fuzz_command for path in REPOSITORY.glob("tests/fuzz/*.cc")}


def check_unit(path: str, command: list[str], configuration: bytes) -> bool:
    """Prints the diagnostics of the unit at `path`. True if there are none."""
    # -frewrite-includes keeps the comments and macros, which clang-tidy also checks.
    source = subprocess.run([*command, "-E", "-frewrite-includes", path],
                            cwd=REPOSITORY / "build", capture_output=True)
    unit_input = configuration + shlex.join(command).encode() + source.stdout
    digest = hashlib.sha256(unit_input.replace(bytes(REPOSITORY), b"")).hexdigest()
    if source.returncode == 0 and (CACHE_DIRECTORY / digest).exists():
        return True
    result = subprocess.run(["clang-tidy-19", "--quiet", path, "--", *command[1:]],
                            cwd=REPOSITORY / "build", capture_output=True, text=True)
    if result.returncode != 0 or result.stdout:
        print(result.stdout + result.stderr, file=sys.stderr)
        return False
    (CACHE_DIRECTORY / digest).touch()
    return True


def main() -> int:
    pattern = sys.argv[1] if len(sys.argv) > 1 else ""
    units = {path: command for path, command in list_units().items() if re.search(pattern, path)}
    if not units:
        sys.exit(f"no translation unit matches the pattern {pattern!r}")
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    configuration = (subprocess.check_output(["clang-tidy-19", "--version"]) +
                     (REPOSITORY / ".clang-tidy").read_bytes())
    with ThreadPoolExecutor(int(subprocess.check_output("nproc"))) as executor:
        results = executor.map(lambda path: check_unit(path, units[path], configuration), units)
        return 0 if all(list(results)) else 1


if __name__ == "__main__":
    sys.exit(main())
