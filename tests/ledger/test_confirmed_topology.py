"""Only an operator changes the cluster's topology. Real files, disks and etcd; the test turns the nodes' clocks."""

import random
import shutil
import time
from pathlib import Path

import pytest

from hopsight.base.controls import Applied, Signed
from hopsight.base.records import Coverage, Publication
from hopsight.cluster import running_topology
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.cluster.running_topology import RunningTopology
from hopsight.ledger import applied, codec, keys, topologies
from hopsight.ledger.etcd.calls import put
from hopsight.topology.load import build_fabric
from hopsight.topology.reload import Contents
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

SHAPE = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 2}
MACHINES = range(3)
FIRST = topology_of(Scenario.model_validate({"duration": 1, "fabric": SHAPE, "cluster": {"probers": len(MACHINES)}}))
TEXTS = [FIRST.model_dump_json().replace('"host-0-0-0"', f'"version-{n}"') for n in range(6)]
FABRICS = [build_fabric(FIRST.model_validate_json(text)) for text in TEXTS]
VERSION_OF = {fabric.fingerprint: n for n, fabric in enumerate(FABRICS)}


class CheckedAtOnce:
    """Stands in for the watch on a file, whose check is a process."""

    def __init__(self, config) -> None:
        self._file, self.dated = config.topology, 0.0
        self.fabric = FABRICS[int(self.contents.digest)]

    @property
    def contents(self) -> Contents:
        version = TEXTS.index(self._file.read_text())
        return Contents(FABRICS[version].fingerprint, str(version))


class Fleet:
    """Each machine has a prober, an analyzer, one file and one disk."""

    def __init__(self, stores, folder: Path) -> None:
        self.ledger, self._config, self._folder, self._now = stores.connect(), stores.config, folder, 0.0
        self.running: dict[int, dict[str, RunningTopology]] = {}
        self.write(0, *MACHINES)

    def home(self, machine: int) -> Path:
        return self._folder / f"machine-{machine}"

    def file(self, machine: int) -> int:
        return TEXTS.index((self.home(machine) / "topology.json").read_text())

    def write(self, version: int, *machines: int) -> None:
        for machine in machines:
            self.home(machine).mkdir(exist_ok=True)
            (self.home(machine) / "topology.json").write_text(TEXTS[version])

    def start(self, *machines: int) -> None:
        for machine in machines:
            own = {"topology": self.home(machine) / "topology.json", "state_dir": self.home(machine) / "state"}
            for role, nodes in ((PROBER, self._config.probers), (ANALYZER, self._config.analyzers)):
                own[f"{role}s"] = {f"{role}-{n}": next(iter(nodes.values())) for n in MACHINES}
            config, names = self._config.model_copy(update=own), {it: f"{it}-{machine}" for it in (PROBER, ANALYZER)}
            nodes = {f"{role}/{name}": RunningTopology(config, self.ledger, role, name) for role, name in names.items()}
            self.running[machine] = nodes

    def stop(self, *machines: int) -> None:
        for machine in machines:
            self.running.pop(machine, None)

    def apply(self, version: int) -> None:
        since, last = self.ledger.revision_at(self.ledger.revision()), self.ledger.read_applied().fingerprint
        assert applied.apply(self.ledger.etcd, FABRICS[version], Signed(by="ada", at=time.time()), [last], since, last)

    def restore(self, record: Applied) -> None:
        self.ledger.etcd.txn([], [put(keys.APPLIED, codec.encode_model(record))])

    def settled(self) -> int:
        """The version on which all running nodes agree, ten seconds later."""
        nodes = {label: node for machine in self.running.values() for label, node in machine.items()}
        for _ in range(10):
            self._now += 1
            for node in nodes.values():
                node.look(lambda: {label: other.filed for label, other in nodes.items()}, self._now)
        (wanted,) = {self.ledger.read_applied().fingerprint, *(node.next_step for node in nodes.values())}
        return VERSION_OF[wanted]


