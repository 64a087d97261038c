"""The checker accepts exactly the linearizable histories."""

import itertools
import random

import pytest

from history.blocks import BLOCK_SIZE, decode_block, encode_block
from history.checker import check_history
from history.records import Kind, Operation, Outcome


def make_write(write_id, invoke_ns, complete_ns, outcome=Outcome.OK, block_index=0):
    return Operation(invoke_ns, complete_ns, write_id, block_index, 0, Kind.WRITE, outcome)


def make_read(write_id, invoke_ns, complete_ns, outcome=Outcome.OK, block_index=0):
    return Operation(invoke_ns, complete_ns, write_id, block_index, 1, Kind.READ, outcome)


VALID_HISTORIES = {
    "sequential": [make_read(0, 0, 1), make_write(1, 2, 3), make_read(1, 4, 5)],
    "old_then_new_during_write": [make_write(1, 0, 9), make_read(0, 1, 2), make_read(1, 3, 4)],
    "concurrent_writes": [make_write(1, 0, 5), make_write(2, 1, 6), make_read(1, 7, 8)],
    "unknown_write_never_applied": [make_write(1, 0, 1, Outcome.TIMEOUT), make_read(0, 2, 3)],
    "unknown_write_applied_late": [
        make_write(1, 0, 1, Outcome.DISCONNECTED), make_read(0, 2, 3), make_read(1, 4, 5),
    ],
    "failed_read": [make_write(1, 0, 1), make_read(0, 2, 3, Outcome.ERROR)],
    "independent_blocks": [make_write(1, 0, 1), make_read(0, 2, 3, block_index=1)],
}
INVALID_HISTORIES = {
    "stale_read": [make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)],
    "lost_write": [make_write(1, 0, 1), make_read(0, 2, 3)],
    "new_old_inversion": [
        make_write(1, 0, 1), make_write(2, 2, 9), make_read(2, 3, 4), make_read(1, 5, 6),
    ],
    "unknown_write_observed_then_lost": [
        make_write(1, 0, 1, Outcome.TIMEOUT), make_read(1, 2, 3), make_read(0, 4, 5),
    ],
    "replicas_disagree": [
        make_write(1, 0, 2), make_write(2, 1, 3), make_read(1, 4, 5), make_read(2, 6, 7),
    ],
    "read_before_write": [make_read(1, 0, 1), make_write(1, 2, 3)],
    "value_never_written": [make_read(7, 0, 1)],
    "torn_read": [make_write(1, 0, 1), make_read(1, 2, 3, Outcome.CORRUPT)],
    "misplaced_read": [make_write(1, 0, 1), make_read(1, 2, 3, Outcome.MISPLACED)],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_accepts_linearizable_history(name):
    assert check_history(VALID_HISTORIES[name]).violations == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_rejects_history_that_is_not_linearizable(name):
    assert check_history(INVALID_HISTORIES[name]).violations


def search_linearization(operations, current_write_id=0):
    """Exhaustive reference implementation; a write of unknown outcome never completes."""
    if not operations:
        return True
    first_complete_ns = min(
        (operation.complete_ns for operation in operations if operation.outcome == Outcome.OK),
        default=float("inf"),
    )
    return any(
        search_linearization(operations[:index] + operations[index + 1:], operation.write_id)
        for index, operation in enumerate(operations)
        if operation.invoke_ns <= first_complete_ns
        and (operation.kind == Kind.WRITE or operation.write_id == current_write_id)
    )


def generate_history(generator):
    def draw_interval():
        invoke_ns = generator.randrange(12)
        return invoke_ns, invoke_ns + generator.randrange(7)

    write_count = generator.randint(1, 4)
    outcomes = [Outcome.OK, Outcome.OK, Outcome.TIMEOUT]
    return [
        make_write(write_id + 1, *draw_interval(), generator.choice(outcomes))
        for write_id in range(write_count)
    ] + [
        make_read(generator.randint(0, write_count), *draw_interval())
        for _ in range(generator.randint(1, 4))
    ]


def test_agrees_with_exhaustive_search_on_random_histories():
    generator = random.Random(1)
    verdicts = []
    for _ in range(20000):
        operations = generate_history(generator)
        verdicts.append(search_linearization(operations))
        assert verdicts[-1] == (not check_history(operations).violations), operations
    assert min(verdicts.count(True), verdicts.count(False)) > 2000


def test_finds_one_stale_read_among_a_million_operations_on_one_block():
    operations = itertools.chain.from_iterable(
        (make_write(index, 4 * index, 4 * index + 1),
         make_read(index - (index == 400_000), 4 * index + 2, 4 * index + 3))
        for index in range(1, 500_001)
    )
    (violation,) = check_history(operations).violations
    assert "write_id=399999" in violation


def test_clock_error_permits_only_reordering_within_that_error():
    operations = [make_write(1, 0, 10), make_read(0, 20, 30)]
    assert check_history(operations, clock_error_ns=9).violations
    assert not check_history(operations, clock_error_ns=10).violations


def test_rejects_duplicate_write_id():
    with pytest.raises(ValueError, match="write_id=1 occurs twice"):
        check_history([make_write(1, 0, 1), make_write(1, 2, 3)])


def test_reports_errors_and_longest_stalls():
    report = check_history([make_write(1, 0, 5_000_000, Outcome.ERROR), make_read(0, 0, 2_000_000)])
    assert report.operation_counts == {"read_ok": 1, "write_error": 1}
    assert report.error_count == 1
    assert (report.longest_read_stall_ms, report.longest_write_stall_ms) == (2, 5)


def test_decodes_intact_and_unwritten_blocks():
    assert decode_block("a", 3, encode_block("a", 3, 17)) == (Outcome.OK, 17)
    assert decode_block("a", 3, bytes(BLOCK_SIZE)) == (Outcome.OK, 0)


@pytest.mark.parametrize("boundary", [512, 4096, 65024])
def test_detects_torn_block(boundary):
    versions = [bytes(BLOCK_SIZE), encode_block("a", 3, 1), encode_block("a", 3, 2)]
    for head, tail in itertools.permutations(versions, 2):
        assert decode_block("a", 3, head[:boundary] + tail[boundary:])[0] == Outcome.CORRUPT


def test_detects_contents_of_another_block_or_volume():
    assert decode_block("a", 3, encode_block("a", 4, 1))[0] == Outcome.MISPLACED
    assert decode_block("a", 3, encode_block("b", 3, 1))[0] == Outcome.MISPLACED
