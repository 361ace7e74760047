"""AF_XDP where it can be had, and one line in the log either way."""

import errno
import time

import numpy as np
import structlog

from hopsight.wire.trains import TRAIN
from hopsight.wire.xdp import port, sender
from hopsight.wire.xdp.program import Wanted

RELEASE_S = 2.0  # measured: the kernel lets go of a killed process's queues in under a tenth of this
NEEDS = "AF_XDP needs Linux 6.6, CAP_NET_ADMIN, CAP_BPF and CAP_IPC_LOCK, and interfaces that no other XDP program has"

log = structlog.get_logger()


def open_port(interfaces: list[str], wanted: Wanted, at_once: int, senders: int = 0) -> port.XdpPort | None:
    give_up_at = time.monotonic() + RELEASE_S
    while True:
        try:
            opened = port.XdpPort(interfaces, wanted, at_once, senders * sender.POOL_BYTES)
        except OSError as error:
            if error.errno == errno.EBUSY and time.monotonic() < give_up_at:
                time.sleep(RELEASE_S / 20)
                continue
            log.warning("using packet sockets, which cost more", why=error.strerror, advice=NEEDS)
            return None
        log.info("using AF_XDP", zero_copy=opened.is_zero_copy, queues=len(opened.queues))
        return opened


def warm_up() -> None:
    """Compiles the loops."""
    numbers, trains, data = np.zeros(0, np.int64), np.zeros(0, TRAIN), np.zeros(0, np.uint8)
    rx, fill = (port.parts_of(np.zeros((2, 64), np.uint8), kind, (0, 4, 8), 2) for kind in (port.RX, port.FILL))
    port.list_frames(*rx, *fill, data, numbers, numbers, np.zeros(2, np.int64), trains)
    sender.describe_all(data, trains, numbers, numbers, numbers, numbers, np.zeros((0, 2), np.int64), 0, rx[0], rx[2])
