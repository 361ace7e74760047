import select

import numpy as np

from hopsight.wire.trains import TRAIN, Packets, TrainReceiver, TrainSender, unpack


def test_trains_arrive_as_the_packets_that_were_sent():
    data = np.random.default_rng(0).integers(0, 256, 100_000, np.uint8)
    sent = Packets(data, np.array([(0, 48, 300, 0), (14_400, 1500, 50, 0), (90_000, 77, 1, 0)], TRAIN))
    for port in range(20_000, 21_000):
        try:
            receiver = TrainReceiver(f"127.0.0.1:{port}")
            break
        except OSError:
            continue
    assert TrainSender(f"127.0.0.1:{port}").send(sent)
    heard = []
    while select.select([receiver], [], [], 0.2)[0]:
        heard += unpack(receiver.receive())
    assert heard == unpack(sent)
    assert receiver.overflows() == 0
