"""What the answers show of the hosts, of IP-in-IP and of the cabling. Nothing is said of what no probe reached."""

from collections import Counter, defaultdict
from itertools import pairwise

from hopsight.preflight.mirrors import judge_mirrors
from hopsight.preflight.probes import Probe, Test
from hopsight.preflight.report import Report
from hopsight.preflight.survey import BURST, LEAST_OF_BURST, Survey
from hopsight.topology.dual_stack import FAMILIES, in_family
from hopsight.topology.schema import TopologyFile
from hopsight.wire.probe import ACK, RST, SYN

Grouped = dict[tuple[int, ...], list[Probe]]


def judge(survey: Survey, described: TopologyFile) -> Report:
    fabric, report = survey.fabric, Report()
    by_test: dict[Test, Grouped] = {test: defaultdict(list) for test in Test}
    for probe in survey.probes:
        by_test[probe.test][probe.route if probe.nic is None else (probe.nic,)].append(probe)
    if not any(probe.answer for probe in survey.probes):
        text = "nothing came back" + ", though switches copied its probes" * bool(survey.erspan)
        change = "Check its uplinks, the `mac` of the switches that it links to, and the routes to its address"
        report.add("no_answers", ["this prober"], text, change)
        return report
    unwrapping = {s for s in survey.switches if _any_back(by_test[Test.unwrap][s,] + by_test[Test.dscp_mode][s,])}
    moved = _moved_hosts(survey, by_test[Test.host], report)
    answering = {nic for (nic,), probes in by_test[Test.host].items() if _any_back(probes) and nic not in moved}
    crossed = unwrapping | {int(fabric.target_switch[nic]) for nic in answering}
    alive = crossed | {switch for switch in survey.switches if fabric.names[switch] in survey.erspan}
    _hosts(survey, by_test[Test.host], report)
    _unwrapping(survey, by_test, unwrapping, alive, report)
    if survey.erspan:
        judge_mirrors(survey, crossed, report)
        _unlisted(survey, described, report)
    else:
        change = "Load what `hopsight mirror-config` prints, and give --interface or --copies for where they arrive"
        report.add("no_copies", ["every switch"], "no copy came, so mirrors and cabling were not tested", change)
    _links(survey, by_test[Test.link], unwrapping, report)
    report.add("beyond", survey.beyond, "not tested, since only another prober reaches it")
    report.add("left_out", fabric.left_out, "not tested, and never probed: see `hopsight check`")
    return report


def _any_back(probes: list[Probe]) -> bool:
    return any(probe.answer for probe in probes)


def _never_answered(probes: list[Probe]) -> list[int]:
    """The DSCPs with which no large probe came back."""
    large = [probe for probe in probes if probe.is_large]
    return sorted({probe.dscps[-1] for probe in large} - {probe.dscps[-1] for probe in large if probe.answer})


def _name_of(survey: Survey, nic: int) -> str:
    return f"{survey.fabric.target_host[nic]} ({survey.address_of(survey.fabric.target_address[nic])})"


def _hosts(survey: Survey, by_nic: Grouped, report: Report) -> None:
    fabric, port, results = survey.fabric, survey.probing.port, []
    for (nic,), probes in by_nic.items():
        name, answered = [_name_of(survey, nic)], [probe for probe in probes if probe.answer]
        tor = fabric.names[fabric.target_switch[nic]]
        if any(probe.answer == SYN | ACK for probe in answered):
            change = f"Move that service, and add {port} to net.ipv4.ip_local_reserved_ports"
            report.add("port_open", name, f"something listens on TCP port {port}, so no reset comes", change)
        elif not answered and any(seen.is_reply for probe in probes for seen in probe.sightings):
            report.add(
                "reply_lost", name, "it answers, but its resets do not get back", "Check the routes to the prober"
            )
        elif not answered:
            was_seen = any(seen.switch == tor for probe in probes for seen in probe.sightings)
            text = "probes get to its ToR, and no reset comes: a firewall drops them, or it is off" * was_seen
            change = f"Let the probers' TCP to port {port} in, and its resets out"
            report.add("no_reply", name, text or "no reset comes: a firewall, a host that is off, or no route", change)
        elif any(probe.answer_dscp != probe.dscps[-1] for probe in answered):
            text = "its resets lose the probe's DSCP, so no switch copies them"
            change = "Accept the port, so that the kernel resets it and no `reject` rule does; and rewrite no DSCP"
            report.add("reply_dscp", name, text, change)
        elif not any(probe.is_large for probe in answered):
            report.add("no_large_reply", name, "only small probes are answered", "Give its way an MTU of 1,500 or more")
        elif {probe.dscps for probe in answered} != {probe.dscps for probe in probes}:
            report.add("class_dropped", name, "some DSCP gets no answer", "Let every class's `dscp` and `mark` through")
        else:
            results.append(all(probe.answer == RST | ACK for probe in answered))
            continue
        results.append(False)
    report.tally("NICs answer with a reset, and keep its DSCP", results)


def _moved_hosts(survey: Survey, by_nic: Grouped, report: Report) -> set[int]:
    fabric, moved = survey.fabric, set()
    for (nic,), probes in by_nic.items():
        seen = {fabric.number.get(seen.switch, -1) for probe in probes for seen in probe.sightings}
        listed, tors = int(fabric.target_switch[nic]), {switch for switch in seen if switch >= fabric.first_tor}
        tors = {listed if tor == fabric.partner[listed] else tor for tor in tors}
        if tors and listed not in tors:
            text = f"it is under {fabric.names[min(tors)]}, and the topology says {fabric.names[listed]}"
            report.add("host_moved", [_name_of(survey, nic)], text, "Correct the topology, or the cable")
            moved.add(nic)
        elif len(tors) > 1:
            text = (
                "its packets pass more than one ToR, as if it were bonded or its subnet shared; alerts could be wrong"
            )
            report.add(
                "host_bonded",
                [_name_of(survey, nic)],
                text,
                "If it is bonded, name it in the `ports` of both ToRs. Or have each address answer by its own port",
            )
    return moved


