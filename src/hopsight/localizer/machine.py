"""All the localizers of one machine under one command, so that a service manager need not know how many there are."""

import ctypes
import signal
import subprocess
import sys
import time

import structlog

from hopsight.base.config import Config

POLL_S = 0.5
PR_SET_PDEATHSIG, BAD_INPUT = 1, 2

log = structlog.get_logger()


def run(config: Config, analyzer: str) -> None:
    """Until SIGTERM. A process that dies is started again alone; one that refuses its settings ends them all."""
    children = [_start(config, analyzer, number) for number in range(len(config.analyzers[analyzer].localizers))]
    try:
        while True:
            time.sleep(POLL_S)
            for number, child in enumerate(children):
                if (status := child.poll()) == BAD_INPUT:
                    sys.exit(status)
                if status is not None:
                    log.error("a localizer has ended, and is started again", process=number, status=status)
                    children[number] = _start(config, analyzer, number)
    finally:
        for child in children:
            child.terminate()
        for child in children:
            child.wait()


def _start(config: Config, analyzer: str, number: int) -> "subprocess.Popen[bytes]":
    """The child is killed if this process is, or it would keep its port from the next."""
    command = ["localizer", analyzer, "--config", str(config.path), "--process", str(number)]
    prctl = ctypes.CDLL(None).prctl
    return subprocess.Popen(
        [sys.executable, "-m", "hopsight", *command], preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    )
