"""What a message between nodes costs, CURVE included: the CPU of a sender and a receiver together."""

import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from hopsight.base.config import Config
from hopsight.cluster.messages import ANALYZER, COPY, LOCALIZER, Copies
from hopsight.cluster.node import keep_freed_memory
from hopsight.cluster.transport import Transport
from hopsight_lab.cluster.ports import Ports

COPIES_PER_MESSAGE = (1, 100, 1000, 10_000, 100_000)
IN_FLIGHT, RUN_S, RUNS = 8, 1.0, 3


def configure(secret_file: Path, ports: Ports) -> Config:
    settings = {
        "topology": "unused",
        "secret_file": secret_file,
        "probers": {"prober-0": {"mailbox": ports.take(), "replies": 1, "gateway": 1}},
        "analyzers": {"a": {"mailbox": ports.take(), "localizer": ports.take(), "capture": 1, "health": 1}},
        "etcd": [1],
        "apis": {"api": {"http": 1}},
    }
    return Config.model_validate(settings)


def cpu_us_per_message(config: Config, letter: Copies) -> float:
    with closing(Transport(config, ANALYZER, "a")) as sender, closing(Transport(config, LOCALIZER, "a")) as receiver:
        while not (sender.live(LOCALIZER) and receiver.live(ANALYZER)):
            sender.collect()
            receiver.collect()
            time.sleep(0.01)
        sent, received, until, cpu_before_s = 0, 0, time.monotonic() + RUN_S, time.process_time()
        while time.monotonic() < until:
            sender.collect()
            for _ in range(IN_FLIGHT):
                sender.send(LOCALIZER, "a", letter)
            sent += IN_FLIGHT
            while received < sent and receiver.inbox.poll(1000):
                received += len(receiver.collect())
        return 1e6 * (time.process_time() - cpu_before_s) / received


def main() -> None:
    keep_freed_memory()
    with tempfile.NamedTemporaryFile(buffering=0) as secret, closing(Ports()) as ports:
        secret.write(b"the benchmark's own secret")
        for copies in COPIES_PER_MESSAGE:
            letter = Copies(np.zeros(copies, COPY))
            runs = (cpu_us_per_message(configure(Path(secret.name), ports), letter) for _ in range(RUNS))
            cpu_us, size = statistics.median(runs), letter.records.nbytes
            print(f"{size:9,} bytes: {cpu_us:7.1f} us a message, {1000 * cpu_us / size:7.2f} ms a MB")


if __name__ == "__main__":
    main()
