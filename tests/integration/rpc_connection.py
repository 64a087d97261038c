"""A minimal client of the RPC wire format, for requests that `evac` never sends."""

import contextlib
import socket
import ssl
import struct
from pathlib import Path

HEADER_FORMAT = "<4sBBHQIII"
HEADER_SIZE = 32
WIRE_FORMAT_VERSION = 4
REQUEST_KIND, RESPONSE_KIND, ERROR_KIND, KEEPALIVE_KIND = 1, 2, 3, 4
SOCKET_TIMEOUT = 30.0

SUCCESS = -1
INVALID_ARGUMENT = 0
FENCED = 3
RETRY = 8
PERMISSION_DENIED = 11
OVERLOADED = 12


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_fields(*fields: int | str | bytes) -> bytes:
    body = bytearray()
    for field in fields:
        if isinstance(field, str):
            field = field.encode()
        if isinstance(field, bytes):
            body += encode_fields(len(field)) + field
            continue
        while field >= 0x80:
            body.append(field & 0x7F | 0x80)
            field >>= 7
        body.append(field)
    return bytes(body)


def encode_header(method: int, body_size: int, body_checksum: int, payload_size: int = 0) -> bytes:
    header = struct.pack(
        HEADER_FORMAT, b"EVAC", WIRE_FORMAT_VERSION, REQUEST_KIND, method, 1,
        body_size, payload_size, body_checksum
    )
    return header + struct.pack("<I", compute_crc32c(header))


def encode_request(method: int, *fields: int | str | bytes, payload: bytes = b"") -> bytes:
    body = encode_fields(*fields)
    return encode_header(method, len(body), compute_crc32c(body), len(payload)) + body + payload


def create_tls_context(authority_directory: Path, identity: Path | None) -> ssl.SSLContext:
    """Trusts the authority of `authority_directory`, and presents the certificate of `identity`."""
    context = ssl.create_default_context(cafile=authority_directory / "ca-cert.pem")
    context.check_hostname = False
    if identity:
        context.load_cert_chain(identity / "client-cert.pem", identity / "client-key.pem")
    return context


def split_address(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def is_listening(address: str) -> bool:
    with contextlib.suppress(OSError), socket.create_connection(split_address(address)):
        return True
    return False


class RpcConnection:
    def __init__(self, address: str, context: ssl.SSLContext | None) -> None:
        connection = socket.create_connection(split_address(address), SOCKET_TIMEOUT)
        if context:
            connection = context.wrap_socket(connection)
        with connection:
            self._stream = connection.makefile("rwb")
        self.last_body = b""

    def send_header(self, method: int, body_size: int, body_checksum: int) -> None:
        self._send_bytes(encode_header(method, body_size, body_checksum))

    def send_request(self, method: int, *fields: int | str | bytes) -> None:
        self._send_bytes(encode_request(method, *fields))

    def call_concurrently(self, requests: list[tuple]) -> list[int]:
        """Each request is a method and its fields. Returns the statuses in order of arrival."""
        self._send_bytes(b"".join(encode_request(*request) for request in requests))
        return [self.receive_status() for _ in requests]

    def _send_bytes(self, data: bytes) -> None:
        self._stream.write(data)
        self._stream.flush()

    def receive_status(self) -> int:
        """Returns the ErrorCode of the next answer, or SUCCESS."""
        while True:
            header = self._stream.read(HEADER_SIZE)
            if len(header) < HEADER_SIZE:
                raise ConnectionError("the server closed the connection")
            _, _, kind, _, _, body_size, payload_size, _ = struct.unpack_from(HEADER_FORMAT, header)
            body = self._stream.read(body_size + payload_size)
            if kind != KEEPALIVE_KIND:
                self.last_body = body
                return body[0] if kind == ERROR_KIND else SUCCESS

    def call(self, method: int, *fields: int | str | bytes, payload: bytes = b"") -> int:
        self._send_bytes(encode_request(method, *fields, payload=payload))
        return self.receive_status()
