"""The cores that a fleet's heartbeats and half-second reports take by themselves, with no probe sent.

    python benchmarks/heartbeats.py MACHINES [--dead 5]

Each machine has a prober, an analyzer and two localizers, as in the `million` drill. See journal/rounds.md.
"""

import argparse
import multiprocessing
import tempfile
import time
from contextlib import closing
from typing import Any

import numpy as np

from hopsight.base.config import Config
from hopsight.cluster.holders import Holding
from hopsight.cluster.messages import ANALYZER, HEALTH_S, LOCALIZER, PROBER
from hopsight.cluster.transport import Transport, configured_transports
from hopsight_lab.cluster.ports import Ports

MEETING_S, MEASURED_S = 10.0, 10.0
TICK_S = {PROBER: 0.01, ANALYZER: 0.03, LOCALIZER: 0.08}
REPORTS_TO = {PROBER: [LOCALIZER], ANALYZER: [LOCALIZER], LOCALIZER: [PROBER, ANALYZER, LOCALIZER]}


def configure(machines: int, secret_file: str, ports: Ports) -> Config:
    def analyzer() -> dict:
        own = {"mailbox": ports.take(), "localizer": ports.take(), "more_localizers": [ports.take()]}
        return own | {"capture": 1, "health": 1}

    probers = {f"p{number}": {"mailbox": ports.take(), "replies": 1, "gateway": 1} for number in range(machines)}
    nodes = {"probers": probers, "analyzers": {f"a{number}": analyzer() for number in range(machines)}}
    others = {"topology": "unused", "secret_file": secret_file, "etcd": [1], "apis": {"api": {"http": 1}}}
    return Config.model_validate(nodes | others)


def run_node(config: Config, label: str, measured_from: float, results: Any) -> None:
    """Puts its CPU seconds in `results`, and the fewest nodes that were live to it."""
    role, _, name = label.partition("/")
    transport, reported_at, before_s, fewest = Transport(config, role, name), 0.0, 0.0, np.inf
    while (now := time.monotonic()) < measured_from + MEASURED_S:
        transport.collect()
        if now >= reported_at + HEALTH_S:
            reported_at = now
            for listeners in REPORTS_TO[role]:
                for other in transport.live(listeners):
                    transport.send(listeners, other, Holding([0], [0], []))
        if now > measured_from:
            before_s, fewest = before_s or time.process_time(), min(fewest, sum(map(len, map(transport.live, TICK_S))))
        time.sleep(TICK_S[role])
    results.put((time.process_time() - before_s, fewest))
    time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("machines", type=int)
    parser.add_argument("--dead", type=int, default=0, help="nodes that are configured and never started")
    given, fork = parser.parse_args(), multiprocessing.get_context("fork")
    with tempfile.NamedTemporaryFile(buffering=0) as secret, closing(Ports()) as ports:
        secret.write(b"the benchmark's own secret")
        config, results = configure(given.machines, secret.name, ports), fork.Queue()
        labels, measured_from = [*configured_transports(config)][given.dead :], time.monotonic() + MEETING_S
        for label in labels:
            fork.Process(target=run_node, args=(config, label, measured_from, results), daemon=True).start()
        spent_s, fewest = np.transpose([results.get() for _ in labels])
    print(f"{len(labels)} nodes: {spent_s.sum() / MEASURED_S:.2f} cores; at least {fewest.min():.0f} were live to each")


if __name__ == "__main__":
    main()
