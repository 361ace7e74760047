"""The answers about hosts, drains and repairs as text for a terminal."""

import sys
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress

from rich.text import Text

from hopsight.api.client import ApiUnavailable, Client, Refused
from hopsight.api.repair.client import RepairClient
from hopsight.cli.display import day_and_time, say
from hopsight.cli.tables import printable
from hopsight.repair.drain_schema import DrainReport, WorksReport
from hopsight.repair.schema import BetweenReport, DelayTable, Event, Impact, NicReport, PortState, TimelineReport
from hopsight.repair.verify_schema import VerifyReport
from hopsight.status.wording import counted, duration, listed, percent

NAMES_SHOWN = 12
_STYLES = dict.fromkeys(("network", "unsafe", "failed"), "bold red") | dict.fromkeys(
    ("clear", "safe", "passed"), "green"
)


def show_verdict(verdict: str, answer: str) -> None:
    say(Text(printable(answer), _STYLES.get(verdict, "yellow")))


def show_section(title: str, lines: Iterable[str]) -> None:
    for number, line in enumerate(lines):
        if not number:
            say(Text(f"{title}:", "bold"))
        say(f"  {line}")


def in_words(labels: Mapping[str, int]) -> str:
    return listed([f"{name} ({count:,})" for name, count in labels.items()], NAMES_SHOWN)


def show_between(report: BetweenReport) -> None:
    show_verdict(report.verdict, report.answer)
    paths = f"{counted(report.switches, 'switch', 'switches')} and {counted(report.links, 'link')}"
    say(f"{counted(report.hosts, 'host')} with {counted(report.nics, 'NIC')}; {paths} on their paths.")
    show_section("No such probed host", [listed(report.unknown_hosts, NAMES_SHOWN)] * bool(report.unknown_hosts))
    events = [_event(event, with_times=report.since is not None) for event in report.events]
    show_section("On their paths", events + [f"and {report.more_events:,} more"] * bool(report.more_events))
    show_section("The worst NICs", map(_nic, report.worst_nics))
    show_section("Not healthy", (f"{listed(gap.switches)} ({gap.count:,} in all): {gap.why}" for gap in report.gaps))
    show_section("Not tested", report.untested)


def _nic(nic: NicReport) -> str:
    bound = f"lost under {percent(nic.floor)}" if nic.floor < 1 else "not measured"
    state = f"loses {percent(nic.loss)}" if nic.loss else nic.trouble or bound
    return f"{nic.host} ({nic.address}) on {nic.switch} {nic.interface}: {state}"


def _event(event: Event, with_times: bool = True) -> str:
    word, place = (
        event.kind,
        f" (at {event.switch})" * (event.source in ("notice", "queue", "spread") and bool(event.switch)),
    )
    if not with_times:
        return f"{word}: {event.text}{place}"
    lasted = duration(sum(end - start for start, end in event.spans))
    began = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(event.spans[0][0]))
    return f"{began}  {lasted:>7}  {word}: {event.text}{place}" + f", {len(event.spans)} times" * (len(event.spans) > 1)


def show_timeline(report: TimelineReport) -> None:
    for event in reversed(report.events):
        say(_event(event))
    if report.more_events:
        say(f"{report.more_events:,} more are left out: give --where, --text or a shorter span.")
    recorded_s = sum(point.recorded_s for point in report.coverage)
    if recorded_s:
        worst = max(point.unhealthy for point in report.coverage)
        say(f"At the worst time, {worst:,} of {counted(report.switches, 'switch', 'switches')} were not healthy.")
    if (missing_s := report.until - report.since - recorded_s) > 0.01:
        say(f"Nothing was recorded for {duration(missing_s)} of the {duration(report.until - report.since)}.")


