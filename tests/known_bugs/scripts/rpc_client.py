"""A minimal client of the wire format, for requests that the library would not send."""

import socket
import ssl
import struct

ERROR_NAMES = ("invalid_argument not_found already_exists fenced no_space corrupt io_error "
               "unavailable retry timeout conflict permission_denied overloaded").split()


def make_crc_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


CRC_TABLE = [make_crc_entry(value) for value in range(256)]


def compute_crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 255] ^ value >> 8
    return value ^ 0xFFFFFFFF


def encode_value(*values):
    """Encodes as in docs/reference/wire-format.md.

    A list is a vector, a tuple is a structure, and bytes are raw.
    """
    output = bytearray()
    for value in values:
        if isinstance(value, int):
            value &= (1 << 64) - 1
            while value >= 128:
                output.append(value & 127 | 128)
                value >>= 7
            output.append(value)
        elif isinstance(value, str):
            output += encode_value(len(value)) + value.encode("latin-1")
        elif isinstance(value, list):
            output += encode_value(len(value), *value)
        elif isinstance(value, tuple):
            output += encode_value(*value)
        else:
            output += value
    return bytes(output)


class Decoder:
    def __init__(self, body):
        self.body, self.offset = body, 0

    def read_integer(self):
        value = shift = 0
        while True:
            byte = self.body[self.offset]
            self.offset += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def read_integers(self, count):
        return [self.read_integer() for _ in range(count)]

    def read_string(self):
        size = self.read_integer()
        self.offset += size
        return self.body[self.offset - size:self.offset]


def make_frame(method, body, payload=b"", call_id=1, version=4):
    header = struct.pack("<4sBBHQIII", b"EVAC", version, 1, method, call_id, len(body),
                         len(payload), compute_crc32c(body))
    return header + struct.pack("<I", compute_crc32c(header)) + body + payload


def receive_exact(connection, size):
    data = bytearray()
    while len(data) < size:
        chunk = connection.recv(size - len(data))
        if not chunk:
            raise ConnectionError("connection closed by peer")
        data += chunk
    return bytes(data)


class RpcConnection:
    """A connection to one process of `cluster`, with the certificate of `identity`."""

    def __init__(self, cluster, port, identity):
        directory = cluster.get_credentials(identity)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(f"{directory}/ca-cert.pem")
        context.load_cert_chain(f"{directory}/client-cert.pem", f"{directory}/client-key.pem")
        connection = socket.create_connection(("127.0.0.1", port), timeout=60)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = context.wrap_socket(connection)
        self.call_id = 0
        self.payload = b""

    def send_request(self, method, *fields, payload=b""):
        self.call_id += 1
        self.socket.sendall(make_frame(method, encode_value(*fields), payload, self.call_id))

    def receive_response(self):
        """Returns ("ok", body), or (error name, message)."""
        while True:
            header = struct.unpack("<4sBBHQIIII", receive_exact(self.socket, 32))
            body = receive_exact(self.socket, header[5])
            self.payload = receive_exact(self.socket, header[6])
            if header[2] == 2:
                return "ok", body
            if header[2] == 3:
                decoder = Decoder(body)
                return ERROR_NAMES[decoder.read_integer()], decoder.read_string()

    def call_method(self, method, *fields, payload=b""):
        self.send_request(method, *fields, payload=payload)
        return self.receive_response()


def locate_extent(cluster, name, identity):
    """Returns a ReplicaHeader and a connection for each member of the first extent of `name`."""
    volume_id = next(int(volume["id"]) for volume in cluster.get_json("volume", "list")
                     if volume["name"] == name)
    outcome, body = RpcConnection(cluster, cluster.base_port + 10, identity).call_method(
        202, (volume_id, 0), 1, 0)
    assert outcome == "ok", body
    revision, _, epoch = Decoder(body).read_integers(3)
    members = cluster.get_json("volume", "extents", name)[0]["disks"]
    return [((int(disk["id"].split("-")[1]), (volume_id, 0), epoch, revision, 0),
             RpcConnection(cluster, int(disk["address"].split(":")[1]), identity))
            for disk in cluster.get_json("disk", "list") if disk["id"] in members]
