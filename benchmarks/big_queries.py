"""What `hopsight query` costs over a made-up archive of five minutes at Larkfield.

    python benchmarks/big_queries.py FOLDER [SEED]

The archive is written if the folder lacks it. Its baseline is the real planner's; one probe in 300 is not answered, and
one batch in 1,000 is wholly undecided. Each query's rows are given as a digest, by which two versions can be compared.
"""

import json
import os
import subprocess
import sys
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

import numpy as np

from hopsight.base.config import Promise, load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger import topologies
from hopsight.ledger.archive.files import Archive, Segment
from hopsight.plan.rounds import RACKS, RUN, SWITCHES, Avoided, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.baseline import BaselinePlanner
from hopsight.topology.load import fabric_of
from hopsight.wire.tokens import ROUNDS_PER_BATCH
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import load_scenario

FILES, FILE_S, FOLLOW_UPS_PER_S, UNANSWERED, UNDECIDED = 10, 30, 3, 1 / 300, 0.001
QUERIES = (
    "SELECT tor, outcome, count(*) FROM unanswered GROUP BY ALL ORDER BY ALL",
    "SELECT host, count(*) FROM unanswered WHERE outcome = 'network_timeout' AND marked GROUP BY ALL ORDER BY ALL",
    "SELECT probe_id, prober, host, marked FROM unanswered WHERE tor = 'tor-7-7' ORDER BY ALL",
    "SELECT sum(probes), sum(probes - answered) FROM batches",
)


def write_archive(folder: Path, seed: int) -> None:
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield-production.yaml")
    fabric, draws, probers = fabric_of(topology_of(scenario)), np.random.default_rng(seed), scenario.cluster.probers
    nodes = {"probers": {"prober-0": {"mailbox": 2, "replies": 3, "gateway": 4}}, "apis": {"api-0": {"http": 5}}}
    nodes["analyzers"] = {"analyzer-0": {"mailbox": 6, "localizer": 7, "capture": 8, "health": 9}}
    settings = {"topology": "topology.json", "secret_file": "secret", "etcd": [1], **nodes}  # none of them runs
    (folder / "hopsight.json").write_text(json.dumps(settings))
    archive = Archive(load_config(folder / "hopsight.json").archive)
    archive.write_file(
        identity := archive.new_identity(0), f"topologies/{fabric.fingerprint}", topologies.encode(fabric)
    )
    planner = BaselinePlanner(Site.of(fabric, Promise(), scenario.system_probing, b"big queries"), Random(seed))

    def follow_up(prober: int) -> Plan:
        racks = draws.integers(len(fabric.rack_start) - 1, size=10)
        tors = draws.integers(fabric.first_tor, len(fabric), 10)
        rows = [segment(RACKS, rack, 8, run=RUN, key=int(draws.integers(1 << 40))) for rack in racks]
        rows += [segment(SWITCHES, tor, 8, run=RUN, visits=1, key=int(draws.integers(1 << 40))) for tor in tors]
        return replace(Plan.of(prober, rows), topology=fabric.fingerprint)

    def seal(number: int, plan: Plan) -> Seal:
        is_undecided = draws.random() < UNDECIDED
        lost = np.unique(draws.integers(plan.count, size=int(plan.count * UNANSWERED) * (not is_undecided)))
        outcomes = draws.choice([Outcome.host_timeout, Outcome.network_timeout], len(lost), p=[0.9, 0.1])
        usual = Outcome.insufficient_evidence if is_undecided else Outcome.answered
        intent = Intent(batch_id(1 + number // 1000, number % 1000), plan.count, plan.encode())
        return Seal(intent, usual, lost.astype(np.uint32), outcomes.astype(np.uint8))

    position = 1
    for _ in range(FILES):
        plans = []
        for prober in [*range(probers)] * FILE_S:
            steady = (planner.segments(prober, probers, Avoided(), 1.0) for _ in range(2))
            plans += [Plan(prober, rows, topology=fabric.fingerprint) for rows in steady]
            plans += [Plan.joined([follow_up(prober)] * ROUNDS_PER_BATCH) for _ in range(FOLLOW_UPS_PER_S)]
        seals = [seal(position + number, plan) for number, plan in enumerate(plans)]
        archive.write(identity, Segment.of(position, [each.intent.batch for each in seals]), seals)
        position += len(seals)


def measure(folder: Path, sql: str) -> None:
    command = [sys.executable, "-m", "hopsight", "query", sql, "--json", "--config", str(folder / "hopsight.json")]
    began_at, query = time.monotonic(), subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    rows = query.stdout.read() if query.stdout else b""
    _, status, used = os.wait4(query.pid, 0)
    cpu_s, took_s = used.ru_utime + used.ru_stime, time.monotonic() - began_at
    digest = f"exit {os.waitstatus_to_exitcode(status)}, {len(rows.splitlines()):,} rows, {zlib.crc32(rows):08x}"
    print(f"{sql}\n{cpu_s:6.1f} CPU-s {took_s:6.1f} s {used.ru_maxrss >> 10:6} MB  {digest}", flush=True)


if __name__ == "__main__":
    (place := Path(sys.argv[1])).mkdir(exist_ok=True)
    if not (place / "hopsight.json").exists():
        with ProcessPoolExecutor(1) as pool:  # or each query's peak would begin at this process's memory
            pool.submit(write_archive, place, int(sys.argv[2]) if sys.argv[2:] else 0).result()
    for query_text in QUERIES:
        measure(place, query_text)
