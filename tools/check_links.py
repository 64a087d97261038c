"""Checks that the relative links and anchors of Markdown files resolve.

Usage: check_links.py [FILE...]   (default: the manual)
"""

import functools
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MANUAL_PATTERNS = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs/**/*.md"]


def read_prose(path: Path) -> str:
    """Returns the text with each fenced code block replaced by as many empty lines."""
    return re.sub(r"^```.*?^```", lambda block: "\n" * block[0].count("\n"),
                  path.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


@functools.cache
def read_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    counts = Counter(
        re.sub(r"\]\([^)]*\)|[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in re.findall(r"^#+ (.*\S)", read_prose(path), re.MULTILINE))
    return {f"{anchor}-{index}" if index else anchor
            for anchor, count in counts.items() for index in range(count)}


def find_broken_links(path: Path) -> Iterator[str]:
    for line_number, line in enumerate(read_prose(path).splitlines(), 1):
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`]*`", "", line)):
            file_name, _, anchor = link.partition("#")
            target = path.parent / file_name if file_name else path
            if not target.exists():
                yield f"{path}:{line_number}: link '{link}' names no file"
            elif anchor and target.suffix == ".md" and anchor not in read_anchors(target):
                yield f"{path}:{line_number}: link '{link}' names no heading"


def main() -> int:
    paths = [Path(argument) for argument in sys.argv[1:]] or [
        path for pattern in MANUAL_PATTERNS for path in sorted(ROOT.glob(pattern))]
    errors = [error for path in paths for error in find_broken_links(path)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
