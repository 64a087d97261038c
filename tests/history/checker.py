"""Checks the history files of one volume for linearizability per block; prints a JSON report.

Every write stores a unique value, so the zone test of Gibbons and Korach applies, in O(n log n).
A write and the reads of its value form a group. If one operation of a group completes before
another is invoked, the value must be current throughout that interval, its forward zone. Otherwise
the value must be current at some instant of the interval common to all, its backward zone. A
history is linearizable if and only if no read precedes its write, no two forward zones overlap and
no backward zone lies inside a forward zone.
"""

import argparse
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from history.records import INITIAL_WRITE_ID, Kind, Operation, Outcome, read_operations

END_OF_TIME = 1 << 63
START_OF_TIME = -END_OF_TIME
PRINTED_VIOLATION_LIMIT = 20


@dataclass(slots=True)
class ValueGroup:
    """A write and the reads that returned its value."""

    write_id: int
    write_invoke_ns: int | None = None
    earliest_complete_ns: int = END_OF_TIME
    latest_invoke_ns: int = START_OF_TIME


@dataclass
class Report:
    violations: list[str] = field(default_factory=list)
    # Keyed by lower-case kind and outcome, such as "write_ok" or "read_timeout".
    operation_counts: dict[str, int] = field(default_factory=dict)
    # Operations that got an error reply, lost their connection or timed out.
    error_count: int = 0
    longest_read_stall_ms: float = 0
    longest_write_stall_ms: float = 0


def find_zone_conflicts(groups: Iterable[ValueGroup]) -> Iterator[tuple[ValueGroup, ValueGroup]]:
    """Yields (a, b) where the value of b must have been current inside the forward zone of a."""
    forward: list[ValueGroup] = []
    backward: list[ValueGroup] = []
    for group in groups:
        is_forward = group.earliest_complete_ns < group.latest_invoke_ns
        (forward if is_forward else backward).append(group)
    forward.sort(key=lambda group: group.earliest_complete_ns)
    for earlier, later in itertools.pairwise(forward):
        if later.earliest_complete_ns < earlier.latest_invoke_ns:
            yield earlier, later
    zone_starts = [group.earliest_complete_ns for group in forward]
    for group in backward:
        index = bisect.bisect_left(zone_starts, group.latest_invoke_ns) - 1
        if index >= 0 and group.earliest_complete_ns < forward[index].latest_invoke_ns:
            yield forward[index], group


def find_block_violations(groups: dict[int, ValueGroup]) -> Iterator[str]:
    if initial := groups.get(INITIAL_WRITE_ID):
        initial.write_invoke_ns = initial.earliest_complete_ns = START_OF_TIME
    for group in groups.values():
        if group.write_invoke_ns is None:
            yield f"read of a value that no recorded write stored: {group}"
        elif group.earliest_complete_ns < group.write_invoke_ns:
            yield f"read completed before its write was invoked: {group}"
    for stale, newer in find_zone_conflicts(groups.values()):
        yield f"stale read or lost write: {stale} was observed both before and after {newer}"


def add_to_group(group: ValueGroup, operation: Operation, clock_error_ns: int) -> None:
    if operation.kind == Kind.WRITE:
        if group.write_invoke_ns is not None:
            raise ValueError(f"write_id={group.write_id} occurs twice: client ids are not unique")
        group.write_invoke_ns = operation.invoke_ns
    group.latest_invoke_ns = max(group.latest_invoke_ns, operation.invoke_ns)
    if operation.outcome == Outcome.OK:
        complete_ns = operation.complete_ns + clock_error_ns
        group.earliest_complete_ns = min(group.earliest_complete_ns, complete_ns)


def check_history(operations: Iterable[Operation], clock_error_ns: int = 0) -> Report:
    """`clock_error_ns` bounds the difference between the clocks of any two recorders."""
    report = Report()
    blocks: dict[int, dict[int, ValueGroup]] = defaultdict(dict)
    counts: Counter[tuple[int, int]] = Counter()
    longest_ns: Counter[int] = Counter()
    for operation in operations:
        invoke_ns, complete_ns, write_id, block_index, _, kind, outcome = operation
        counts[kind, outcome] += 1
        longest_ns[kind] = max(longest_ns[kind], complete_ns - invoke_ns)
        if outcome in (Outcome.CORRUPT, Outcome.MISPLACED):
            report.violations.append(f"{Outcome(outcome).name.lower()} contents: {operation}")
            continue
        report.error_count += outcome != Outcome.OK
        if kind == Kind.WRITE or (kind == Kind.READ and outcome == Outcome.OK):
            groups = blocks[block_index]
            if write_id not in groups:
                groups[write_id] = ValueGroup(write_id)
            add_to_group(groups[write_id], operation, clock_error_ns)
    for block_index, groups in blocks.items():
        report.violations += [f"{block_index=}: {text}" for text in find_block_violations(groups)]
    report.operation_counts = {
        f"{Kind(kind).name}_{Outcome(outcome).name}".lower(): count
        for (kind, outcome), count in sorted(counts.items())
    }
    report.longest_read_stall_ms = longest_ns[Kind.READ] / 1e6
    report.longest_write_stall_ms = longest_ns[Kind.WRITE] / 1e6
    return report


def check_files(paths: Iterable[Path], clock_error_ns: int = 0) -> Report:
    return check_history(itertools.chain.from_iterable(map(read_operations, paths)), clock_error_ns)


def main() -> int:
    """Returns 1 for a violation, an unexpected error, or a history without a successful read."""
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--clock-error-ms", type=float, default=0,
                        help="largest difference between the clocks of two recorders")
    parser.add_argument("--allow-errors", action="store_true",
                        help="accept failed operations, as when a gateway was killed")
    settings = parser.parse_args()
    try:
        report = check_files(settings.paths, round(settings.clock_error_ms * 1e6))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    print(json.dumps(vars(report) | {
        "violations": report.violations[:PRINTED_VIOLATION_LIMIT],
        "violation_count": len(report.violations),
    }, indent=2))
    has_unexpected_errors = report.error_count > 0 and not settings.allow_errors
    has_reads = "read_ok" in report.operation_counts
    return int(bool(report.violations) or has_unexpected_errors or not has_reads)


if __name__ == "__main__":
    sys.exit(main())
