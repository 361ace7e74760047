"""The 32 bits by which a reset or a copy is tied to its probe.

A token is the round's slot and the probe's index in it, under the Speck32/64 block cipher. The index is first
masked with a value keyed by the round's first probe ID, epoch included, so a token replayed after its slot has
been reused points at some other probe, whose addresses and ports will not match.
"""

import hashlib

import numpy as np

from hopsight.base.jit import hot
from hopsight.base.records import INDEX_BITS, MAX_BATCH
from hopsight.wire.speck import CIPHER_ROUNDS, LANES, decipher_lanes, encipher_lanes

SLOTS = 1 << (32 - INDEX_BITS)
ROUNDS_PER_BATCH = 16


def slot_of(probe_id: int, round_number: int = 0) -> int:
    return ((probe_id >> INDEX_BITS) * ROUNDS_PER_BATCH + round_number) % SLOTS


def round_keys(words: list[int]) -> np.ndarray:
    """Speck's key schedule, from four 16-bit words, the least significant first."""
    key, rest, keys = words[0], words[1:], []
    for number in range(CIPHER_ROUNDS):
        keys.append(key)
        word = rest.pop(0)
        rest.append((((word >> 7 | word << 9) + key) & 0xFFFF) ^ number)
        key = ((key << 2 | key >> 14) & 0xFFFF) ^ rest[-1]
    return np.array(keys, np.uint16)


class Tokens:
    def __init__(self, secret: bytes) -> None:
        self._key = hashlib.blake2b(secret, person=b"tokens", digest_size=32).digest()
        self.keys = round_keys(np.frombuffer(self._key[:8], "<u2").tolist())

    def mask(self, batch: int) -> int:
        return self.seed(~batch) % MAX_BATCH

    def seed(self, batch: int) -> int:
        """A number that only holders of the secret can foresee."""
        digest = hashlib.blake2b(batch.to_bytes(9, "big", signed=True), key=self._key, digest_size=7).digest()
        return int.from_bytes(digest, "big")


@hot
def encipher(keys, tokens):
    for start in range(0, len(tokens), LANES):
        encipher_lanes(keys, tokens[start:])


@hot
def decipher(keys, tokens):
    for start in range(0, len(tokens), LANES):
        decipher_lanes(keys, tokens[start:])
