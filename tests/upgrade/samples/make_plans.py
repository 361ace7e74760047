"""Keeps, for each sample topology of a release, a plan and where that release said each of its probes goes.

    PYTHONPATH=CHECKOUT/src python make_plans.py CHECKOUT NAME-plans.json.xz

It is written for commits 5743450, 37749f4b and ebbdb235. A sample is never made again: it stands for users' disks.
"""

import json
import lzma
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np

from hopsight.topology.load import load_fabric

try:
    from hopsight.ledger.topologies import encode
    from hopsight.plan import rounds
except ImportError:  # 5743450, which stored no topology
    from hopsight import plan as rounds

    encode = None


def sample(file: Path) -> dict:
    fabric = load_fabric(file)
    nics, nodes = len(fabric.nic_host), fabric.names + fabric.prober_names
    segments = [rounds.segment(rounds.NICS, 0, 2 * nics, span=nics)]
    segments += [rounds.segment(rounds.RACKS, tor - fabric.first_tor, 5) for tor in np.unique(fabric.nic_switch)]
    segments += [rounds.segment(rounds.SWITCHES, switch, 4, visits=1) for switch in range(len(fabric))]
    plan = replace(rounds.Plan.of(0, segments), topology=fabric.fingerprint)
    probes = plan.probes(rounds.routing_of(fabric), np.arange(plan.count))
    return {
        "file": file.read_text(),
        "stored": encode(fabric).hex() if encode else "",
        "plan": plan.encode().hex(),
        "hosts": [fabric.nic_host[nic] if nic >= 0 else None for nic in probes["nic"]],
        "routes": [[nodes[hop] for hop in probe["route"][: probe["hops"]]] for probe in probes],
    }


if __name__ == "__main__":
    samples = {file.stem: sample(file) for file in sorted(Path(sys.argv[1], "drills", "topologies").glob("*.yaml"))}
    Path(sys.argv[2]).write_bytes(lzma.compress(json.dumps(samples).encode()))
