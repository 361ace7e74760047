"""Encrypts and authenticates the mail between nodes with ZeroMQ's CURVE, under keys derived from the secret."""

import hashlib

import zmq
from zmq.utils import z85

HANDSHAKES_AT_ONCE = 256
_ZAP_ADDRESS = "inproc://zeromq.zap.01"  # where ZeroMQ asks whether to admit a caller


def key_pair(secret: bytes, use: str) -> tuple[bytes, bytes]:
    """Public and private, in Z85. Each inbox has its own, so no connection can be diverted to another node."""
    private = z85.encode(hashlib.blake2b(use.encode() + b"\0" + secret, person=b"curve", digest_size=32).digest())
    return zmq.curve_public(private), private


class Curve:
    """Admits only holders of the secret. By itself CURVE admits any caller who knows the inbox's public key."""

    def __init__(self, context: zmq.Context, secret: bytes) -> None:
        self._secret, self._sender_keys = secret, key_pair(secret, "sender")
        self._door = context.socket(zmq.REP)
        self._door.bind(_ZAP_ADDRESS)

    def protect_inbox(self, socket: zmq.Socket, node: str) -> None:
        socket.curve_publickey, socket.curve_secretkey = key_pair(self._secret, node)
        socket.curve_server, socket.zap_domain = True, b"hopsight"

    def protect_sender(self, socket: zmq.Socket, to_node: str) -> None:
        socket.curve_publickey, socket.curve_secretkey = self._sender_keys
        socket.curve_serverkey = key_pair(self._secret, to_node)[0]

    def answer_door(self) -> int:
        """Lets the waiting handshakes finish. Returns how many it refused."""
        refused = 0
        for _ in range(HANDSHAKES_AT_ONCE):
            if not self._door.poll(0):
                break
            version, request, *_, caller_key = self._door.recv_multipart()
            admitted = caller_key == z85.decode(self._sender_keys[0])
            self._door.send_multipart([version, request, b"200" if admitted else b"400", b"", b"", b""])
            refused += not admitted
        return refused