def show_impact(impact: Impact) -> None:
    rest, none = impact.count - len(impact.servers), "no server" + " for certain" * bool(impact.perhaps)
    none = none if impact.are_listed else "not known, since the topology lists no servers in that fabric"
    say(f"Behind {listed(impact.parts)}: {', '.join(impact.servers) or none}" + f" and {rest:,} more" * bool(rest))
    if impact.perhaps:
        say(f"{impact.perhaps:,} more may be: the topology's `tier` and `pod` do not show which way is up.")
    if impact.labels:
        say(f"Their labels: {in_words(impact.labels)}")


def show_surroundings(client: Client, switch: str) -> None:
    """Shows the servers and port counters behind a switch's open alert. An api node of an earlier release has none of
    this."""
    with suppress(Refused, ApiUnavailable):
        show_impact((repairs := RepairClient(client)).impact(switch, NAMES_SHOWN))
        counters = repairs.port_counters(switch)
        show_section(
            f"By {counters.source}",
            [*filter(None, [counters.trouble]), *counters.readings, *map(_port, counters.ports)],
        )


def _port(port: PortState) -> str:
    discards, errors = ("?" if rate is None else f"{rate:,.1f}" for rate in (port.discards, port.fcs_errors))
    rates = f"{discards} discards and {errors} FCS errors a second" + f"; {port.pauses or 0:,.1f} pauses" * bool(
        port.pauses
    )
    return f"{port.switch} {port.interface}: link {port.link or '?'}; {rates}"


def show_drain(report: DrainReport) -> None:
    show_verdict(report.verdict, report.answer)
    racks = [f"{r.rack}: {r.paths:,} of {r.of:,} paths, by {r.uplinks} of {r.of_uplinks} uplinks" for r in report.racks]
    rest = report.racks_affected - len(racks[:NAMES_SHOWN])
    show_section("What racks keep", racks[:NAMES_SHOWN] + [f"and {rest:,} more, which keep as much"] * bool(rest))
    show_section(
        f"Cut off ({report.cut_off:,})", [", ".join(report.cut_off_servers[:NAMES_SHOWN])] * bool(report.cut_off)
    )
    show_section("Labels of the servers that lose a port", [in_words(report.labels)] * bool(report.labels))
    show_section("Not counted on", (f"{each.part}: {each.why}" for each in report.already[:NAMES_SHOWN]))
    show_section("Not known", report.untested)


def show_started(report: WorksReport) -> None:
    for work in report.started:
        effect = "Alertmanager gets no page for it" if work.peer else "raises no alert"
        print(f"{work.part} is in maintenance, and {effect} until {day_and_time(work.until)}")


def warn_unless_safe(drain: DrainReport) -> None:
    if drain.verdict != "safe":
        print(f"warning, if you drain it: {printable(drain.answer)}", file=sys.stderr)


def show_verification(report: VerifyReport) -> None:
    show_verdict(report.verdict, report.answer)
    legs = (
        f"{leg.name}, {leg.traffic_class}: {leg.verdict}, "
        + (f"{leg.loss.lost:,} lost of {leg.loss.of:,}, under {percent(leg.loss.high)}" if leg.loss else "no probe")
        for leg in report.legs[:NAMES_SHOWN]
    )
    show_section("The worst links", legs if len(report.legs) > 1 else ())
    show_section("Not tested", report.untested)


def show_delays(table: DelayTable) -> None:
    show_section("Pauses", (pause.sentence for pause in table.pauses))
    show_section("Standing queues", (f"{queue.switch}: {queue.sentence}" for queue in table.queues))
    for name, p99_ms in table.p99_ms.items():
        timed = sorted(
            (row for row in zip(p99_ms, table.p50_ms[name], table.racks, strict=True) if row[0]), reverse=True
        )
        say(
            Text(
                printable(f"The {name} class: {len(timed):,} of {counted(len(table.racks), 'rack')} are timed."), "bold"
            )
        )
        for p99, p50, rack in timed[:NAMES_SHOWN]:
            say(f"  {rack}: p50 {_rounded(p50 or 0)} ms, p99 {_rounded(p99 or 0)} ms")


def _rounded(number: float) -> str:
    return f"{number:.3g}" if number < 100 else f"{number:,.0f}"