def _unwrapping(
    survey: Survey, by_test: dict[Test, Grouped], unwrapping: set[int], alive: set[int], report: Report
) -> None:
    names, bursts, switches = survey.fabric.names, [], [*filter(survey.has_address, survey.switches)]
    text = "it has no address in this family, so no loopback of it tests the switch"
    report.add("no_address", [names[s] for s in survey.switches if not survey.has_address(s)], text)
    report.tally("switches end IP-in-IP", (switch in unwrapping for switch in switches if switch in alive))
    for switch in switches:
        name, tests = [names[switch]], {test: probes.get((switch,), []) for test, probes in by_test.items()}
        if switch not in alive:
            text = "no probe to it came back, and it sent no copy: it is off, out of reach, or not set up"
            report.add("no_sign", name, text, "Check its `address`, and load what `hopsight mirror-config` prints")
        elif switch not in unwrapping:
            text = "IP-in-IP to it does not come back, so only probes to hosts would test it"
            report.add(
                "no_decap", name, text, "Load its decapsulation from `hopsight mirror-config`, and route its address"
            )
        elif any(probe.answer and probe.answer_dscp != probe.dscps[-1] for probe in tests[Test.unwrap]):
            report.add(
                "dscp_rewritten", name, "probes by way of it come back with another DSCP", "Trust DSCP on each port"
            )
        elif any(probe.answer and probe.answer_dscp == probe.dscps[0] for probe in tests[Test.dscp_mode]):
            report.add(
                "dscp_uniform",
                name,
                "it copies the outer DSCP inward as it unwraps (uniform), which hopsight allows for",
            )
        elif _any_back(tests[Test.dscp_mode]):
            report.add("dscp_pipe", name, "it keeps the inner DSCP as it unwraps (pipe)")
        if tests[Test.burst]:
            bursts.append(sum(bool(probe.answer) for probe in tests[Test.burst]) >= LEAST_OF_BURST * BURST)
            text = (
                f"much of a burst of {BURST} did not come back, as with a policer of IP-in-IP. Alerts there can be late"
            )
            report.add("decap_limited", name * (not bursts[-1]), text, "Unwrap in the chip, or raise that limit")
    report.tally(f"switches pass a burst of {BURST}", bursts)


def _links(survey: Survey, by_link: Grouped, unwrapping: set[int], report: Report) -> None:
    """Judges the links. On one, a probe has one layer left, so any third switch that sees it so is a way round."""
    names, results = survey.fabric.names, []
    for route, probes in by_link.items():
        ends = [names[switch] for switch in route]
        detour = {seen.switch for probe in probes for seen in probe.sightings if seen.layers == 1} - set(ends)
        if detour:
            text = "probes go round this link: it is shut, or cabled otherwise"
            report.add("link_missing", [" to ".join(ends)], text, "Bring it up, or correct the topology")
        elif not _any_back(probes) and unwrapping.issuperset(route):
            report.add(
                "link_dead",
                [" to ".join(ends)],
                "no probe gets over this link: it is shut, dead or absent",
                "Check it, or correct the topology",
            )
        elif _any_back(probes) and (lost := _never_answered(probes)):
            text = f"small probes get over this link, and no large one of DSCP {lost[0]} does"
            change = "Give it, and the way to it, an MTU of 1,500 or more, and let every class through"
            report.add("link_selective", [" to ".join(ends)], text, change)
        elif not (_any_back(probes) and survey.erspan):
            continue
        results.append(_any_back(probes) and not detour)
    report.tally("links are as the topology says", results)


def _unlisted(survey: Survey, described: TopologyFile, report: Report) -> None:
    """Finds links that the topology lacks. Two ingress copies whose TTLs differ by one are from the two ends of a
    link."""
    peers = {switch.name: set(switch.ports) for switch in described.switches}
    named = {in_family(s.address, it): s.name for s in described.switches for it in FAMILIES}  # the decoder lacks some
    strangers = sorted(source for source in survey.erspan if source not in peers and source not in named)
    text = "copies come from this address, which no switch in the topology has"
    report.add("unlisted_switch", strangers, text, "Add that switch, or make this its `address`")
    links = Counter[tuple[str, ...]]()
    for probe in (probe for probe in survey.probes if probe.test == Test.host):
        entering = sorted((seen for seen in probe.sightings if not seen.reads_leaving), key=lambda seen: seen.ttl)
        ttls = {(seen.is_reply, seen.switch): seen.ttl for seen in entering}  # the highest, in case a MAC is wrong
        hops = sorted((leg, -ttl, named.get(switch, switch)) for (leg, switch), ttl in ttls.items())
        for (leg, ttl, one), (next_leg, next_ttl, other) in pairwise(hops):
            if (leg, ttl + 1) == (next_leg, next_ttl) and one != other and {one, other} <= peers.keys():
                links[tuple(sorted((one, other)))] += other not in peers[one]
    unlisted = [" to ".join(ends) for ends, count in sorted(links.items()) if count > 1]
    report.add("unlisted_link", unlisted, "probes took this link, which the topology lacks", "Add it at both ends")
