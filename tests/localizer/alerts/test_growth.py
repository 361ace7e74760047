"""Which updates page anew. Each case is a timeline of what one switch's alert says."""

import pytest

from hopsight.base.records import AlertEvent, Loss, Part
from hopsight.ledger.alerts.state import Alert
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.alerts.growth import Pages
from hopsight.localizer.search.trial import Aim
from hopsight.topology import graph

ACK = "acknowledged"


def part(rate: float, peer: str | None = None, **fields: object) -> Part:
    said = {"kind": "loss", "peer": peer, "loss": Loss.measured(20, 20 / rate), "servers_affected": 1 if peer else 64}
    return Part.model_validate(said | fields)


CABLE, OTHER, WHOLE, DOWN = part(0.005, "gpu1"), part(0.002, "gpu2"), part(0.002), part(1, kind="down")


def alert_of(
    timeline: dict[float, Part | list[Part] | str],
    is_belied: bool = False,
    was_random: bool = False,
    was_lost: bool = False,
) -> Alert:
    pages, events = Pages(), list[AlertEvent]()
    pages.note_closed("tor")
    for now, says in timeline.items():
        if says == ACK:
            events.append(events[-1].acknowledged(len(events) + 1, now, "ada"))
        else:
            first, parts = (says[0], says) if isinstance(says, list) else (says, [])
            heading = {"switch": "tor", "seq": len(events) + 1, "state": "updated" if events else "firing", "at": now}
            event = AlertEvent(**heading, **first.part_fields(), parts=parts)
            events.append(pages.numbered(event, events[-1] if events else None, now, is_belied, was_random, was_lost))
        pages.note(events[-1], now)
    return Alert(tuple(events))


@pytest.mark.parametrize(
    ("timeline", "grew"),
    [
        ({0: CABLE, 1: ACK, 2: DOWN}, "scope"),
        ({0: CABLE, 1: ACK, 2: [CABLE, OTHER]}, "scope"),
        ({0: CABLE, 1: ACK, 20: OTHER}, "scope"),
        ({0: WHOLE, 1: ACK, 20: [WHOLE, CABLE]}, "scope"),
        ({0: part(0.01, chip=1), 1: ACK, 20: WHOLE}, "scope"),
        ({0: WHOLE, 1: ACK, 2: CABLE, 3600: WHOLE}, "scope"),
        ({0: CABLE, 1: DOWN, 2: ACK, 20: CABLE, 3600: DOWN}, "scope"),
        ({0: CABLE, 1: DOWN, 20: CABLE, 21: ACK, 22: DOWN}, "scope"),
        ({0: part(0.0005, severity="warning"), 1: ACK, 2: WHOLE}, "severity"),
        ({0: part(0.3), 1: ACK, 2: DOWN}, "kind"),
        ({0: WHOLE, 1: ACK, 2: part(0.002, kind="corruption")}, "kind"),
        ({0: WHOLE, 1: ACK, 60: part(0.004, kind="blackhole")}, "kind"),
        ({0: WHOLE, 1: ACK, 100: part(0.006), 200: part(0.015), 300: part(0.04)}, "loss"),
        ({0: part(0.3), 1: ACK, 100: WHOLE, 200: part(0.3)}, "loss"),
        ({0: WHOLE, 1: ACK, 60: part(1, "leaf")}, "loss"),
    ],
)
def test_growth_pages_and_needs_a_new_acknowledgement(timeline, grew):
    alert = alert_of(timeline)
    assert (alert.last.grew, alert.last.page, alert.state) == (grew, alert.events[-2].page + 1, "firing")


@pytest.mark.parametrize(
    "timeline",
    [
        {0: WHOLE, 1: ACK, 2: part(0.01, chip=1), 3: part(0.06, "leaf")},
        {0: WHOLE, 1: ACK, 50: part(0.006), 100: part(0.001), 150: part(0.007), 200: part(0.0015)},
        {0: WHOLE, 1: ACK, 3: part(0.003, kind="blackhole")},
        {0: part(0.9), 1: ACK, 2: DOWN, 60: part(0.2)},
        {0: [CABLE, OTHER], 1: ACK, 60: OTHER, 70: [CABLE, OTHER]},
        {0: DOWN, 1: ACK, 20: CABLE, 40: DOWN, 60: CABLE, 80: DOWN},
    ],
)
def test_narrowing_wobbling_and_flapping_page_once(timeline):
    alert = alert_of(timeline)
    assert (alert.last.page, alert.state) == (1, "acknowledged")


def with_interval_up_to(high: float, said: Part) -> Part:
    return said.model_copy(update={"loss": said.loss.model_copy(update={"high": high})})


CAUSES = [{"kind": "link", "switches": ["tor", "leaf"], "text": ""}, {"kind": "fault", "switches": ["tor"], "text": ""}]
FAULT_OR_QUEUE = [{"kind": kind, "switches": ["tor"], "text": ""} for kind in ("fault", "full_queue")]
LINK_OR_SWITCH = part(0.002, "leaf", either={"causes": CAUSES})


@pytest.mark.parametrize(
    ("first", "then", "seconds", "grew"),
    [
        (with_interval_up_to(0.04, part(0.003)), part(0.044), 2, None),
        (with_interval_up_to(0.04, part(0.003)), part(0.2), 2, "loss"),
        (part(0.003), part(0.044), 2, "loss"),
        (LINK_OR_SWITCH, part(0.01, "leaf", either={"causes": CAUSES}), 5, "loss"),
        (part(0.49), DOWN, 2, None),
        (WHOLE, part(0.002, kind="blackhole"), 15, None),
        (part(1), part(1, kind="blackhole"), 15, None),
        (LINK_OR_SWITCH, WHOLE, 15, None),
        (part(0.002, "leaf", either={"causes": CAUSES[::-1]}), WHOLE, 15, None),
        (LINK_OR_SWITCH, part(0.05), 15, "loss"),
        (LINK_OR_SWITCH, DOWN, 15, "kind"),
        (part(0.002, "leaf"), WHOLE, 15, "scope"),
        (part(0.002, "host", either={"causes": FAULT_OR_QUEUE}), WHOLE, 15, "scope"),
    ],
)
def test_what_only_puts_an_alert_right_does_not_page(first: Part, then: Part, seconds: float, grew: str | None):
    assert alert_of({0: first, 1: ACK, seconds: then}).last.grew == grew


