"""A synchronous NBD client (fixed newstyle, simple replies, optional TLS) without dependencies."""

import socket
import ssl
import struct
from typing import NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit

DEFAULT_PORT = 10809
GREETING = b"NBDMAGICIHAVEOPT"
FLAG_FIXED_NEWSTYLE = 1
OPTION_STARTTLS = 5
OPTION_GO = 7
REPLY_ACK = 1
REPLY_INFO = 3
INFO_EXPORT = 0
REQUEST_MAGIC = 0x25609513
SIMPLE_REPLY_MAGIC = 0x67446698
COMMAND_READ = 0
COMMAND_WRITE = 1


class NbdError(Exception):
    """The server replied with an error; the connection remains usable."""


class Export(NamedTuple):
    host: str
    port: int
    name: str
    tls_context: ssl.SSLContext | None


def load_credentials(directory: str) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=f"{directory}/ca-cert.pem")
        context.load_cert_chain(f"{directory}/client-cert.pem", f"{directory}/client-key.pem")
    except OSError as error:
        raise ValueError(f"cannot load tls-certificates={directory}: {error}") from error
    return context


def parse_uri(uri: str) -> Export:
    """Accepts the output of `evac volume uri`, and loads the credentials that it names."""
    parts = urlsplit(uri)
    directory = parse_qs(parts.query).get("tls-certificates", [""])[-1]
    if parts.scheme != ("nbds" if directory else "nbd") or not parts.hostname:
        raise ValueError(
            f"uri={uri} has neither the form nbd://HOST[:PORT]/EXPORT "
            "nor nbds://HOST[:PORT]/EXPORT?tls-certificates=DIRECTORY"
        )
    tls_context = load_credentials(directory) if directory else None
    return Export(parts.hostname, parts.port or DEFAULT_PORT, unquote(parts.path[1:]), tls_context)


class NbdClient:
    """Every method raises OSError if the connection fails or `timeout` seconds expire."""

    def __init__(self, export: Export, timeout: float) -> None:
        self._socket = socket.create_connection((export.host, export.port), timeout)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = self._socket.makefile("rb")
        self._cookie = 0
        try:
            self._exchange_greeting()
            if export.tls_context:
                self._start_tls(export.tls_context, export.host)
            self.size = self._negotiate_export(export.name.encode())
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def read_range(self, offset: int, length: int) -> bytes:
        self.send_request(COMMAND_READ, offset, length)
        return self.receive_reply(length)

    def write_range(self, offset: int, payload: bytes) -> None:
        self.send_request(COMMAND_WRITE, offset, len(payload), payload)
        self.receive_reply()

    def send_request(self, command: int, offset: int, length: int, payload: bytes = b"") -> None:
        """Sends a request; `receive_reply` must precede the next one."""
        self._cookie += 1
        header = struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, self._cookie, offset, length)
        self._socket.sendall(header + payload)

    def receive_reply(self, payload_length: int = 0) -> bytes:
        magic, error, cookie = struct.unpack(">IIQ", self._receive_bytes(16))
        if (magic, cookie) != (SIMPLE_REPLY_MAGIC, self._cookie):
            raise ConnectionError(f"unexpected reply: magic={magic:#x} cookie={cookie}")
        if error:
            raise NbdError(f"request failed with NBD error={error}")
        return self._receive_bytes(payload_length)

    def _receive_bytes(self, length: int) -> bytes:
        received = self._reader.read(length)
        if len(received) != length:
            raise ConnectionError(f"connection closed after {len(received)} of {length} bytes")
        return received

    def _exchange_greeting(self) -> None:
        if not self._receive_bytes(len(GREETING) + 2).startswith(GREETING):
            raise ConnectionError("the server did not send a newstyle NBD greeting")
        self._socket.sendall(struct.pack(">I", FLAG_FIXED_NEWSTYLE))

    def _send_option(self, option: int, payload: bytes = b"") -> None:
        self._socket.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(payload)) + payload)

    def _receive_option_reply(self) -> tuple[int, bytes]:
        reply_type, length = struct.unpack(">12xII", self._receive_bytes(20))
        return reply_type, self._receive_bytes(length)

    def _start_tls(self, context: ssl.SSLContext, host: str) -> None:
        self._send_option(OPTION_STARTTLS)
        reply_type, reply = self._receive_option_reply()
        if reply_type != REPLY_ACK:
            raise ConnectionError(f"STARTTLS refused: {reply_type:#x} {reply!r}")
        self._reader.close()
        self._socket = context.wrap_socket(self._socket, server_hostname=host)
        self._reader = self._socket.makefile("rb")

    def _negotiate_export(self, name: bytes) -> int:
        """Returns the size of the export."""
        self._send_option(OPTION_GO, struct.pack(">I", len(name)) + name + struct.pack(">H", 0))
        size = 0
        while True:
            reply_type, reply = self._receive_option_reply()
            if reply_type == REPLY_ACK:
                return size
            if reply_type != REPLY_INFO:
                raise ConnectionError(f"export={name!r} refused: {reply_type:#x} {reply!r}")
            if int.from_bytes(reply[:2], "big") == INFO_EXPORT:
                size = int.from_bytes(reply[2:10], "big")