@pytest.fixture
def fleet(start_stores, tmp_path: Path, monkeypatch) -> Fleet:
    monkeypatch.setattr(running_topology, "CachedTopology", CheckedAtOnce)
    monkeypatch.setattr(applied, "MOST_SUPERSEDED", 2)
    return Fleet(start_stores(how_many=1), tmp_path)


@pytest.mark.parametrize("seed", range(4))
def test_the_topology_changes_only_when_asked_and_always_when_all_files_ask(fleet: Fleet, tmp_path, seed: int):
    draw, confirmed, had, is_from_files = random.Random(seed), 0, list[int](), True
    edits: dict[int, int] = {}  # by machine: an operator's change of its file, since the topology last changed
    fleet.start(*MACHINES)
    assert fleet.settled() == confirmed
    acts = ["apply", "one file", "every file", "fail", "start", "start", "snapshot", "old disk", "new machine", "cold"]
    for step in range(150):
        act, machine, version, due = draw.choice(acts), draw.choice(MACHINES), draw.randrange(len(TEXTS)), None
        snapshot = tmp_path / f"snapshot-{machine}"
        if act == "apply":
            fleet.apply(due := version)
        elif act in ("one file", "every file"):
            changed = [each for each in (MACHINES if act == "every file" else [machine]) if fleet.file(each) != version]
            is_late = not (last := fleet.ledger.read_applied()).from_files
            is_new = FABRICS[version].fingerprint not in last.supersedes and not is_late
            due = version if is_new and len(changed) == len(fleet.running) == len(MACHINES) else None
            fleet.write(version, *changed)
            edits |= dict.fromkeys(changed, version)
        elif act == "fail":
            fleet.stop(machine)
        elif act == "snapshot" and machine not in edits:
            shutil.copytree(fleet.home(machine), snapshot, dirs_exist_ok=True)
        elif act == "new machine" or (act == "old disk" and snapshot.exists()):
            shutil.rmtree(fleet.home(machine))
            shutil.copytree(snapshot, fleet.home(machine)) if act == "old disk" else fleet.write(version, machine)
            edits.pop(machine, None)
            fleet.start(machine)
        elif act in ("start", "cold"):
            fleet.start(*(MACHINES if act == "cold" else [machine]))
        files = {fleet.file(each) for each in MACHINES}
        asked = {*edits.values(), *(files.difference(had) if len(files) == 1 and is_from_files else ())}
        asked = {version for version in asked if all(fleet.file(each) == version for each in fleet.running)}
        allowed = {due} if due is not None else {confirmed} if act in ("fail", "snapshot") else {confirmed, *asked}
        before, confirmed = confirmed, fleet.settled()
        assert confirmed in allowed, (step, act)
        had = [each for each in dict.fromkeys([before, *had]) if each != confirmed][: applied.MOST_SUPERSEDED]
        is_from_files = act != "apply" and (is_from_files or confirmed != before)
        edits = edits if confirmed == before and act != "apply" else {}


