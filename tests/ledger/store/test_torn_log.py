"""A loss of power in the middle of a write, of which a later sector reached the disk and the first did not."""

import struct

import pytest

from hopsight.ledger.store.wal import read_log

pytestmark = pytest.mark.cluster

SECTOR = 512


def test_a_write_that_lacks_its_first_sector_is_unfinished_and_not_damage(stores):
    stores.seal_batches(10)
    stores.supervisor.kill()
    (file,) = (stores.config.state_dir / "store-0/etcd/member/wal").glob("*.wal")
    data_dir, written, start = file.parents[2], file.read_bytes()[:65_536], 0
    while frame := struct.unpack_from("<Q", written, start)[0]:
        length = frame & (1 << 56) - 1
        start += 8 + length + -length % 8
        if start > SECTOR and (missing := -start % SECTOR) > 8:  # 8 empty bytes could be one flipped bit
            file.write_bytes(written[:start] + bytes(2048))
            before = read_log(data_dir)
            file.write_bytes(written[:start] + bytes(missing) + written[start + missing :])
            assert read_log(data_dir) == before, start
