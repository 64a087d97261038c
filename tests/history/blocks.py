"""Self-describing, incompressible block contents."""

import hashlib
import struct
import zlib

from history.records import INITIAL_WRITE_ID, Outcome

BLOCK_SIZE = 64 * 1024
SECTOR_SIZE = 4096
HEADER_LAYOUT = struct.Struct("<IIQ")


def _expand_header(header: bytes, size: int) -> bytes:
    return header + hashlib.shake_128(header).digest(size - len(header))


def _pack_header(volume: str, block_index: int, write_id: int) -> bytes:
    return HEADER_LAYOUT.pack(zlib.crc32(volume.encode()), block_index, write_id)


def encode_block(volume: str, block_index: int, write_id: int, size: int = BLOCK_SIZE) -> bytes:
    """Returns `size` bytes: a header that names the write, then bytes derived from that header."""
    return _expand_header(_pack_header(volume, block_index, write_id), size)


def decode_block(volume: str, block_index: int, contents: bytes) -> tuple[Outcome, int]:
    """Returns the outcome of a read that returned `contents`, and the write that they name."""
    if contents == bytes(len(contents)):
        return Outcome.OK, INITIAL_WRITE_ID
    header = contents[: HEADER_LAYOUT.size]
    write_id = HEADER_LAYOUT.unpack(header)[2]
    if contents != _expand_header(header, len(contents)):
        return Outcome.CORRUPT, write_id
    if header != _pack_header(volume, block_index, write_id):
        return Outcome.MISPLACED, write_id
    return Outcome.OK, write_id
