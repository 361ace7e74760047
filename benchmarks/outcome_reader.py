"""Whether one reader can follow the outcomes of a million NICs, at an api node that also serves the drill's clients.

    python benchmarks/outcome_reader.py [--seconds 60] [--share 0.6] [CHECKOUT ...]

etcd, the api node and the clients are real. This program writes the seals and the views in the place of 49 probers and
39 cells. The api node runs the code of each checkout in turn. See journal/million.md.
"""

import argparse
import itertools
import multiprocessing
import os
import random
import runpy
import signal
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from multiprocessing.queues import SimpleQueue
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from hopsight.api.client import Client
from hopsight.base.config import Probing, load_config
from hopsight.base.records import INDEX_BITS, Coverage, Intent, Notice, Outcome, Owner, Seal, batch_id
from hopsight.ledger import codec, keys
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import put
from hopsight.localizer.tuning import PUBLISH_S
from hopsight.topology.names import dotted
from hopsight.topology.steps import divided
from hopsight_lab.drill.watchers import Watchers
from hopsight_lab.record import files
from hopsight_lab.record.reading import read_rows

SPAWN = multiprocessing.get_context("spawn")
Desk = runpy.run_path(str(Path(__file__).parents[1] / "tests/api/conftest.py"))["Desk"]

SHAPE = {"pods": 1000, "tors_per_pod": 50, "leaves_per_pod": 8, "spines_per_plane": 48, "borders": 16}
SEALS_PER_S, PROBES_PER_SEAL, UNANSWERED, SAMPLE = 150, 1_450_000, 0.015, 4999
HOSTS_OFF, OPEN_ALERTS = 9000, 50


def views_of(desk) -> list[Coverage]:
    fabric, whole, size = desk.fabric, desk.healthy_view(), Probing().cell_size
    whole.nodes["localizer/analyzer-0"] = {}
    cells, views, notices = divided(fabric, size).cells, [], [list[Notice]() for _ in fabric.names]
    for tor in random.Random(0).sample(range(fabric.first_tor, len(fabric)), HOSTS_OFF):
        host = fabric.nic_host[nic := fabric.rack_start[tor - fabric.first_tor]]
        text = f"{host}: nothing leaves the switch for it, so it is off, or its link is dead"
        ports = {dotted(fabric.nic_address[nic]): host}
        notices[cells.of_switch[tor]].append(Notice(kind="hosts_off", switch=fabric.names[tor], text=text, ports=ports))
    for cell in range(len(cells)):
        by_switch = "reasons", "floors", "port_floors", "link_sightings", "port_sightings"
        own = {name: getattr(whole, name)[cells.switches(cell)] for name in by_switch}
        views.append(replace(whole, notices=notices[cell], topology=fabric.fingerprint, cell_size=size, **own))
    return views


def publish(config_file: Path, views: list[Coverage]) -> None:
    ledger = Ledger(load_config(config_file))
    while True:
        time.sleep(-time.monotonic() % PUBLISH_S)
        seen = ledger.read_first_view()[0].revision
        for cell, view in enumerate(views):
            ledger.publish_coverage(replace(view, after_revision=seen), Owner(cell, len(views), 1, "analyzer-0"))


def seal(config_file: Path, share: int, written: SimpleQueue) -> None:
    """One in `share` of the seals. Puts each one's batch and time in `written`."""
    ledger, draws, began_at = Ledger(load_config(config_file)), np.random.default_rng(), time.monotonic()
    lost = np.flatnonzero(draws.random(PROBES_PER_SEAL) < UNANSWERED).astype(np.uint32)
    epoch, plan = ledger.new_epoch(str(draws.integers(1 << 60))), draws.bytes(3000)
    for number in itertools.count():
        time.sleep(max(0, began_at + number * share / SEALS_PER_S - time.monotonic()))
        intent = Intent(batch_id(epoch, number), PROBES_PER_SEAL, plan)
        ledger.etcd.write(put(keys.numbered(keys.OPEN, intent.batch), codec.encode_intent(intent)))
        ledger.seal(Seal(intent, Outcome.answered, lost, np.full(len(lost), Outcome.insufficient_evidence, np.uint8)))
        written.put((intent.batch >> INDEX_BITS, time.time()))


def slow_down(desk, share: float) -> None:
    """As a host does that withholds the rest of a machine's time."""
    (group,) = desk.supervisor.process_groups()
    with suppress(ProcessLookupError):
        while share < 1:
            for stop_or_go, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                os.killpg(group, stop_or_go)
                time.sleep(part * 0.02)


def measure(desk, folder: Path, seconds: float) -> str:
    written: SimpleQueue = SPAWN.SimpleQueue()
    sealed_at: dict[int, float] = {}
    sealers = [SPAWN.Process(target=seal, args=(desk.config_file, 4, written), daemon=True) for _ in range(4)]
    with Watchers(partial(Client, desk.addresses[:1]), folder, SAMPLE):
        time.sleep(5)
        before_s, until = desk.supervisor.cpu_seconds()["api"], time.monotonic() + seconds
        for sealer in sealers:
            sealer.start()
        while time.monotonic() < until:
            sealed_at.update([written.get()])
        cores = (desk.supervisor.cpu_seconds()["api"] - before_s) / seconds
        for sealer in sealers:
            sealer.kill()
        time.sleep(3)
    feed = pq.read_table(folder / files.OUTCOMES)
    batches, rows = np.unique(feed["probe_id"].to_numpy() >> INDEX_BITS, return_index=True)
    read_at = dict(zip(batches.tolist(), feed["seen_at"].to_numpy()[rows], strict=True))
    waits_s = [read_at.get(batch, time.time()) - at for batch, at in sealed_at.items()]
    gaps_s = np.diff([row["seen_at"] for row in read_rows(folder / files.COVERAGE)])
    return (
        f"{len(sealed_at) / seconds:.0f} seals a second, {len(sealed_at.keys() - read_at)} unread; waits: median "
        f"{np.median(waits_s):.1f} s, worst {max(waits_s):.1f} s; {cores:.2f} cores; longest gap {gaps_s.max():.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("checkouts", nargs="*", type=Path, default=[None])
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--share", type=float, default=1, help="of the time, for which the api node runs")
    given = parser.parse_args()
    for checkout in given.checkouts:
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            desk = Desk(folder, stack, SHAPE | {"hosts_per_tor": 20})
            desk.view, desk.supervisor.checkout = None, checkout
            desk.supervisor.kill("api-0", "api-1")
            desk.supervisor.start("api-0")
            publisher = SPAWN.Process(target=publish, args=(desk.config_file, views_of(desk)), daemon=True)
            publisher.start()
            stack.callback(publisher.kill)
            for switch in random.Random(0).sample(desk.fabric.names, OPEN_ALERTS):
                desk.append(switch)
            with Client(desk.addresses[:1]) as client:
                desk.until(lambda client=client: client.status().ready, 120)
            threading.Thread(target=slow_down, args=(desk, given.share), daemon=True).start()
            print(f"{checkout or 'this tree'}: {measure(desk, folder, given.seconds)}", flush=True)


if __name__ == "__main__":
    main()
