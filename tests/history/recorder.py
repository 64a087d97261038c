"""Runs NBD clients against one volume, one process each, and records their operations.

The volume must read as zeros before its first recording. Recordings of one volume need disjoint
client ids (--first-client-id) and are checked together. SIGINT or SIGTERM ends a recording after
the operations in flight.
"""

import argparse
import ctypes
import itertools
import multiprocessing
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from history.blocks import BLOCK_SIZE, SECTOR_SIZE, decode_block, encode_block
from history.nbd_client import Export, NbdClient, NbdError, parse_uri
from history.records import FILE_HEADER, RECORD_LAYOUT, Kind, Operation, Outcome

CLOCKS = {"monotonic": time.monotonic_ns, "realtime": time.time_ns}
RECONNECT_INTERVAL = 0.1
SEQUENCE_BITS = 40
CLIENT_ID_LIMIT = 1 << 16
# A uniform variate raised to this power sends half of the traffic to an eighth of the blocks.
SKEW_EXPONENT = 3
# With --partial-blocks, the share of the skewed operations that cover one sector.
PARTIAL_FRACTION = 0.75


def classify_failure(error: Exception) -> Outcome:
    if isinstance(error, NbdError):
        return Outcome.ERROR
    return Outcome.TIMEOUT if isinstance(error, TimeoutError) else Outcome.DISCONNECTED


