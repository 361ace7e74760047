"""Runs every compiled loop once, on a fabric of two switches, so that no node compiles while it is on duty.

Numba compiles a loop again for each new type of argument, so these are called as on duty. tests/cli/test_warm_up.py
finds any that has been missed.
"""

import os
from collections import Counter
from functools import partial
from random import Random

import numpy as np

from hopsight.analyzer.bonds import Bonds
from hopsight.analyzer.by_cell import EvidenceByCell
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import Join, seen_now
from hopsight.analyzer.mirrors import Mirrors
from hopsight.analyzer.verdict import Round, doubt_at_pairs, doubt_in_gaps, judge
from hopsight.base.config import Probing, Promise
from hopsight.cluster import messages
from hopsight.cluster.messages import COPY, CROSSING, LOSS, LOST, SCATTERED
from hopsight.cluster.shadows import LONE, SENT, SHADOW, Shadowed
from hopsight.cluster.translation import segments_in
from hopsight.ledger.differences import columns_of, fabric_from
from hopsight.localizer.cells.true_paths import TruePaths
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import FAULT, new_fault
from hopsight.localizer.evidence.losses import ROW
from hopsight.localizer.evidence.merging import Merger
from hopsight.localizer.inference import (
    controls,
    echoes,
    listing,
    neighbours,
    policed,
    several_links,
    uncopied,
    vouched,
)
from hopsight.localizer.inference.experiment import rate
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.fit import probed_by, size_of
from hopsight.localizer.inference.shadows import sightings
from hopsight.localizer.inference.shadows.causes import CAUSE
from hopsight.localizer.search import doubt
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import ENOUGH
from hopsight.localizer.watch import Watch
from hopsight.plan.destinations import destinations
from hopsight.plan.rounds import NICS, Avoided, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.baseline import BaselinePlanner
from hopsight.prober.boosts import crossings_of
from hopsight.prober.by_cell import ReportsByCell
from hopsight.prober.caps import NicCaps
from hopsight.prober.delays import Delays
from hopsight.prober.flight import Flights
from hopsight.prober.followup import FollowUpPlanner
from hopsight.prober.losses import HOST_COLUMNS, LossDetector
from hopsight.prober.outlet import Outlet, Slice
from hopsight.prober.pauses import Pauses
from hopsight.prober.repeats import RepeatCounts
from hopsight.prober.rows import unanswered
from hopsight.prober.shadows import shadows_of
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.folding import Folding
from hopsight.topology.graph import LOWER, port_towards, side_of, width
from hopsight.topology.load import build_fabric
from hopsight.topology.renumbering import Renumbering
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.wire import shared_rings, tap, trains, uplinks
from hopsight.wire.layout import ipv6_numbers, number_table
from hopsight.wire.ring_sender import RingSender, room_of
from hopsight.wire.xdp import opening

PROBES, TOR = 4, 1
PLAN = Plan(0, Plan.of(0, [segment(NICS, 0, PROBES)]).segments, SLICE_STEPS)


def rehearsal_site() -> Site:
    switches = [
        Switch(name="top", address="192.0.2.1", mac="02:00:00:00:00:01", mirror=None, ports=["prober", "tor"]),
        Switch(name="tor", address="192.0.2.2", mac="02:00:00:00:00:02", mirror=None, ports=["top", "host"]),
    ]
    described = TopologyFile(switches=switches, hosts={"host": ["192.0.2.3"]}, probers={"prober": "192.0.2.4"})
    return Site.of(build_fabric(described), Promise(), Probing(max_rate=100), b"rehearsal")


def _site_of_two_cells() -> Site:
    names = "prober", "top", "leaf", "tor", "host"
    switches = [
        Switch(name=names[n], address=f"192.0.2.{n}", mac=f"02:00:00:00:00:0{n}", mirror=None, ports=ports)
        for n in (1, 2, 3)
        for ports in [[names[n - 1], names[n + 1]]]
    ]
    described = TopologyFile(switches=switches, hosts={"host": ["192.0.2.4"]}, probers={"prober": "192.0.2.5"})
    return Site.of(build_fabric(described), Promise(), Probing(max_rate=100, cell_size=1), b"rehearsal")


def warm_up_changes() -> None:
    """What every node needs to take in another version of the topology."""
    site = _site_of_two_cells()
    fleet = fabric_from(columns_of(site.fabric)), site.graph, site.cells
    segments_in(Renumbering.of_fleets(fleet, fleet), PLAN.segments)
    number_table(ipv6_numbers(np.zeros(16, np.uint8)))


