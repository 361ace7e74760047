"""What the copies show of each switch's mirror: its type, its egress copies, and any limit."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Literal

from hopsight.preflight.probes import Probe, Sighting, Test
from hopsight.preflight.report import Report
from hopsight.preflight.survey import BURST, ENTRY_TRIES, LEAST_OF_BURST, TRIES, Survey
from hopsight.topology.fabric import Fabric
from hopsight.topology.schema import Mirror
from hopsight.topology.watchable import some
from hopsight.wire.probe import ACK, RST

LEAST_PASSED = (
    12  # chosen: probes to hosts; that none of their replies comes by a switch is then a chance of 1 in 20,000
)
MEASURED = "Use the topology that --out writes"
EGRESS: tuple[Literal["none", "edge", "all"], ...] = ("none", "edge", "all")


@dataclass
class _Leaving:
    """One switch's egress copies. The counters go by whether the packet left for a host or a prober."""

    chances: Counter[bool] = field(default_factory=Counter)
    copied: Counter[bool] = field(default_factory=Counter)
    misread: set[str] = field(default_factory=set)  # the source MACs of those that would be taken for entering

    def copies(self, is_edge: bool, as_listed: bool) -> bool:
        return bool(self.copied[is_edge]) or (as_listed and self.chances[is_edge] < TRIES)


def judge_mirrors(survey: Survey, crossed: set[int], report: Report) -> None:
    """`crossed` are the switches that marked probes are known to have passed through."""
    fabric, leaving = survey.fabric, _egress_copies(survey)
    silent = {s for s in survey.switches if fabric.names[s] not in survey.erspan}
    report.tally("switches send copies", (s not in silent for s in survey.switches if s in crossed or s not in silent))
    for switch in survey.switches:
        name = fabric.names[switch]
        if switch not in silent:
            _compare(fabric, switch, survey.erspan[name].most_common(1)[0][0], leaving[name], report)
        elif switch in crossed and fabric.erspan[switch]:
            change = "Load what `hopsight mirror-config` prints, and check its route to the analyzers"
            report.add("no_mirror", [name], "marked probes passed through, and no copy came", change)
        elif switch in crossed:
            report.add("unmirrored", [name], "no mirror, as the topology says, so it will be unobserved")
    for lack, names in _lacks(survey).items():
        report.add("mirror_incomplete", names, f"it copies {lack}", "Load again what `hopsight mirror-config` prints")
    text = "no probe shows whether its mirror copies all that enters there. Check that on the switch"
    report.add("mirror_untested", [" from ".join(entry) for entry in survey.untested_entries()], text)
    text = "too few probes to hosts crossed it to show that its mirror copies them and their replies, in each class"
    report.add("mirror_untested", _with_untested_rules(survey), text)
    short = {seen.switch for probe in survey.probes for seen in probe.sightings if seen.is_cut_short}
    text = "copies of large packets come cut short or in fragments, which can hide damage and probes in many layers"
    report.add("short_copies", sorted(short), text, "Turn truncation off, and give the copies' way an MTU of 1,600")
    copied, back = Counter[int](), Counter[int]()
    for probe in (probe for probe in survey.probes if probe.test == Test.burst and probe.answer):
        back[probe.route[0]] += 1
        copied[probe.route[0]] += bool(probe.sightings)
    limited = [s for s, count in back.items() if s not in silent and copied[s] < LEAST_OF_BURST * count - TRIES]
    text = f"many copies of a burst of {BURST} were missing, as behind a policer. Alerts there can be late"
    report.add("mirror_limited", [fabric.names[switch] for switch in limited], text, "Raise the mirror's rate limit")


def _legs(survey: Survey) -> Counter[tuple[str, int, bool]]:
    """How many answered probes to hosts were copied: by switch, mark, and whether it was their reply."""
    legs = Counter[tuple[str, int, bool]]()
    for probe in survey.probes:
        if probe.test == Test.host and (probe.answer, probe.answer_dscp) == (RST | ACK, probe.dscps[0]):
            legs.update({(seen.switch, probe.dscps[0], seen.is_reply) for seen in probe.sightings})
    return legs


def _with_untested_rules(survey: Survey) -> list[str]:
    def is_open(name: str, mark: int) -> bool:
        counts = [legs[name, mark, is_reply] for is_reply in (False, True)]
        return not min(counts) and max(counts) < LEAST_PASSED

    legs, names = _legs(survey), (survey.fabric.names[switch] for switch in survey.switches)
    return [name for name in names if name in survey.erspan and any(is_open(name, it) for it in survey.probing.marks)]


