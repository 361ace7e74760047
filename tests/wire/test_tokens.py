import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.base.records import MAX_BATCH, batch_id
from hopsight.wire.tokens import SLOTS, Tokens, decipher, encipher, round_keys, slot_of


def test_the_cipher_matches_the_published_speck_vector():
    tokens = np.array([0x6574694C], np.uint32)
    encipher(round_keys([0x0100, 0x0908, 0x1110, 0x1918]), tokens)
    assert tokens[0] == 0xA86842F2


@settings(deadline=None)
@given(st.binary(min_size=16), st.integers(0, 5000))
def test_deciphering_undoes_enciphering(secret, count):
    plain = np.arange(count, dtype=np.uint32) * np.uint32(2654435761)
    tokens, keys = plain.copy(), Tokens(secret).keys
    encipher(keys, tokens)
    decipher(keys, tokens)
    assert (tokens == plain).all()


def test_every_lane_is_enciphered_and_nothing_beyond_the_last():
    for count in range(200):
        tokens = np.full(300, 0x6574694C, np.uint32)
        encipher(round_keys([0x0100, 0x0908, 0x1110, 0x1918]), tokens[:count])
        assert tokens.tolist() == [0xA86842F2] * count + [0x6574694C] * (300 - count)


def test_a_reused_slot_has_another_mask():
    tokens, batch = Tokens(b"secret"), batch_id(3, 5)
    later = [batch + SLOTS * MAX_BATCH, batch_id(4, 5)]
    assert {slot_of(other) for other in later} == {slot_of(batch)}
    assert len({tokens.mask(other) for other in [batch, *later]}) == 3