def warm_up_prober() -> None:
    warm_up_changes()
    site = rehearsal_site()
    caps = NicCaps(site, BaselinePlanner(site, Random(0)).load)
    flights, follow_up = Flights(site, 0), FollowUpPlanner(site, caps, 0, Counter())
    sent, losses = flights.claim(0, PLAN), LossDetector(site, flights)
    assert sent is not None and PLAN.fits(site.fabric, site.graph)
    for packets, _ in (writer := Writer(site, 0)).slice([sent], 0, flights.ring.rows, 0.0):
        flights.hear(packets, 1)
    Outlet(Writer(site, 0), flights.ring.rows, lambda _: True, float).send(Slice([sent], 0, 0.0))
    bank, file = shared_rings.Bank.create(shared_rings.Shape(1, 1, 1 << 20))
    os.close(file)
    (sender := RingSender(bank, 0, -1)).room()
    Outlet(Writer(site, 0), flights.ring.rows, sender.send, float, lambda: sender.ring).send(Slice([sent], 0, 0.0))
    Outlet(Writer(site, 0, next_room=partial(room_of, sender.ring)), flights.ring.rows, sender.send, float).send(
        Slice([sent], 0, 0.0)
    )
    writer.take_back([sent], [], flights.ring.rows)
    losses.look_over(sent)
    losses.warm_up()
    shadows_of(site, PLAN, sent.states(PROBES))
    flights.warm_up()
    unanswered(sent.rows)
    Delays(site, 0, flights).time(sent, np.zeros(0, int), np.zeros(0))
    Pauses(site, flights.lags).add_up(sent)
    follow_up.note_lost(losses.on_same_route(Avoided(), Avoided(), follow_up.take_lost()))
    follow_up.note_lost(PLAN.segments)
    follow_up.segments(0.0, 1.0)
    follow_up.segments(2.0, 1.0)
    RepeatCounts(site).add(PLAN)
    counts, nics = crossings_of(site, PLAN.segments)[:0], np.zeros(0, np.int32)
    ReportsByCell(_site_of_two_cells()).baseline(messages.Baseline(1.0, 0, nics, counts, nics, nics, False, {}))
    tap.warm_up()
    uplinks.warm_up()
    shared_rings.warm_up()
    opening.warm_up()
    trains.warm_up()


def warm_up_analyzer() -> None:
    warm_up_changes()
    site = rehearsal_site()
    capture, join, egress = Capture(site, Counter()), Join(site, Counter()), site.fabric.egress
    capture.read(trains.pack([bytes(100)]))
    capture.shuffle(["analyzer"])
    traces = join.expect(0, PLAN)
    assert traces is not None and PLAN.fits(site.fabric, site.graph)
    join.add(np.zeros(1, COPY))
    heard = messages.Heard(0, np.full(PROBES, LOST, np.uint8), 0.0, False)
    Summarizer(site).evidence(PLAN, traces, seen_now(traces), heard)
    divided = _site_of_two_cells()
    deeper = Join(divided, Counter()).expect(0, PLAN)
    assert deeper is not None
    (by_cell := EvidenceByCell(divided, Summarizer(divided))).evidence(PLAN, deeper, deeper["seen"].copy(), heard)
    by_cell.warm_up(np.zeros(0, LOSS))
    mirrors, sent = Mirrors(site.fabric), Round(PLAN.segments, traces, np.ones(PROBES, bool), True, True, True, 0, 0)
    mirrors.count(PLAN, traces, sent.unanswered, True)
    judge(sent, mirrors.counts, egress, np.zeros(PROBES, np.uint8))
    doubt_in_gaps(sent, len(site.fabric), np.zeros(PROBES, np.uint8))
    doubt_at_pairs(sent, mirrors.counts, site.fabric.partner, np.zeros(PROBES, np.uint8))
    Bonds(site).place(PLAN, traces, heard, True)
    trains.warm_up()
    tap.warm_up()
    shared_rings.warm_up()
    opening.warm_up()


def warm_up_localizer() -> None:
    warm_up_changes()
    watch, losses, none = Watch(rehearsal_site(), 0.0), np.zeros(PROBES, LOSS), np.zeros(0, CROSSING)
    fields = ["probes", "runs", "events", "flags", "arrived", "together", "outward_hops", "hops", "last", "limit"]
    losses[fields], losses["path"][:, :4] = (1, 1, 1, SCATTERED, 24, 1, 2, 4, 2, 3), (0, TOR, TOR, 0)
    watch.trials.count_afresh(Trial(TOR, Stage.suspect, Aim(0, 0), 0.0), 0.0)
    watch.read("analyzer", messages.Evidence(losses, none, np.zeros(0, np.int32), none, 0.0, 0.0), 0.0)
    watch.evidence.can_loop[TOR] = False  # with that, a late look takes every other way through the reading
    watch.read("analyzer", messages.Evidence(losses, none, np.zeros(0, np.int32), none, 1.0, 0.0), 0.0)
    watch.read("prober", messages.Boosted(np.zeros(0, messages.COUNT)), 0.0)
    racks, hosts, nics = np.ones((1, 1, 2), np.float32), np.ones((1, HOST_COLUMNS), np.int32), np.zeros(0, np.int32)
    watch.read("prober", messages.Baseline(1.0, 0, racks, np.zeros(0, messages.COUNT), hosts, nics, False, {}), 0.0)
    watch.evidence.hear_mirrors("analyzer", np.ones(TOR + 1, np.uint32), 0.0)
    watch.evidence.pods.warm_up()
    watch.bounds.warm_up()
    watch.screen.warm_up(np.zeros(0, ROW))
    Merger(watch.evidence.site).joined(2 * [messages.Evidence(losses, none, np.zeros(0, np.int32), none, 0.0, 0.0)])
    for port in (np.int32(0), np.int64(0)):  # these steps are also called from Python, and are not kept on disk
        width(watch.evidence.site.graph, TOR, side_of(watch.evidence.site.graph, port))
    port_towards(watch.evidence.site.graph, 0, LOWER, TOR)
    watch.screen.likeliest(TOR)
    watch.trials.drop_bystanders(TOR)
    watch.advance(1.0)
    probed_by(watch.evidence.places, fault := np.zeros(1, FAULT)[0])
    size_of.py_func(losses[0], fault["pattern"])
    warm_up_controls(watch.evidence)
    warm_up_findings(watch.evidence)
    watch.dispatcher.traced.add(losses, losses, 0.0)
    watch.surveyor.traffic.add(nics, nics, 0.0)
    watch.evidence.flows.is_black_hole(watch.evidence.known.faults[TOR], False, 1.0)
    watch.dispatcher.orders([], 1.0)
    warm_up_sightings(watch)
    divided = _site_of_two_cells()
    TruePaths(Folding.of(divided.fabric, divided.graph, divided.cells, 0), divided.promise.loss).fold(losses)
    watch.surveyor.report([], [], {}, Avoided(), 1.0)


