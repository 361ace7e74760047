"""A process that carries packets between the system's nodes and the network."""

import ctypes
import gc
import os
import select
import signal
import time
import traceback

from hopsight_lab.network.model import Network
from hopsight_lab.network.ports import Gateway, Ports, Send
from hopsight_lab.network.wiring import zeros

PR_SET_PDEATHSIG = 1
# While probes flow, a gateway is read this often. Waking a worker for each train would cost it, and the prober, more
# than carrying the train does. Each keeps its time of arrival.
POLL_S = 0.001
BUSY_POLL_S = (
    0.006  # measured: for a busy prober on rings, whose round trips then vary by so much (journal/full-plan.md)
)
LONGEST_SLEEP_S = 0.25  # garbage has to start even while no probe comes


class Turns:
    """Whichever of a gateway's workers is free reads it, and they send their replies in the order of their reads.
    Otherwise one's would overtake another's, which a prober takes for a sign of full queues. Made before the fork."""

    def __init__(self, workers: int, is_busy: bool = False, in_order: bool = True) -> None:
        """On veths, sending is nearly all of the work, so it cannot be done `in_order`. A read is then so short that
        replies overtake each other by under a millisecond, unless a worker has to wait for a core."""
        self.in_order = in_order
        self.poll_s = BUSY_POLL_S if is_busy else POLL_S
        self.reading = os.eventfd(1, os.EFD_NONBLOCK)  # a lock
        # Each worker's reads use its two signals in turn, so that no two workers ever wait for the same one.
        self.replied = [os.eventfd(at == 0) for at in range(2 * workers)]
        self.last_signal, self.read_at = zeros(1, int, shared=True), zeros(1, float, shared=True)


def fork_worker(network: Network, ports: Ports, number: int, prober: str, turns: Turns) -> int:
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
            _forward(network, ports.senders(number), number, prober, ports.gateways[prober], turns)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _forward(
    network: Network, senders: dict[str, Send], number: int, prober: str, gateway: Gateway, turns: Turns
) -> None:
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
                turns.read_at[0] = time.monotonic() + turns.poll_s * (not gateway.is_behind)
            os.eventfd_write(turns.reading, 1)
        elif free.poll(_until_due(network)) and time.monotonic() < network.next_due_at:
            continue
        now = time.monotonic()
        if packets is not None:
            network.carry(prober, packets, now, gateway.tails)
            if turns.in_order:
                os.eventfd_read(turns.replied[before])
            gateway.give_back()
            for receiver, arrivals in network.due(now, with_copies=False):
                senders[receiver](arrivals)
            if turns.in_order:
                os.eventfd_write(turns.replied[own], 1)
        if packets is None or network.next_due_at <= now:
            for receiver, arrivals in network.due(now):
                senders[receiver](arrivals)


def _take(lock: int) -> bool:
    try:
        return bool(os.eventfd_read(lock))
    except BlockingIOError:
        return False


def _until_due(network: Network) -> float:
    return min(max(network.next_due_at - time.monotonic(), 0), LONGEST_SLEEP_S)
