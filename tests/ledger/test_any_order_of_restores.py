"""Seeded orders of changes, backups, restores and absent nodes. The last confirmed change of each thing stands.

etcd and the nodes' disks are real. A restore here puts the keys back, which takes milliseconds.
"""

import random
import time

import pytest

from hopsight.base.controls import Change, Controls, Place
from hopsight.base.records import LostWrites
from hopsight.ledger import stored_controls
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import delete_under, get_under, put
from hopsight.ledger.known_controls import KnownControls, RankedChange
from hopsight.ledger.rollback import note_loss

pytestmark = pytest.mark.cluster

NODES, HOSTS = ("api-0", "prober-0"), "abc"


class Site:
    def __init__(self, stores) -> None:
        self._stores, self._etcd, self._last_epoch = stores, stores.ledger.etcd, 0
        self._etcd.write(delete_under(b"hopsight/"))
        for name in NODES:
            (stores.config.state_dir / name / "probing-rules").unlink(missing_ok=True)
        self.running: dict[str, Ledger] = {}
        self.confirmed = Controls()

    def run_only(self, *names: str) -> None:
        for ledger in self.running.values():
            ledger.close()
        self.running = {name: self._stores.connect(node=name) for name in names}

    def look(self) -> Controls:
        return [ledger.read_controls() for ledger in [*self.running.values()] * 2][-1]

    def ask(self, at_node: str, action: str, hosts: str = "", limit: int | None = None, ahead_s: float = 0) -> None:
        places, ledger = tuple(Place(scope="host", name=host) for host in hosts), self.running[at_node]
        change = Change(action=action, places=places, limit=limit, by="ada", at=time.time() + ahead_s)
        self.look()
        ledger.change_controls(change, ledger.revision())
        self.confirmed = self.confirmed.after(change)

    def back_up(self) -> list:
        return sorted(*self._etcd.read(get_under(b"hopsight/")), key=lambda entry: entry.mod_revision)

    def restore(self, backup: list) -> None:
        self._etcd.write(delete_under(b"hopsight/"))
        for entry in backup:
            self._etcd.write(put(entry.key, entry.value))
        self._last_epoch = note_loss(self._etcd, LostWrites(text="restored"), self._last_epoch + 1)


def settings(controls: Controls) -> tuple[bool, set]:
    return bool(controls.paused), {(rule.name, rule.kind, rule.limit) for rule in controls.rules}


def take_a_step(site: Site, backups: list, draw: random.Random) -> None:
    step = draw.choice(["pause", "resume", "exclude", "limit", "lift", "back up", "restore", "others run"])
    if step == "back up":
        backups.append(site.back_up())
    elif step == "restore":
        site.restore(draw.choice(backups))
    elif step == "others run":
        site.run_only(*draw.sample(NODES, draw.randint(1, 2)))
    else:
        hosts = "".join(draw.sample(HOSTS, draw.randint(1, 3))) * (step not in ("pause", "resume"))
        limit = draw.choice([50, 60]) if step == "limit" else None
        site.ask(draw.choice([*site.running]), step, hosts, limit, ahead_s=draw.uniform(-1e5, 1e5))


@pytest.mark.parametrize("kept_whole", [1, stored_controls.CHANGES_SHOWN])
def test_the_last_confirmed_change_of_each_thing_stands(start_stores, monkeypatch, kept_whole):
    monkeypatch.setattr(stored_controls, "CHANGES_SHOWN", kept_whole)
    stores, wrong = start_stores(how_many=1), []
    for seed in range(30):
        site, draw = Site(stores), random.Random(seed)
        site.run_only(*NODES)
        backups = [site.back_up()]
        for _ in range(3):
            for _ in range(20):
                take_a_step(site, backups, draw)
            site.run_only(*draw.sample(NODES, 2))
            if settings(site.look()) != settings(site.confirmed):
                wrong.append(seed)
    assert not set(wrong)


def test_a_lost_lift_ends_the_backups_exclusion_and_spares_a_limit_that_was_set_since(start_stores):
    site = Site(start_stores(how_many=1))
    site.run_only("api-0")
    site.ask("api-0", "exclude", "a")
    backup = site.back_up()
    site.ask("api-0", "lift", "a")
    site.run_only("prober-0")
    site.restore(backup)
    site.ask("prober-0", "limit", "a", 50)
    site.run_only(*NODES)
    assert settings(site.look()) == (False, {("a", "limit", 50)})


def test_a_change_that_the_ledger_has_under_another_rank_is_not_made_again():
    known, held = (RankedChange(action="pause", by="ada", at=1, rank=rank) for rank in ((7, 5), (0, 5)))
    assert KnownControls(changes=(known,)).to_make_again([held], []) == []