def warm_up_localizers_end() -> None:
    """Compiles the loops that `warm_up_localizer` reaches last, so that it finds them in the cache."""
    watch = Watch(rehearsal_site(), 0.0)
    warm_up_findings(watch.evidence)
    warm_up_controls(watch.evidence)
    warm_up_sightings(watch)
    watch.surveyor.report([], [], {}, Avoided(), 1.0)


def warm_up_sightings(watch: Watch) -> None:
    """The ToR loses shadows, and those that turn above it get through."""
    rows = np.zeros(ENOUGH, SHADOW)
    rows["runs"], rows["run"], rows["fate"] = 1, 1, LONE
    rows[["nic", "hops", "runs", "fate"]][:2] = [(0, 0, 1000, SENT), (-1, 1, 1000, SENT)]
    watch.read("prober", Shadowed(rows), 1.0)
    watch.trials.sighted.review(1.0)
    sightings.warm_up()
    vouched.could_lose(watch.evidence.places, np.zeros(0, CAUSE), np.zeros(0, ROW))


def warm_up_findings(evidence: Evidence) -> None:
    Findings(evidence, new_fault(TOR, place=evidence.places.first[TOR]), 1.0)
    rate.warm_up()


def warm_up_controls(evidence: Evidence) -> None:
    fault, rows = np.zeros(1, FAULT)[0], np.zeros(1, ROW)
    controls.is_side_clear(evidence.known, evidence.mirrors.shares, fault, rows[0]["path"][0], 0.0, rows, False)
    controls.echoes_at(evidence.mirrors.shares, rows[0]["path"][0], rows)
    fabric, mirrors = evidence.site.fabric, evidence.mirrors
    echoes.may_be_echoes(fabric.egress, fabric.partner, mirrors.shares, mirrors.measured_at, 0, rows, rows)
    controls.lost_at_hosts(fault, rows, 0.0)
    doubt.unexplained(evidence.known, 0, rows, np.zeros(1), False, 0.0)
    controls.is_far_end_clear(evidence.known, fault, rows, np.zeros(1, np.int64), np.zeros(1), rows, False)
    controls.outage_odds(evidence.known, fault, rows[:0], 0.0, 0.0)
    controls.routed_lost_at(evidence.site.graph, 0, rows, 0.0)
    neighbours.rates_beside(evidence.known, 0, rows[:0], rows[:0], 0.0)
    neighbours.policed_apart(evidence.known, 0, np.zeros(evidence.site.nodes, bool), rows[:0], 0.0)
    neighbours.beside_far_end(evidence.site.graph, evidence.links.table, fault, 0, rows[:0], 0.0, 0.0)
    neighbours.could_lose(evidence.places, fault, rows[:0])
    listing.ends_of(rows[:0])
    policed.may_be_policers(evidence, rows[:0])
    several_links.warm_up(evidence.known)
    evidence.flows.lost_through(TOR, 0.0)
    evidence.known.set(TOR, None)
    uncopied.sort_out(evidence.known, fault, rows[:0])
    evidence.links.troubled, none = np.zeros(1, np.int64), np.zeros(0, CROSSING)
    evidence.add(messages.Evidence(np.zeros(0, LOSS), none, np.zeros(0, np.int32), none, 0.0, 0.0), 1.0)
    evidence.review(1.0)


def warm_up_lookups() -> None:
    """What an API node needs to say where a probe went, and what its bytes were."""
    warm_up_changes()
    PLAN.probes((site := rehearsal_site()).routing, np.arange(PROBES))
    destinations(PLAN, site.fabric, site.routing, np.arange(PROBES))
    Writer(site, 0).packet_as_sent(PLAN, 0)


def compile_kernels() -> None:
    warm_up_lookups()
    warm_up_prober()
    warm_up_analyzer()
    warm_up_localizer()
