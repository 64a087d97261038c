"""Checks that each component of src/ includes only the components that CMake links it to."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def load_allowed_directories() -> dict[str, set[str]]:
    """Maps each directory to those that it may include. Only earlier declarations count, which
    excludes cycles."""
    by_component: dict[str, set[str]] = {}
    by_directory: dict[str, set[str]] = {}

    def add_target(directories: list[str], links: str) -> set[str]:
        names = re.findall(r"\bevac_(\w+)", links)
        allowed = set(directories).union(*(by_component.get(name, set()) for name in names))
        for directory in directories:
            by_directory.setdefault(directory, allowed)
        return allowed

    for name, directories, links in re.findall(
        r"^evac_add_component\((\w+)\s+DIRECTORIES([^)]*)LINKS([^)]*)\)",
        (ROOT / "CMakeLists.txt").read_text(),
        re.MULTILINE,
    ):
        by_component[name] = add_target(directories.split(), links)
    for path in ROOT.glob("src/**/CMakeLists.txt"):
        directory, text = path.parent.relative_to(ROOT / "src"), path.read_text()
        siblings = [str(directory.parent / name) for name in re.findall(r"\.\./(\w+)/\*", text)]
        add_target([str(directory), *siblings], text)
    return by_directory


def main() -> int:
    allowed_directories = load_allowed_directories()
    status = 0
    for path in sorted([*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")]):
        directory = str(path.parent.relative_to(ROOT / "src"))
        for included in re.findall(r'^#include "([\w/]+)/', path.read_text(), re.MULTILINE):
            if included != "evac" and included not in allowed_directories.get(directory, set()):
                print(f"{path.relative_to(ROOT)}: {directory} does not depend on {included}")
                status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
