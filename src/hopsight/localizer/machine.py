"""All the localizers of one machine under one command, so that a service manager need not know how many there are."""

import ctypes
import os
import signal
import subprocess
import sys
import time

import structlog

from hopsight.base.config import Config, Service, split_address
from hopsight.base.inputs import BadInput, read_model
from hopsight.cluster.holders import localizers_each
from hopsight.topology.schema import TopologyFile

POLL_S = 0.5
PORT_STEP = 100  # chosen: between a machine's unlisted localizers, so that they miss the ports that people list
LAST_PORT = 65535
PR_SET_PDEATHSIG, BAD_INPUT = 1, 2

log = structlog.get_logger()


def processes(config: Config, analyzer: str) -> int:
    """How many localizers to run: as configured, or else what the fabric needs, on at most half of the cores."""
    own, cell_size = config.analyzers[analyzer], config.probing.cell_size
    if own.more_localizers is not None or not cell_size or not _has_room_above(own.localizer):
        return len(own.localizers)
    switches = len(read_model(config.topology, TopologyFile).switches)
    most = min(len(os.sched_getaffinity(0)) // 2, 1 + (LAST_PORT - _port(own.localizer.reach)) // PORT_STEP)
    return max(1, min(localizers_each(switches, cell_size, len(config.analyzers)), most))


def _has_room_above(service: Service) -> bool:
    """Whether further localizers can use the ports above this one. Behind a mapping of ports, the others would not be
    mapped."""
    return _port(service.reach) == _port(service.listen)


def _port(address: int | str) -> int:
    return split_address(str(address))[1]


def take_unlisted_port(config: Config, localizer: str) -> bool:
    """Adds a localizer that the file does not list to this process's `config`. False if the file does list it.
    The other nodes learn of it from the ledger, as of a new machine."""
    if localizer in config.localizers:
        return False
    analyzer, _, number = localizer.partition("/")
    own = config.analyzers[analyzer]
    host, port = split_address(own.localizer.reach)
    if own.more_localizers is not None or port + PORT_STEP * int(number) > LAST_PORT:
        raise BadInput(f"{config.path}: analyzers.{analyzer}.more_localizers: has no port for process {number}")
    listen_host = split_address(str(own.localizer.listen))[0]
    ports = (port + PORT_STEP * process for process in range(1, int(number) + 1))
    own.more_localizers = [Service(listen=f"{listen_host}:{each}", advertise=f"{host}:{each}") for each in ports]
    return True


def run(config: Config, analyzer: str, count: int) -> None:
    """Runs the localizers until SIGTERM. A process that dies is started again alone. One that refuses its settings ends
    them all, unless the file does not list it: then its port is taken, and the others do its work."""
    children = {number: _start(config, analyzer, number) for number in range(count)}
    try:
        while True:
            time.sleep(POLL_S)
            for number, child in list(children.items()):
                if (status := child.poll()) == BAD_INPUT:
                    if number < len(config.analyzers[analyzer].localizers):
                        sys.exit(status)
                    log.error("going on without one localizer; give it a port in more_localizers", process=number)
                    del children[number]
                elif status is not None:
                    log.error("a localizer has ended, and is started again", process=number, status=status)
                    children[number] = _start(config, analyzer, number)
    finally:
        for child in children.values():
            child.terminate()
        for child in children.values():
            child.wait()


def _start(config: Config, analyzer: str, number: int) -> "subprocess.Popen[bytes]":
    """Starts a further localizer. The child is killed if this process is, or it would keep its port from the next."""
    command = ["localizer", analyzer, "--config", str(config.path), "--process", str(number)]
    prctl = ctypes.CDLL(None).prctl
    return subprocess.Popen(
        [sys.executable, "-m", "hopsight", *command], preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    )
