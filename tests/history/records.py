"""The history file: FILE_HEADER, then one fixed-size record per operation, in any order."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

FILE_HEADER = b"evacstore history, version 1\n".ljust(32, b"\0")
RECORD_LAYOUT = struct.Struct("<qqQIHBB")
RECORDS_PER_CHUNK = 65536
# The `write_id` of a block that was never written and reads as zeros.
INITIAL_WRITE_ID = 0


class Kind(IntEnum):
    READ = 0
    WRITE = 1
    CONNECT = 2


class Outcome(IntEnum):
    """A write whose outcome is not OK may take effect at any later time, or never."""

    OK = 0
    ERROR = 1  # The server replied with an error.
    DISCONNECTED = 2
    TIMEOUT = 3
    CORRUPT = 4  # A read returned bytes that no single write stored.
    MISPLACED = 5  # A read returned the contents of another block or volume.


class Operation(NamedTuple):
    invoke_ns: int
    complete_ns: int
    write_id: int  # For a read, the write whose contents it returned.
    block_index: int  # With the recorder's --partial-blocks, the index of a sector.
    client_id: int
    kind: int
    outcome: int


def read_operations(path: Path, first_record: int = 0) -> Iterator[Operation]:
    """Yields the complete records of a file, which a recorder may still be extending."""
    with path.open("rb") as history_file:
        if history_file.read(len(FILE_HEADER)) != FILE_HEADER:
            raise ValueError(f"path={path} is not a history file of version 1")
        history_file.seek(first_record * RECORD_LAYOUT.size, 1)
        chunk_size = RECORDS_PER_CHUNK * RECORD_LAYOUT.size
        while True:
            chunk = history_file.read(chunk_size)
            complete_size = len(chunk) - len(chunk) % RECORD_LAYOUT.size
            yield from map(Operation._make, RECORD_LAYOUT.iter_unpack(chunk[:complete_size]))
            if len(chunk) < chunk_size:
                return