def _lacks(survey: Survey) -> dict[str, list[str]]:
    """The switches whose mirrors work but lack a rule or a port, by what they do not copy."""
    turned, copied, legs = Counter[tuple[str, int]](), set[tuple[str, int]](), _legs(survey)
    for probe in (probe for probe in survey.probes if probe.answer):
        if probe.test == Test.unwrap:
            turned[survey.fabric.names[probe.route[0]], probe.dscps[0]] += 1
        copied.update((seen.switch, probe.dscps[0]) for seen in probe.sightings)
    lacks = defaultdict[str, list[str]](list)
    for (name, mark), count in turned.items():
        if count >= TRIES and name in survey.erspan and (name, mark) not in copied:
            lacks[f"no probe with the mark {mark}"].append(name)
    one_legged = defaultdict[tuple[str, bool], list[str]](list)
    for (name, mark, is_reply), count in sorted(legs.items()):
        if count >= LEAST_PASSED and (name, mark, not is_reply) not in legs:
            one_legged[name, is_reply].append(str(mark))
    for (name, is_reply), marks in one_legged.items():
        lack = "replies, and no probe to a host" if is_reply else "probes, and no reply"
        lacks[f"{lack}, with the mark {' or '.join(marks)}"].append(name)
    lacking_rules, unbound = {name for names in lacks.values() for name in names}, defaultdict[str, list[str]](list)
    for (name, peer), tried in survey.uncopied_entries().items():
        if len(tried) >= ENTRY_TRIES and name not in lacking_rules:
            unbound[name].append(peer)
    for name, peers in unbound.items():
        lacks[f"nothing that enters from {some(peers)}"].append(name)
    return lacks


def _compare(fabric: Fabric, switch: int, erspan: int, leaving: _Leaving, report: Report) -> None:
    name, listed = fabric.names[switch], EGRESS[fabric.egress[switch]]
    is_rack = switch >= fabric.first_tor and not fabric.is_empty_rack[switch]
    has_edge = fabric.level[switch] == 0 or is_rack
    at_edge, inside = leaving.copies(True, listed != "none"), leaving.copies(False, listed == "all")
    if has_edge:
        egress = EGRESS[at_edge + (at_edge and inside)]
    else:
        egress = "all" if inside else "none" if listed == "all" else listed
    if (erspan, egress) != (fabric.erspan[switch], listed):
        report.mirrors[name] = Mirror.model_validate({"erspan": erspan, "egress": egress})
        said = f"erspan: {fabric.erspan[switch]}, egress: {listed}" if fabric.erspan[switch] else "null"
        text = f"its mirror is `erspan: {erspan}, egress: {egress}`, and the topology says `{said}`"
        report.add("mirror_differs", [name], text, MEASURED)
    if egress == "none" and is_rack:
        report.add("no_egress_copies", [name], "no egress copies, so loss towards its hosts cannot be told from theirs")
    if len(leaving.misread) == 1:
        report.macs[name] = min(leaving.misread)
        report.add("mac_differs", [name], "its frames come from another MAC than the topology's", MEASURED)
    elif leaving.misread:
        text = "its ports have different MACs, so its egress copies would be taken for ingress"
        report.add("macs_differ", [name], text, "Turn its egress copies off")


def _egress_copies(survey: Survey) -> defaultdict[str, _Leaving]:
    """What each switch copied of the packets that left it. An egress copy is known by what the switch did to the
    packet, since its MAC is what is in question."""
    fabric, found = survey.fabric, defaultdict[str, _Leaving](_Leaving)
    for probe in survey.probes:
        if not probe.answer or probe.test not in (Test.host, Test.unwrap):
            continue
        for name, is_homeward, later in _passages(fabric, probe):
            switch = fabric.number[name]
            is_last = switch >= fabric.first_tor or (
                probe.nic is not None and switch == fabric.target_switch[probe.nic]
            )
            is_edge = bool(fabric.level[switch] == 0 if is_homeward else is_last)
            found[name].chances[is_edge] += 1
            found[name].copied[is_edge] += bool(later)
            found[name].misread |= {seen.source_mac for seen in later if not seen.reads_leaving}
    return found


def _passages(fabric: Fabric, probe: Probe) -> list[tuple[str, bool, list[Sighting]]]:
    """For each time that the probe was seen in a switch: which, whether it left towards its prober, and its egress
    copies."""
    turning_point, visits = fabric.names[probe.route[0]] if probe.route else "", defaultdict(list)
    for seen in probe.sightings:
        is_homeward = seen.is_reply or (probe.nic is None and (not seen.layers or seen.switch == turning_point))
        if seen.switch in fabric.number:
            visits[seen.switch, is_homeward].append(seen)
    passages = []
    for (name, is_homeward), copies in visits.items():
        first = max((seen.layers, seen.ttl) for seen in copies)
        passages.append((name, is_homeward, [seen for seen in copies if (seen.layers, seen.ttl) < first]))
    return passages