@pytest.mark.parametrize(("rate", "grew"), [(0.002, None), (0.004, "kind")])
def test_damage_that_was_counted_as_loss_pages_only_if_there_is_more_of_it(rate: float, grew: str | None):
    assert alert_of({0: WHOLE, 1: ACK, 2: part(rate, kind="corruption")}, was_lost=True).last.grew == grew


def test_damage_on_a_bundle_does_not_page_again_because_more_probes_take_the_bad_member():
    first, then = part(0.025, "leaf", bundle=[*"abcd"]), part(0.08, "leaf", bundle=[*"abcd"], kind="corruption")
    assert alert_of({0: first, 1: ACK, 5: then}, was_lost=True).last.grew is None


def test_a_black_hole_that_takes_the_place_of_random_loss_pages():
    assert alert_of({0: WHOLE, 60: part(0.002, kind="blackhole")}, was_random=True).last.grew == "kind"


def test_loss_that_may_have_been_total_is_called_a_black_hole_without_a_page():
    timeline = {0: with_interval_up_to(1, part(0.77)), 60: part(0.77, kind="blackhole")}
    assert alert_of(timeline, was_random=True).last.grew is None


def test_another_class_is_growth_only_once_it_has_lost_probes():
    timeline = {0: part(0.002, traffic_class="storage"), 60: WHOLE}
    assert [alert_of(timeline, is_belied).last.grew for is_belied in (False, True)] == [None, "scope"]


@pytest.mark.parametrize(
    ("timeline", "worst"),
    [
        ({0: CABLE, 1: ACK, 2: part(0.9), 3: DOWN, 30: CABLE}, DOWN),
        ({0: CABLE, 10: WHOLE, 30: CABLE}, WHOLE),
        ({0: WHOLE, 2: CABLE}, CABLE),
    ],
)
def test_the_worst_is_what_happened_and_not_a_first_guess(timeline, worst):
    found = alert_of(timeline).worst
    assert (found.kind, found.peer, found.loss) == (worst.kind, worst.peer, worst.loss)


def test_rates_from_a_few_outages_must_be_further_apart_to_page_again():
    def rough(rate: float) -> Part:
        return part(rate, loss=Loss.measured(3, 3 / rate))

    assert alert_of({0: rough(0.0018), 1: ACK, 4: rough(0.02)}).state == ACK
    assert alert_of({0: rough(0.01), 1: ACK, 4: rough(0.0018), 8: rough(0.02)}).state == ACK
    assert alert_of({0: rough(0.0018), 1: ACK, 4: part(0.02)}).last.grew == "loss"
    assert alert_of({0: rough(0.0018), 1: ACK, 4: part(0.1, loss=Loss.measured(1, 10))}).last.grew == "loss"


def test_a_rate_that_rises_only_since_large_probes_are_now_sent_does_not_page(bench):
    routes, parts = bench.to_hosts("tor-1-1"), []
    bench.drop("tor-1-1", 0.1, behind="leaf-*", large_only=True)
    bench.drop("tor-1-1", 0.004, behind="leaf-*")
    for large in (False, True):
        bench.probe(routes, 1, large=large)
        parts.append(Events(bench.evidence).of(bench.verdict("tor-1-1"), Aim(graph.DOWN, 0), bench.now))
    assert alert_of({0: parts[0], 12: parts[1]}).last.grew is None, "it pages again"


@pytest.mark.parametrize(("began_s", "grew"), [(0, None), (2, "loss")])
def test_a_higher_rate_pages_only_if_the_table_shows_that_it_began_after_the_page(bench, began_s, grew):
    """The first rate had left out the runs that were lost whole."""
    routes, pages, paged_at = bench.to_hosts("tor-1-1"), Pages(), bench.now + 1
    for rate, seconds in ((0.004, began_s), (0.2, 2)):
        bench.drops.clear()
        bench.drop("tor-1-1", rate, behind="leaf-*")
        bench.probe(routes, seconds, rate=8000)
    events, proof = Events(bench.evidence), bench.verdict("tor-1-1")
    said = AlertEvent(switch="tor-1-1", seq=1, state="firing", at=0, **part(0.004).part_fields())
    pages.note_closed(said.switch)
    pages.note(said, paged_at)
    paged_for = events.findings(proof, bench.now).rate.share_before(pages.paged_at(said.switch))
    event = events.of(proof, Aim(graph.DOWN, 0), bench.now)
    assert pages.numbered(event, said, bench.now, paged_for=paged_for).grew == grew


@pytest.mark.parametrize(("paged", "grew"), [("storage/IPv4", None), ("IPv4", None), ("storage/IPv6", "scope")])
def test_a_class_that_is_renamed_since_only_ipv4_is_now_probed_is_no_wider(bench, paged, grew):
    pages = Pages(Events(bench.evidence).naming.renamed)
    said = AlertEvent(switch="tor-1-1", seq=1, state="firing", at=0, **part(0.01, traffic_class=paged).part_fields())
    pages.note(said, 0)
    event = said.model_copy(update={"seq": 2, "traffic_class": paged.rpartition("/")[0] or None})
    assert pages.numbered(event, said, 60, is_belied=True).grew == grew
