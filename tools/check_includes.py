"""Checks that each directory of src/ includes only the components that CMake links it to."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def collect_dependencies(cmake_text: str, components: dict[str, set[str]]) -> set[str]:
    """Returns the `components` that `cmake_text` names, and their dependencies."""
    names = re.findall(r"\bevac_(\w+)", cmake_text)
    return {dependency for name in names for dependency in components.get(name, set())}


def load_components() -> dict[str, set[str]]:
    """Maps each directory to those that it may include. Only earlier declarations count, which
    excludes cycles."""
    components: dict[str, set[str]] = {}
    declarations = re.findall(
        r"^evac_add_component\((\w+)([^)]*)\)", (ROOT / "CMakeLists.txt").read_text(), re.MULTILINE
    )
    for name, arguments in declarations:
        components[name] = {name} | collect_dependencies(arguments, components)
    return {
        path.parent.name: {path.parent.name} | collect_dependencies(path.read_text(), components)
        for path in ROOT.glob("src/*/CMakeLists.txt")
    } | components


def main() -> int:
    components = load_components()
    status = 0
    for path in sorted([*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")]):
        component = path.relative_to(ROOT / "src").parts[0]
        for included in re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE):
            if included in components and included not in components[component]:
                print(f"{path.relative_to(ROOT)}: {component} does not depend on {included}")
                status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
