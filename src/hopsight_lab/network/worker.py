"""A process that carries packets between the system's sockets and the network."""

import ctypes
import gc
import os
import select
import signal
import time
import traceback

from hopsight.base.config import Config
from hopsight.wire.spool import Spool
from hopsight.wire.trains import TrainReceiver, TrainSender
from hopsight_lab.network.model import Network
from hopsight_lab.network.wiring import zeros

PR_SET_PDEATHSIG = 1
COPY_GAP_S = 0.008  # adds to every copy's delay, and makes trains several times as long
# While probes flow, a gateway is read this often. Waking a worker for each train would cost it, and the prober, more
# than carrying the train does. Each keeps the kernel's time of arrival.
POLL_S, TRAINS_AT_ONCE = 0.001, 48
LONGEST_SLEEP_S = 0.25  # garbage has to start even while no probe comes

Gateway = TrainReceiver | Spool


class Turns:
    """Whichever of a gateway's workers is free reads it, and they send their replies in the order of their reads.
    Otherwise one's would overtake another's, which a prober takes for a sign of full queues. Made before the fork."""

    def __init__(self, workers: int) -> None:
        self.reading = os.eventfd(1, os.EFD_NONBLOCK)  # a lock
        # Each worker's reads use its two signals in turn, so that no two workers ever wait for the same one.
        self.replied = [os.eventfd(at == 0) for at in range(2 * workers)]
        self.last_signal, self.read_at = zeros(1, int, shared=True), zeros(1, float, shared=True)


def fork_worker(network: Network, config: Config, number: int, prober: str, gateway: Gateway, turns: Turns) -> int:
    """Starts a worker that lives no longer than this process, and returns its process ID."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    try:
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == parent:
            # Linux may share a full machine out by session. In one, all the workers would weigh as much as one node.
            os.setsid()
            gc.freeze()  # a full collection would walk the whole topology, and hold up packets meanwhile
            network.become(number)
            _forward(network, config, number, prober, gateway, turns)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _forward(network: Network, config: Config, number: int, prober: str, gateway: Gateway, turns: Turns) -> None:
    senders = {name: TrainSender(str(each.replies)) for name, each in config.probers.items()}
    senders |= {name: TrainSender(str(each.capture)) for name, each in config.analyzers.items()}
    network.copy_gap_s = max(COPY_GAP_S, COPY_GAP_S * len(config.analyzers) / 3)  # each one's trains are shorter
    own, free = 2 * number % len(turns.replied), select.epoll()
    free.register(turns.reading, select.EPOLLIN | select.EPOLLEXCLUSIVE)
    while True:
        packets = None
        if _take(turns.reading):
            if gateway.wait(_until_due(network)):
                if (wait_s := turns.read_at[0] - time.monotonic()) > 0:
                    time.sleep(wait_s)
                packets = gateway.receive()
            if packets is not None:
                own ^= 1
                before, turns.last_signal[0] = turns.last_signal[0], own
                turns.read_at[0] = time.monotonic() + POLL_S * (len(packets.trains) < TRAINS_AT_ONCE)
            os.eventfd_write(turns.reading, 1)
        elif free.poll(_until_due(network)) and time.monotonic() < network.next_due_at:
            continue
        now = time.monotonic()
        if packets is not None:
            network.carry(prober, packets, now)
            os.eventfd_read(turns.replied[before])
            for receiver, arrivals in network.due(now, with_copies=False):
                senders[receiver].send(arrivals)
            os.eventfd_write(turns.replied[own], 1)
        if packets is None or network.next_due_at <= now:
            for receiver, arrivals in network.due(now):
                senders[receiver].send(arrivals)


def _take(lock: int) -> bool:
    try:
        return bool(os.eventfd_read(lock))
    except BlockingIOError:
        return False


def _until_due(network: Network) -> float:
    return min(max(network.next_due_at - time.monotonic(), 0), LONGEST_SLEEP_S)