class RecordingClient:
    """One connection with one operation in flight; it reconnects after every failure."""

    def __init__(self, settings: argparse.Namespace, client_index: int, export: Export) -> None:
        self._settings = settings
        self._client_index = client_index
        self._client_id = settings.first_client_id + client_index
        self._export = export
        # A register is the unit of the linearizability check.
        self._register_size = SECTOR_SIZE if settings.partial_blocks else BLOCK_SIZE
        self._get_time = CLOCKS[settings.clock]
        self._write_ids = itertools.count((self._client_id << SEQUENCE_BITS) + 1)
        self._connection: NbdClient | None = None
        self._last_connect_error = ""
        self._output_descriptor = os.open(settings.output, os.O_WRONLY | os.O_APPEND)

    def run_operations(self, may_write: bool, client_count: int, stop: ctypes.c_bool) -> None:
        deadline = time.monotonic() + self._settings.duration
        interval = 1 / self._settings.rate if self._settings.rate else 0
        scheduled_time = time.monotonic()
        for kind, registers in self._generate_operations(may_write, client_count):
            while not stop.value and time.monotonic() < deadline:
                if self._connection or self._open_connection():
                    break
                time.sleep(RECONNECT_INTERVAL)
            else:
                return
            self._execute_operation(kind, registers)
            scheduled_time = max(scheduled_time + interval, time.monotonic() - 1)
            time.sleep(max(0, scheduled_time - time.monotonic()))

    def _generate_operations(
        self, may_write: bool, client_count: int
    ) -> Iterator[tuple[Kind, range]]:
        block_count = self._settings.block_count
        if self._settings.pattern == "sequential":
            for block_index in range(self._client_index, block_count, client_count):
                yield Kind.WRITE if may_write else Kind.READ, self._get_registers(block_index)
            return
        # All clients share one permutation, so they contend for the same blocks in every extent.
        block_order = random.Random(self._settings.seed).sample(range(block_count), block_count)
        generator = random.Random(f"{self._settings.seed}:{self._client_id}")
        while True:
            is_write = may_write and generator.random() < self._settings.write_fraction
            rank = int(generator.random() ** SKEW_EXPONENT * block_count)
            registers = self._get_registers(block_order[rank])
            if self._settings.partial_blocks and generator.random() < PARTIAL_FRACTION:
                index = generator.choice(registers)
                registers = range(index, index + 1)
            yield Kind.WRITE if is_write else Kind.READ, registers

    def _get_registers(self, block_index: int) -> range:
        register_count = BLOCK_SIZE // self._register_size
        return range(block_index * register_count, (block_index + 1) * register_count)

    def _open_connection(self) -> bool:
        invoke_ns, outcome = self._get_time(), Outcome.OK
        try:
            self._connection = NbdClient(self._export, self._settings.timeout)
        except OSError as error:
            outcome = classify_failure(error)
            if repr(error) != self._last_connect_error:
                print(f"client_id={self._client_id} CONNECT: {error!r}", flush=True)
            self._last_connect_error = repr(error)
        self._append_record(
            Operation(invoke_ns, self._get_time(), 0, 0, self._client_id, Kind.CONNECT, outcome)
        )
        return outcome == Outcome.OK

    def _execute_operation(self, kind: Kind, registers: range) -> None:
        """Sends one request, and appends one record for each register that it covers."""
        assert self._connection
        volume, size = self._export.name, self._register_size
        outcome, write_id, contents = Outcome.OK, 0, b""
        if kind == Kind.WRITE:
            write_id = next(self._write_ids)
            contents = b"".join(encode_block(volume, index, write_id, size) for index in registers)
        invoke_ns = self._get_time()
        try:
            if kind == Kind.WRITE:
                self._connection.write_range(registers.start * size, contents)
            else:
                contents = self._connection.read_range(
                    registers.start * size, len(registers) * size
                )
        except (NbdError, OSError) as error:
            outcome = classify_failure(error)
            block_index = registers.start
            print(f"client_id={self._client_id} {kind.name} {block_index=}: {error!r}", flush=True)
            self._connection.close()
            self._connection = None
        complete_ns = self._get_time()
        has_contents = kind == Kind.READ and outcome == Outcome.OK
        for index in registers:
            if has_contents:
                offset = (index - registers.start) * size
                outcome, write_id = decode_block(volume, index, contents[offset:offset + size])
            self._append_record(
                Operation(invoke_ns, complete_ns, write_id, index, self._client_id, kind, outcome)
            )

    def _append_record(self, operation: Operation) -> None:
        os.write(self._output_descriptor, RECORD_LAYOUT.pack(*operation))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output", type=Path, required=True, help="history file to create")
    add("--block-count", type=int, required=True, help="number of 64 KiB blocks to use")
    add("--writer", action="append", default=[], metavar="URI", help="adds a writing client")
    add("--reader", action="append", default=[], metavar="URI", help="adds a read-only client")
    add("--duration", type=float, default=60, help="seconds (default: 60)")
    add("--rate", type=float, default=0, help="operations a second per client (default: no limit)")
    add("--write-fraction", type=float, default=0.5, help="of a writer's operations (default: 0.5)")
    add("--pattern", choices=["skewed", "sequential"], default="skewed",
        help="sequential: the clients together visit each block once; writers only write")
    add("--partial-blocks", action="store_true",
        help="mix 4 KiB and 64 KiB requests, and record each 4 KiB sector separately; "
        "use it for all recordings of a volume or for none")
    add("--timeout", type=float, default=60, help="seconds per operation (default: 60)")
    add("--first-client-id", type=int, default=0)
    add("--seed", type=int, default=0)
    add("--clock", choices=CLOCKS, default="monotonic",
        help="realtime for recordings from several machines; see the checker's --clock-error-ms")
    settings = parser.parse_args()
    uris = settings.writer + settings.reader
    try:
        settings.exports = [parse_uri(uri) for uri in uris]
    except ValueError as error:
        parser.error(str(error))
    if len({export.name for export in settings.exports}) != 1:
        parser.error(f"--writer and --reader must name exactly one volume: uris={uris}")
    if settings.block_count < 1:
        parser.error(f"--block-count={settings.block_count} must be positive")
    if not 0 <= settings.first_client_id <= CLIENT_ID_LIMIT - len(uris):
        parser.error(f"--first-client-id={settings.first_client_id}: ids must fit in 16 bits")
    if settings.output.exists():
        parser.error(f"--output={settings.output} already exists")
    return settings


def main() -> int:
    settings = parse_arguments()
    context = multiprocessing.get_context("fork")
    stop = context.RawValue(ctypes.c_bool, False)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: setattr(stop, "value", True))
    settings.output.write_bytes(FILE_HEADER)
    processes = [
        context.Process(
            target=RecordingClient(settings, client_index, export).run_operations,
            args=(client_index < len(settings.writer), len(settings.exports), stop),
        )
        for client_index, export in enumerate(settings.exports)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
