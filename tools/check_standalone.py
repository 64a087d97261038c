#!/usr/bin/python3
"""Checks each source file alone, because a unity build hides missing includes and unused names."""

import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build-standalone"
USING_DECLARATION = re.compile(r"^\s*using [\w:]+;", re.MULTILINE)


def check_file(entry: dict[str, str]) -> bool:
    """Prints the diagnostics for an `entry` of compile_commands.json. True if there are none."""
    commands = [["ccache", *shlex.split(entry["command"]), "-fsyntax-only"]]
    if USING_DECLARATION.search(Path(entry["file"]).read_text()):
        commands.append(["clang-tidy-19", "-p", ".", "--quiet",
                         "--checks=-*,misc-unused-using-decls", entry["file"]])
    environment = os.environ | {"CCACHE_BASEDIR": str(REPOSITORY), "CCACHE_NOHASHDIR": "1"}
    for command in commands:
        result = subprocess.run(command, cwd=BUILD_DIRECTORY, env=environment,
                                capture_output=True, text=True)
        if result.returncode != 0:
            print(result.stdout + result.stderr, file=sys.stderr)
            return False
    return True


def main() -> int:
    subprocess.run(
        ["cmake", "--preset", "release", "-B", str(BUILD_DIRECTORY), "-DEVAC_SEPARATE_SOURCES=."],
        cwd=REPOSITORY, check=True, stdout=subprocess.DEVNULL)
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    with ThreadPoolExecutor(int(subprocess.check_output("nproc"))) as executor:
        return 0 if all(list(executor.map(check_file, entries))) else 1


if __name__ == "__main__":
    sys.exit(main())
