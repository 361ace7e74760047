"""A process that carries packets between the system's sockets and the network."""

import ctypes
import gc
import os
import select
import signal
import time
import traceback
from typing import NamedTuple

import numpy as np

from hopsight.config import Config
from hopsight.lab.network.model import Network
from hopsight.lab.network.wiring import zeros
from hopsight.wire.trains import TrainReceiver, TrainSender

PR_SET_PDEATHSIG = 1
COPY_GAP_S = 0.008  # adds to every copy's delay, and makes trains several times as long
# While probes flow, a gateway is read this often. Waking a worker for each train would cost it, and the prober, more
# than carrying the train does. Each keeps the kernel's time of arrival.
POLL_S, TRAINS_AT_ONCE = 0.001, 48
LONGEST_SLEEP_S = 0.25  # garbage has to start even while no probe comes


class Turns(NamedTuple):
    """The workers of one gateway read it in turn, and send their replies in the same order. Otherwise one worker's
    would overtake another's, which a prober takes for a sign of full queues. Each turn is an eventfd."""

    read: int
    reply: int
    next_read: int
    next_reply: int
    read_at: np.ndarray  # shared: the gateway is not read again before this


def make_turns(workers: int) -> list[Turns]:
    own, read_at = [(os.eventfd(at == 0), os.eventfd(at == 0)) for at in range(workers)], zeros(1, float, shared=True)
    return [Turns(*own[at], *own[(at + 1) % workers], read_at) for at in range(workers)]


def fork_worker(
    network: Network, config: Config, number: int, prober: str, gateway: TrainReceiver, turns: Turns
) -> int:
    """Starts a worker that lives no longer than this process, and returns its process ID."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    try:
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == parent:
            gc.freeze()  # a full collection would walk the whole topology, and hold up packets meanwhile
            network.become(number)
            _forward(network, config, prober, gateway, turns)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _forward(network: Network, config: Config, prober: str, gateway: TrainReceiver, turns: Turns) -> None:
    senders = {name: TrainSender(str(each.replies)) for name, each in config.probers.items()}
    senders |= {name: TrainSender(str(each.capture)) for name, each in config.analyzers.items()}
    network.copy_gap_s = COPY_GAP_S
    while True:
        packets = None
        if _is_ready(turns.read, network) and _is_ready(gateway.fileno(), network):
            time.sleep(max(0.0, turns.read_at[0] - time.monotonic()))
            packets = gateway.receive()
        now = time.monotonic()
        if packets is not None:
            turns.read_at[0] = now + POLL_S * (len(packets.trains) < TRAINS_AT_ONCE)
            os.eventfd_read(turns.read)
            os.eventfd_write(turns.next_read, 1)
            network.carry(prober, packets, now)
            os.eventfd_read(turns.reply)
            for receiver, arrivals in network.due(now, with_copies=False):
                senders[receiver].send(arrivals)
            os.eventfd_write(turns.next_reply, 1)
        if packets is None or network.next_due_at <= now:
            for receiver, arrivals in network.due(now):
                senders[receiver].send(arrivals)


def _is_ready(descriptor: int, network: Network) -> bool:
    """Waits no longer than until something is due."""
    waiting = select.poll()
    waiting.register(descriptor, select.POLLIN)
    return bool(waiting.poll(1000 * min(max(network.next_due_at - time.monotonic(), 0), LONGEST_SLEEP_S)))