def test_a_machine_that_missed_a_change_does_not_undo_it_nor_block_its_rollback(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled(), fleet.stop(0), fleet.write(1, 1, 2)
    assert fleet.settled() == 1
    fleet.start(0), fleet.stop(1)
    assert fleet.settled() == 1
    fleet.start(1), fleet.write(0, *MACHINES)
    assert fleet.settled() == 0


def test_the_loss_of_the_last_machine_that_lacks_a_file_does_not_apply_it(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled(), fleet.write(1, 0, 1), fleet.settled(), fleet.stop(2)
    assert fleet.settled() == 0
    fleet.write(1, 2), fleet.start(2)
    assert fleet.settled() == 1


def test_one_machines_slip_that_is_put_right_undoes_no_apply(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled(), fleet.write(5, 0)
    for version in (1, 2, 3, 4):
        fleet.apply(version), fleet.settled()
    fleet.write(0, 0)
    assert fleet.settled() == 4
    fleet.write(3, *MACHINES)
    assert fleet.settled() == 4, "a copy of an earlier apply reached the machines late"
    fleet.write(5, *MACHINES)
    assert fleet.settled() == 5


def test_files_that_change_while_all_is_down_are_applied(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled(), fleet.stop(*MACHINES), fleet.write(1, *MACHINES), fleet.start(*MACHINES)
    assert fleet.settled() == 1


@pytest.mark.parametrize("edited", [(0, 1), ()], ids=["the last machine", "every machine"])
def test_a_new_file_is_applied_once_it_has_come_with_an_empty_disk_to(fleet: Fleet, edited: tuple[int, ...]):
    fleet.start(*MACHINES), fleet.settled(), fleet.write(1, *edited)
    for machine in sorted({*MACHINES} - {*edited}):
        assert fleet.settled() == 0
        fleet.stop(machine), shutil.rmtree(fleet.home(machine))
        assert fleet.settled() == 0
        fleet.write(1, machine), fleet.start(machine)
    assert fleet.settled() == 1


def test_an_apply_that_was_held_up_does_not_undo_a_later_repeat_of_the_last(fleet: Fleet):
    fleet.start(*MACHINES), fleet.apply(1)
    since = fleet.ledger.revision_at(fleet.ledger.revision())
    fleet.apply(1)
    assert not applied.apply(fleet.ledger.etcd, FABRICS[2], Signed(by="late", at=0), [], since)
    assert fleet.settled() == 1 == fleet.ledger.read_applied().number


def test_a_file_that_was_changed_before_a_repeated_apply_does_not_undo_it(fleet: Fleet):
    fleet.start(*MACHINES), fleet.apply(1), fleet.settled()
    fleet.stop(*MACHINES), fleet.write(2, *MACHINES), fleet.start(0, 1)
    assert fleet.settled() == 1
    fleet.apply(1), fleet.start(2)
    assert fleet.settled() == 1
    fleet.write(3, *MACHINES)
    assert fleet.settled() == 3


def test_a_former_file_that_is_found_at_a_start_needs_every_machine(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled(), fleet.write(1, *MACHINES), fleet.settled()
    fleet.stop(*MACHINES), fleet.write(0, 0, 1), fleet.start(0, 1)
    assert fleet.settled() == 1
    fleet.write(0, 2), fleet.start(2)
    assert fleet.settled() == 0


def test_a_restore_takes_back_an_apply_but_the_files_ask_again(fleet: Fleet):
    fleet.start(*MACHINES), fleet.settled()
    backup = fleet.ledger.read_applied()
    fleet.apply(1), fleet.settled(), fleet.restore(backup)
    assert fleet.settled() == 0
    fleet.write(2, *MACHINES), fleet.settled(), fleet.restore(backup)
    assert fleet.settled() == 2


@pytest.mark.parametrize(("last", "watched", "stands"), [(None, 1, 1), (2, 1, 2), (2, 3, 3)])
def test_an_upgraded_node_with_a_stale_file_keeps_what_was_watched(fleet, monkeypatch, last, watched, stands):
    """0.2.0 kept no record until the first apply, and could leave its record for a changed file."""
    for fabric in FABRICS:
        topologies.store(fleet.ledger.etcd, fabric.fingerprint, topologies.encode(fabric))
    if last:
        replaced = (FABRICS[1].fingerprint,)
        fleet.restore(
            Applied(
                by="ada",
                at=1,
                number=1,
                fingerprint=FABRICS[last].fingerprint,
                supersedes=replaced,
            )
        )
    view = Coverage(FABRICS[0].level, FABRICS[0].level, topology=FABRICS[watched].fingerprint)
    monkeypatch.setattr(fleet.ledger, "read_first_view", lambda: (Publication(1, view), 0))
    fleet.start(0, 1)
    assert fleet.settled() == stands
    # What 0.2.0 watched without having applied it came from a file. If no machine has that file now, all were changed.
    fleet.start(2)
    assert fleet.settled() == (stands if stands == last else 0)
