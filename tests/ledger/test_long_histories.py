"""Seeded orders of operators' acts, archiving, wrong clocks and failures, on three real stores.

After each step all that was confirmed still stands, less only what a restore is documented to take back.
"""

import shutil
import time
from copy import deepcopy
from dataclasses import dataclass, field
from functools import partial
from random import Random

import pytest

from hopsight.api.retention import Retention
from hopsight.base.controls import Applied, Change, Controls, Place, Signed
from hopsight.base.records import AlertEvent
from hopsight.base.repairs import Verification
from hopsight.ledger import applied, keys
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import get
from hopsight.ledger.repairs import verifications
from hopsight.ledger.repairs.labels import LabelStore
from hopsight.ledger.store import backup
from hopsight.ledger.store.backup_contents import contents_of
from hopsight.status.tracker import Tracker
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario
from tests.ledger.conftest import wrong_clock
from tests.ledger.test_whole_backups import whole_feed

pytestmark = pytest.mark.cluster

YEAR_S = 365 * 86_400
WITNESSES = "api-0", "prober-0"
FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1}
ON_ANY_CLOCK = {"change_rules": 24, "alert": 8, "acknowledge": 6, "apply": 3, "verify": 3, "probe": 6, "archive": 10}
FAULTS = {"back_up": 3, "restore": 3, "restart_a_node": 6, "fail_a_store": 2, "move_the_archive": 4}


@dataclass
class Confirmed:
    """What a restore takes back to its backup."""

    feed: list[AlertEvent] = field(default_factory=list)
    batches: list[int] = field(default_factory=list)
    results: list[str] = field(default_factory=list)
    applied: Applied | None = None


def restrictions(controls: Controls) -> set[tuple]:
    return {(rule.kind, rule.name, rule.limit) for rule in controls.rules} | (
        {("pause",)} if controls.paused else set()
    )


