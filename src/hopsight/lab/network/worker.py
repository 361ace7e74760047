"""A process that carries packets between the system's sockets and the network."""

import ctypes
import gc
import math
import os
import select
import signal
import time
import traceback

from hopsight.config import Config
from hopsight.lab.network.model import Network
from hopsight.wire.trains import TrainReceiver, TrainSender

PR_SET_PDEATHSIG = 1
COPY_GAP_S = 0.008  # adds to every copy's delay, and makes trains several times as long
# While probes flow, a gateway is read this often. Waking a worker for each train would cost it, and the prober, more
# than carrying the train does. Each keeps the kernel's time of arrival.
POLL_S, IDLE_S, TRAINS_AT_ONCE = 0.001, 0.05, 48
LONGEST_SLEEP_S = 0.25  # garbage has to start even while no probe comes


def fork_worker(
    network: Network, config: Config, number: int, prober: str, gateway: TrainReceiver, sharers: int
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
            _forward(network, config, prober, gateway, POLL_S * sharers)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _forward(network: Network, config: Config, prober: str, gateway: TrainReceiver, poll_s: float) -> None:
    senders = {name: TrainSender(str(each.replies)) for name, each in config.probers.items()}
    senders |= {name: TrainSender(str(each.capture)) for name, each in config.analyzers.items()}
    network.copy_gap_s = COPY_GAP_S
    heard_at = -math.inf
    while True:
        packets = gateway.receive()
        now = time.monotonic()
        if packets is not None:
            heard_at = now
            network.carry(prober, packets, now)
        for receiver, arrivals in network.due(now):
            senders[receiver].send(arrivals)
        if now - heard_at > IDLE_S:
            select.select([gateway], [], [], min(max(network.next_due_at - time.monotonic(), 0), LONGEST_SLEEP_S))
        elif packets is None or len(packets.trains) < TRAINS_AT_ONCE:
            time.sleep(max(0.0, min(now + poll_s, network.next_due_at) - time.monotonic()))
