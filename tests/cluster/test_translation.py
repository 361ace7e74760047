"""A message that is put into another version's numbers must name the same switches, ports and hosts."""

import gc
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Applied
from hopsight.cluster.messages import CROSSING, LOSS, SORTS, TALLIES, Evidence, Orders
from hopsight.cluster.versions import Version, Versions
from hopsight.ledger.applied import STEPS_KEPT, _descent
from hopsight.localizer.cells.cell import site_of
from hopsight.plan.rounds import NICS, RACKS, SEGMENT, SWITCHES, Avoided, segment
from hopsight.plan.site import Site
from hopsight.prober.prober import Prober
from hopsight.topology.graph import NONE, WAYS
from hopsight.topology.load import build_fabric
from hopsight.topology.renumbering import carry
from hopsight.topology.steps import is_small_step
from hopsight_lab.network.churn import Edit, edited
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape

SHAPE = Shape(pods=3, tors_per_pod=3, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=3)
WHOLE, POD_0 = topology_of(Scenario(duration=1, fabric=SHAPE)), 3
EDITS = (
    Edit("tor-0-0"),
    Edit("host-0-1-0"),
    Edit(unlinked=("leaf-0-1", "spine-1-0")),
    Edit(unlinked=("host-0-1-1", "tor-0-1"), linked=("host-0-1-1", "tor-0-2")),
)


def site_with(*edits: Edit) -> Site:
    return Site.of(build_fabric(edited(WHOLE, edits)), Promise(), Probing(cell_size=1), b"key")


VERSIONS = Versions(site_with())
OLD, NEW = VERSIONS.current, VERSIONS.build(site_with(*EDITS))
BOTH_WAYS = pytest.mark.parametrize(("source", "target"), [(OLD, NEW), (NEW, OLD)], ids=["on", "back"])


def ports_of(site: Site) -> list[tuple[str, str]]:
    return [(site.name_of(owner), site.name_of(peer)) for owner, peer in zip(*site.graph[2:4], strict=True)]


def counts(keys: np.ndarray) -> np.ndarray:
    """Each row's count is its place."""
    return np.array([(key, at, 0) for at, key in enumerate(keys)], CROSSING)