class Life:
    def __init__(self, stores, draw: Random) -> None:
        self.stores, self.draw, self.ledger = stores, draw, stores.ledger
        self.nodes = {name: stores.connect(node=name) for name in WITNESSES}
        self.confirmed, self.controls, self.backups = Confirmed(), Controls(), []
        self.away = stores.config.archive.path.with_name("away")
        self.archive()
        self.alert(1400)  # so that the next ones make a page due for the archive
        self.back_up()

    def change_rules(self) -> None:
        action = self.draw.choice(["pause", "resume", "exclude", "limit", "lift"])
        hosts = self.draw.sample("abcde", 2) if action in ("exclude", "limit", "lift") else []
        places, limit = tuple(Place(scope="host", name=host) for host in hosts), self.draw.choice([50, 100])
        change = Change(
            action=action, places=places, limit=limit if action == "limit" else None, by="ada", at=time.time()
        )
        self.nodes["api-0"].change_controls(change, self.ledger.revision())
        self.controls = self.controls.after(change)
        if self.draw.random() < 0.5:
            self.nodes["prober-0"].read_controls()

    def alert(self, events: int = 150) -> None:
        latest = {event.switch: event for event in self.confirmed.feed}
        for _ in range(events):
            last = latest.get(switch := f"tor-{self.draw.randrange(9)}")
            state = "firing" if not last or last.state == "resolved" else self.draw.choice(["updated", "resolved"])
            seq, at = last.seq + 1 if last else 1, time.time() - 3 * YEAR_S
            latest[switch] = event = AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=at)
            assert self.ledger.append_alert(event)
            self.confirmed.feed.append(event)

    def acknowledge(self) -> None:
        for switch in sorted((history := self.stores.history()).alert_state().open):
            if (event := history.acknowledge(switch, "ada", "INC-1")) not in self.confirmed.feed:
                self.confirmed.feed.append(event)

    def apply(self) -> None:
        shape = FABRIC | {"hosts_per_tor": self.draw.randint(2, 20)}
        fabric = build_fabric(topology_of(Scenario.model_validate({"duration": 1, "fabric": shape})))
        since, signed = self.ledger.revision_at(self.ledger.revision()), Signed(by="ada", at=time.time())
        self.confirmed.applied = applied.apply(self.ledger.etcd, fabric, signed, [], since)
        assert self.confirmed.applied

    def verify(self) -> None:
        etcd, name = self.ledger.etcd, f"{int(time.time() * 1000):011x}"
        asked = Verification(id=name, part="x", seconds=1, under=0.001, legs=(), by="ada", at=time.time())
        assert verifications.begin(etcd, asked, verifications.under_way(etcd)[1])
        verifications.conclude(etcd, name, b"result")
        self.confirmed.results.append(name)

    def probe(self) -> None:
        self.confirmed.batches += self.stores.seal_batches(3, self.ledger.read_controls().stamp)

    def archive(self) -> None:
        """Does all that an api node does by itself to move records and to drop them."""
        config, history = self.stores.config, self.stores.history()
        history.alert_reader.summarize(history.alert_state())
        try:
            Archiver(config, self.ledger).archive_next()
            Archiver(config, self.ledger)._work()
        except ArchiveUnavailable:
            assert self.away.exists()
        tracker = Tracker(config, None, self.ledger, history)
        Retention(config, self.ledger.etcd, tracker, LabelStore(self.ledger.etcd)).sweep()

    def back_up(self) -> None:
        file = self.stores.config_file.with_name(f"backup-{len(self.backups)}")
        self.stores.eventually(lambda: backup.back_up(self.stores.config, file) or True)
        self.backups.append((file, deepcopy(self.confirmed), restrictions(self.controls)))

    def restore(self) -> None:
        file, confirmed, rules = self.draw.choice(self.backups[-2:])
        self.stores.supervisor.kill()
        backup.restore(self.stores.config, self.draw.choice(self.stores.names), file)
        said, self.confirmed = contents_of(file), deepcopy(confirmed)
        assert (restrictions(said.controls), said.applied, said.missing_events) == (rules, confirmed.applied, 0)
        self.start_stores()
        for name in self.draw.sample(WITNESSES, 2):
            self.nodes[name].read_controls()

    def restart_a_node(self) -> None:
        name, other = self.draw.sample(WITNESSES, 2)
        if self.draw.random() < 0.5:  # on a new disk
            self.nodes[other].read_controls()
            shutil.rmtree(self.stores.config.state_dir / name, ignore_errors=True)
        self.nodes[name] = self.stores.connect(node=name)

    def fail_a_store(self) -> None:
        self.stores.supervisor.kill(name := self.draw.choice(self.stores.names))
        if self.draw.random() < 0.5:
            self.stores.replace_disk(name, None)
        self.start_stores()

    def start_stores(self) -> None:
        self.stores.supervisor.start(*self.stores.names)
        self.stores.await_serving()
        for ledger in (self.ledger, *self.nodes.values()):
            self.stores.eventually(ledger.revision)

    def move_the_archive(self) -> None:
        folder = self.stores.config.archive.path
        self.away.rename(folder) if self.away.exists() else folder.rename(self.away)

    def check(self) -> None:
        confirmed, history = self.confirmed, self.stores.history()
        assert restrictions(self.ledger.read_controls()) == restrictions(self.controls)
        assert whole_feed(history) == confirmed.feed
        assert self.ledger.read_applied() == confirmed.applied
        assert all(found[2] for found in map(partial(verifications.read, self.ledger.etcd), confirmed.results))
        assert self.away.exists() or self.stores.feed(0, history)[0] == confirmed.batches
        history.close()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_all_that_was_confirmed_stands(stores, seed):
    life, moved = Life(stores, draw := Random(seed)), 0
    steps = [name for name, times in (ON_ANY_CLOCK | FAULTS).items() for _ in range(times)]
    for step in draw.sample(steps, len(steps)):
        skew_s = draw.choice([0, 0, -YEAR_S, YEAR_S]) * (step in ON_ANY_CLOCK)
        print(step, skew_s)
        with wrong_clock(skew_s):
            getattr(life, step)()
        life.check()
        moved = max(moved, keys.number_held(*stores.ledger.etcd.read(get(keys.ALERTS_MOVED))))
    assert moved, "no alert was ever archived"
