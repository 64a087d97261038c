#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the network without the product: bare TCP with the fan-out and bytes of load.py.

A read fetches one block from a random server and a header from another. A write sends one block to
three. Arrivals are open-loop, and servers answer at once.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import struct
import time
from collections import deque
from pathlib import Path

from common import READ_SHARE, append_record
from harness.cluster import BLOCK_SIZE

# Sizes of this message's payload and of the response's payload.
HEADER = struct.Struct("<II56x")
PAYLOAD = random.randbytes(BLOCK_SIZE)
READ_SIZES = [(0, BLOCK_SIZE), (0, 0)]
WRITE_SIZES = [(BLOCK_SIZE, 0)] * 3
CONNECT_TIMEOUT = 10
COMPLETION_TIMEOUT = 2


class Connection(asyncio.Protocol):
    """A message completes the oldest call if there is one, and is a request otherwise."""

    def __init__(self) -> None:
        self.buffer = bytearray()
        self.calls: deque[asyncio.Future[None]] = deque()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport

    def send_message(self, size: int, response_size: int) -> None:
        self.transport.write(HEADER.pack(size, response_size) + PAYLOAD[:size])

    def call_server(self, size: int, response_size: int) -> asyncio.Future[None]:
        self.send_message(size, response_size)
        self.calls.append(asyncio.Future())
        return self.calls[-1]

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while len(self.buffer) >= HEADER.size:
            size, response_size = HEADER.unpack_from(self.buffer)
            if len(self.buffer) < HEADER.size + size:
                return
            del self.buffer[:HEADER.size + size]
            if self.calls:
                self.calls.popleft().set_result(None)
            else:
                self.send_message(response_size, 0)


async def serve_requests(arguments: argparse.Namespace) -> None:
    loop = asyncio.get_running_loop()
    server = await loop.create_server(Connection, arguments.listen, arguments.port, backlog=1024)
    await server.serve_forever()


async def connect_servers(addresses: list[str], port: int) -> list[Connection]:
    """Omits the servers that cannot be reached, such as a lost one."""
    connections = []

    async def connect_server(address: str) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(CONNECT_TIMEOUT):
                loop = asyncio.get_running_loop()
                connections.append((await loop.create_connection(Connection, address, port))[1])

    await asyncio.gather(*map(connect_server, addresses))
    return connections


async def generate_load(arguments: argparse.Namespace) -> None:
    connections = await connect_servers(arguments.servers, arguments.port)
    latencies_ms: dict[str, list[int]] = {"reads": [], "writes": []}

    def start_operation(scheduled_time: float) -> None:
        kind = "reads" if random.random() < READ_SHARE else "writes"
        sizes = READ_SIZES if kind == "reads" else WRITE_SIZES
        calls = map(Connection.call_server, random.sample(connections, len(sizes)), *zip(*sizes))
        asyncio.gather(*calls).add_done_callback(
            lambda _: latencies_ms[kind].append(round(1000 * (time.time() - scheduled_time)))
        )

    start_time = scheduled_time = time.time()
    for offered_count in itertools.count():
        scheduled_time += random.expovariate(arguments.rate)
        if max(scheduled_time, time.time()) > start_time + arguments.duration:
            break
        if scheduled_time > time.time() or offered_count % 16 == 0:
            await asyncio.sleep(scheduled_time - time.time())
        start_operation(scheduled_time)
    completed_count = sum(map(len, latencies_ms.values()))
    await asyncio.sleep(COMPLETION_TIMEOUT)
    append_record(arguments.output_directory / "network.jsonl", {
        "rate": arguments.rate, "start_time": start_time, "server_count": len(connections),
        "operations_per_second": completed_count / arguments.duration, **latencies_ms,
    })


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--listen", help="serve on this address until killed")
    role.add_argument("--servers", nargs="+", help="addresses to send the load to")
    add("--port", type=int, default=7100)
    add("--rate", type=int, default=1100, help="operations a second")
    add("--duration", type=int, default=15, help="seconds")
    add("--output-directory", type=Path, default=Path())
    arguments = parser.parse_args()
    asyncio.run(serve_requests(arguments) if arguments.listen else generate_load(arguments))


if __name__ == "__main__":
    run_command()