@BOTH_WAYS
def test_a_cells_counts_stay_with_their_ports_and_switches(source: Version, target: Version):
    before, after = (site_of(version.site, POD_0) for version in (source, target))
    ports, switches = np.arange(len(before.graph.peer)), np.arange(len(before.fabric))
    said = Evidence(np.zeros(0, LOSS), counts(ports * WAYS * SORTS + 5), ports, counts(switches * TALLIES + 3), 0, 0)
    heard, old, new = VERSIONS.translate(said, source, target, POD_0), ports_of(before), ports_of(after)
    found = {old[int(at)]: (new[key // (WAYS * SORTS)], key % (WAYS * SORTS)) for key, at, _ in heard.crossings}
    assert found == {port: (port, 5) for port in old if port in new}
    assert [new[port] for port in heard.looped] == [*found]
    tallied = {before.name_of(int(at)): after.name_of(key // TALLIES) for key, at, _ in heard.tallies}
    assert tallied == {name: name for name in before.fabric.names if name != "tor-0-0"}
    assert (said.crossings["key"] == ports * WAYS * SORTS + 5).all(), "another decider reads the same message"


@pytest.mark.parametrize(
    ("path", "host", "is_heard"),
    [
        ("border-0 spine-1-1 leaf-0-1 tor-0-2", "host-0-2-2", True),
        ("border-0 ? leaf-0-1 tor-0-1", "host-0-1-2", True),
        ("border-0 spine-1-0 leaf-0-1 tor-0-2", "host-0-2-2", False),
        ("border-0 spine-1-1 leaf-0-1 tor-0-0", None, False),
        ("border-0 spine-1-1 leaf-0-1 tor-0-1", "host-0-1-0", False),
        ("border-0 spine-1-1 leaf-0-1 tor-0-1", "host-0-1-1", False),
    ],
    ids=["all known", "a hop unseen", "a link", "a switch", "a host", "a host that moved"],
)
def test_a_loss_is_heard_only_if_all_that_it_met_is_known(path: str, host: str | None, is_heard: bool):
    def loss_in(site: Site) -> tuple[list[int], int]:
        hops = [site.fabric.number.get(name, NONE) for name in path.split()]
        return hops, site.fabric.nic_host.index(host) if host else NONE

    losses, none = np.zeros(1, LOSS), np.zeros(0, CROSSING)
    losses["hops"], (losses["path"][0, :4], losses["nic"]) = 4, loss_in(OLD.site)
    heard = VERSIONS.translate(Evidence(losses, none, np.zeros(0, int), none, 0, 0), OLD, NEW, POD_0).losses
    assert [(loss["path"][:4].tolist(), loss["nic"]) for loss in heard] == ([loss_in(NEW.site)] if is_heard else [])


def test_orders_for_what_has_gone_are_left_out():
    def orders_in(site: Site, tors: list[str], hosts: list[str], links: list[tuple[str, str]]) -> tuple:
        fabric, ports = site.fabric, [ports_of(site).index(link) for link in links]
        racks = [fabric.number[tor] - fabric.first_tor for tor in tors]
        rows = [segment(RACKS, rack, 9) for rack in racks] + [segment(NICS, fabric.nic_host.index(h), 9) for h in hosts]
        rows += [segment(SWITCHES, site.graph.owner[port], 9, via=port) for port in ports]
        avoided = Avoided(tuple(ports), tuple(fabric.number[tor] for tor in tors))
        return rows, avoided, tuple((rack, 50.0) for rack in racks)

    links = [("leaf-0-1", "spine-1-0"), ("leaf-2-1", "spine-1-0")]
    rows, *rules = orders_in(OLD.site, ["tor-0-0", "tor-2-1"], ["host-0-1-0", "host-1-1-1"], links)
    heard = VERSIONS.translate(Orders(np.array(rows, SEGMENT), *rules), OLD, NEW)
    assert (heard.streams.tolist(), *heard[1:3]) == orders_in(NEW.site, ["tor-2-1"], ["host-1-1-1"], links[1:])


def test_a_version_that_a_prober_has_left_is_freed_with_no_collection(request):
    request.addfinalizer(gc.enable)
    gc.disable()
    idle, versions = SimpleNamespace(now=float, send=print, name="prober-0"), Versions(site_with())
    prober = Prober(versions.current.site, 0, idle, idle, idle, versions=versions)
    fabric, ports = weakref.ref(versions.current.site.fabric), weakref.ref(versions.current.site.graph.peer)
    versions.agreed = versions.build(site_with(*EDITS))
    prober._change_if_due(0.0)
    prober._look_over(0.0)
    versions.drop(versions.base)
    assert fabric() is None and ports() is None


def test_entries_are_carried_to_their_places():
    table = np.array([NONE, 0, 1, NONE, NONE, 5, 3, 4])
    assert carry(table, np.arange(10, 18), np.zeros(7, int)).tolist() == [11, 12, 0, 16, 17, 15, 0]


@pytest.mark.parametrize(
    ("gone", "is_small"),
    [("leaf-1-0", True), ("spine-0-0", True), ("border-0", False)],
    ids=["a cell's first switch", "a spine", "a prober's own switch"],
)
def test_which_changes_need_no_restart(gone: str, is_small: bool):
    assert is_small_step(OLD.site.fabric, site_with(Edit(gone)).fabric, 1) == is_small


def test_a_change_of_the_number_of_cells_needs_no_restart():
    assert is_small_step(OLD.site.fabric, site_with(*map(Edit, ["tor-2-0", "tor-2-1", "tor-2-2"])).fabric, 1)


def test_the_topology_that_is_run_keeps_its_base_however_many_follow_it():
    last, run = None, 2
    for fingerprint in range(2, 3 * STEPS_KEPT):
        base, steps = _descent(last, fingerprint - 1, [run])
        last = Applied(by="ada", at=0, number=1, fingerprint=fingerprint, base=base, steps=steps)
    assert [last.base_of(each) for each in (1, run, 3, last.fingerprint - 1, last.fingerprint)] == [1, 1, 3, 1, 1]
    assert len(last.steps) == STEPS_KEPT and _descent(last, 0, [run]) == (0, ())
