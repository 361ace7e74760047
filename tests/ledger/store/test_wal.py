"""Reading the log that a real etcd wrote."""

import pytest

from hopsight.ledger.store.wal import read_log

pytestmark = pytest.mark.cluster


def test_no_flip_passes_for_a_shorter_log_and_no_torn_write_for_damage(stores, tmp_path):
    stores.seal_batches(3)
    stores.supervisor.kill()
    (file,) = (stores.config.state_dir / "store-0/etcd/member/wal").glob("*.wal")
    data_dir, written = file.parents[2], file.read_bytes()[:65_536].rstrip(b"\0")
    sound, data = read_log(data_dir), bytearray(written + bytes(2048))
    assert sound.end and not sound.damage
    for bit in range(0, 8 * len(written), 3):
        data[bit // 8] ^= 1 << bit % 8
        with file.open("r+b") as output:
            output.write(data)
            output.truncate()
        log = read_log(data_dir)
        assert log.damage or log == sound, bit
        data[bit // 8] ^= 1 << bit % 8
    for cut in range(512, len(written), 512):
        for rest in (b"", bytes(2048)):
            file.write_bytes(written[:cut] + rest)
            assert not read_log(data_dir).damage, cut
