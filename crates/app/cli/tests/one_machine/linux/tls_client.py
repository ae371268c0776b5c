"""A client of relay.c with another library than the recorder's: tls_client.py PORT"""

import os
import socket
import ssl
import sys
import time


def connect(version: ssl.TLSVersion) -> ssl.SSLSocket:
    context = ssl.create_default_context(cafile="certificate.pem")
    context.maximum_version = version
    context.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
    plain = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    client = context.wrap_socket(plain, server_hostname="localhost", suppress_ragged_eofs=False)
    assert client.recv(99) == b"hello\n"
    return client


for version in ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3:
    with connect(version) as client:
        # More than the sockets hold, and it is read late.
        sent, received = os.urandom(6 << 20), bytearray()
        client.setblocking(False)
        offset = 0
        while len(received) < len(sent):
            try:
                if offset < len(sent):
                    offset += client.send(sent[offset : offset + 16_000])
                    continue
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            try:
                received += client.recv(1 << 20)
            except ssl.SSLWantReadError:
                time.sleep(0.001)
        assert received == sent
        client.setblocking(True)
        # This fails unless the server also announces its end.
        client.unwrap()

with connect(ssl.TLSVersion.TLSv1_3) as client:
    client.sendall(b"cut short")
    client.recv(99)

with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as plain:
    plain.sendall(b"GET /unencrypted HTTP/1.1\r\n\r\n")
    assert b"hello" not in plain.recv(99)
connect(ssl.TLSVersion.TLSv1_3).unwrap()
