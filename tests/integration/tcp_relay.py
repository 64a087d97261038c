"""A proxy that terminates TCP: another host's address, a floating gateway, or a slow server."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterator, Sequence

from harness.local_cluster import LocalCluster
from rpc_connection import split_address


def copy_stream(source: socket.socket, destination: socket.socket, delay: float = 0) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(delay)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


class TcpRelay:
    def __init__(self, addresses: Sequence[str], source_host: str, response_delay: float) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self._addresses = [split_address(address) for address in addresses]
        self._response_delay = response_delay
        self._source_host = source_host
        self._gateway = 0
        self._clients: list[socket.socket] = []

    def redirect_options(self, options: Sequence[str]) -> list[str]:
        """`options` were printed for gateway 0."""
        old, new = (f'"port":"{address[1]}"'
                    for address in (self._addresses[0], self.listener.getsockname()))
        assert old in options[-1], options
        return [*options[:-1], options[-1].replace(old, new)]

    def switch_gateway(self, gateway: int) -> None:
        """Closes the clients' connections, and sends their next ones to `gateway`."""
        self._gateway = gateway
        for client in list(self._clients):
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                self._clients.append(client)
                threading.Thread(target=self._relay_connection, args=(client,), daemon=True).start()

    def _relay_connection(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(
                self._addresses[self._gateway], source_address=(self._source_host, 0)) as gateway:
            for connection in client, gateway:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            requests = threading.Thread(target=copy_stream, args=(client, gateway), daemon=True)
            requests.start()
            copy_stream(gateway, client, self._response_delay)
            requests.join()


@contextlib.contextmanager
def run_address_relay(addresses: Sequence[str], source_host: str = "127.0.0.1",
                      response_delay: float = 0) -> Iterator[TcpRelay]:
    relay = TcpRelay(addresses, source_host, response_delay)
    with relay.listener:
        threading.Thread(target=relay.accept_connections, daemon=True).start()
        try:
            yield relay
        finally:
            relay.listener.shutdown(socket.SHUT_RDWR)


def run_tcp_relay(cluster: LocalCluster,
                  source_host: str) -> contextlib.AbstractContextManager[TcpRelay]:
    gateways = cluster.list_processes("gateway")
    return run_address_relay([process["address"] for process in gateways], source_host)
