"""The API's answers as text for a terminal."""

import json
import sys
import time
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING

from pydantic import BaseModel
from rich.console import Console
from rich.status import Status as Spinner
from rich.text import Text

from hopsight.api.counters import NOT_COUNTS
from hopsight.base.records import AlertEvent, Notice, Part
from hopsight.base.repairs import Work
from hopsight.cli.tables import printable
from hopsight.ledger.alerts.state import CLAIMS, Alert, AlertState
from hopsight.status.schema import CoverageReport, Hop, ProbeReport, Status, SwitchReport
from hopsight.status.wording import (
    STALE,
    describe_arms,
    describe_congestion,
    describe_event,
    describe_harm,
    describe_part,
    describe_place,
    describe_servers,
)

if TYPE_CHECKING:
    from hopsight.analyzer.decode import Copy, HopPath

EVIDENCE_SHOWN = 5
BLIND = "hopsight is blind: no switch is being watched. See `hopsight status`."
WENT_BACK = "The ledger was restored or has lost writes. Only the alerts that follow are open."
_STYLES = {
    "firing": "bold red",
    "updated": "red",
    "critical": "bold red",
    "warning": "yellow",
    "acknowledged": "yellow",
    "resolved": "green",
    "mitigated": "blue",
    "healthy": "green",
    "partial": "yellow",
    "unobserved": "magenta",
    "faulty": "bold red",
    "notice": "cyan",
    "notice update": "cyan",
    "notice over": "green",
    "suspect": "yellow",
    "at its worst": "red",
    "in the lab": "bold",
    "went back": "bold red",
    "ready": "green",
    "not ready": "bold red",
}

_terminal = Console(highlight=False, soft_wrap=True)


def say(*parts: str | Text) -> None:
    """Prints a line. Names and notes come from outside, so nothing is read as markup."""
    _terminal.print(Text.assemble(*(printable(part) if isinstance(part, str) else part for part in parts)))


def waiting(what: str) -> Spinner:
    if not _terminal.is_terminal:
        say(what)
    return _terminal.status(what, refresh_per_second=4)


def show_step(text: str) -> None:
    say(_clock(time.time()), _state("in the lab", 14), text)


def show_going_back(as_json: bool = False) -> None:
    if as_json:
        print(json.dumps({"went_back": WENT_BACK}), flush=True)
    else:
        say(_clock(time.time()), _state("went back", 14), WENT_BACK)


def show_json(answer: BaseModel) -> None:
    print(answer.model_dump_json() + "\n", end="", flush=True)


def show_event(event: AlertEvent) -> None:
    is_claim, servers = event.state in CLAIMS, event.servers_affected
    severity = Text.assemble(_state(event.severity), ": ") if is_claim else ""
    affected = f"; {describe_servers(servers)}" if is_claim and servers is not None else ""
    say(_clock(event.at), _state(event.state, 14), severity, describe_event(event), affected)


def show_open_alerts(events: list[AlertEvent], mitigated: Mapping[str, str] = {}) -> None:
    """Prints each open alert as it is now, and who has it."""
    for alert in AlertState().followed_by(events).worst_first():
        for event in sorted(filter(None, (alert.claim, alert.acknowledgement)), key=lambda event: event.seq):
            show_event(event)
        _show_worst(alert)
        _show_mitigation(mitigated.get(alert.fired.switch))


def _show_mitigation(why: str | None) -> None:
    if why:
        say(_clock(time.time()), _state("mitigated", 14), why)


def _show_worst(alert: Alert) -> None:
    if (worst := alert.worst) is not alert.claim:
        say(_clock(worst.at), _state("at its worst", 14), describe_harm(worst))


def show_notice(notice: Notice, word: str = "notice", as_json: bool = False) -> None:
    """Prints a notice, with the time at which it began unless it is said to have changed or to be over."""
    if as_json:
        # One write, since alerts are printed by another thread.
        print(json.dumps({word.replace(" ", "_"): notice.model_dump()}) + "\n", end="", flush=True)
        return
    at = notice.since if notice.since is not None and word == "notice" else time.time()
    day = time.strftime("%Y-%m-%d ", time.localtime(at))
    when = Text.assemble((day * (day != time.strftime("%Y-%m-%d ")), "dim"), _clock(at))
    say(when, _state(word, 14), notice.text, notice.switch and f" (at {notice.switch})")


class NoticeChanges:
    """Prints each notice when it begins, when it names other servers, and when it ends. Losing touch is one too, and
    ends no other."""

    def __init__(self, shown: Iterable[Notice] = (), as_json: bool = False) -> None:
        self._shown, self._as_json = {notice.subject: notice for notice in shown}, as_json

    def show(self, coverage: CoverageReport | None) -> None:
        """Prints what has changed. `coverage` is None if no api node answers."""
        if coverage and not coverage.stale:
            now = {notice.subject: notice for notice in coverage.notices}
            if coverage.blind:  # with every prober gone, no localizer says so
                now.setdefault(("blind", "", ""), Notice(kind="blind", switch="", text=BLIND))
        else:
            text = STALE if coverage else "No api node answers."
            now = self._shown | {("blind", "", ""): Notice(kind="blind", switch="", text=text)}
        for key in sorted(self._shown.keys() - now.keys()):
            show_notice(self._shown[key], "notice over", self._as_json)
        for key, notice in sorted(now.items()):
            if not (before := self._shown.get(key)):
                show_notice(notice, "notice", self._as_json)
            elif notice.ports != before.ports or (notice.kind in ("hosts_off", "hosts_silent") and notice != before):
                show_notice(notice, "notice update", self._as_json)
        self._shown = now


def show_evidence(event: AlertEvent) -> None:
    for part in event.all_parts:
        if event.parts:
            servers = "" if part.servers_affected is None else f"; {describe_servers(part.servers_affected)}"
            say(f"It {describe_part(part)}{servers}:")
        _show_probes(part)


def _show_probes(event: Part) -> None:
    if (loss := event.loss) and event.claims_loss:
        say(f"  {loss.lost} of {loss.of} marked probes; the true rate is from {loss.low:.3%} to {loss.high:.3%}")
    for line in describe_arms(event):
        say(f"  {line}")
    for possible in event.either.causes if event.either else ():
        say(f"  not ruled out: {possible.text} ({', '.join(possible.switches)})")
    for probe in event.evidence[:EVIDENCE_SHOWN]:
        place = describe_place(probe)
        say(f"  probe {probe.probe_id}: {place}, on the way {'out' if probe.leg == 'probe' else 'back'}")
    if len(event.evidence) > EVIDENCE_SHOWN:
        say(f"  and {len(event.evidence) - EVIDENCE_SHOWN} more probes")
    if event.evidence:
        say("  these places are by the mirror copies; where one went missing, a probe may have been lost further on")
    for cause in event.ruled_out:
        say(f"  ruled out: {cause}")
    if congestion := describe_congestion(event):
        say(f"  congestion {congestion}")


def show_unconfirmed(event: AlertEvent, as_json: bool) -> None:
    """Prints an unconfirmed event. As JSON it goes to stderr, since a program takes every line of stdout for a
    confirmed one."""
    if as_json:
        print(json.dumps({"unconfirmed": event.model_dump(mode="json")}), file=sys.stderr, flush=True)
    else:
        say(_clock(event.at), Text("unconfirmed   ", "bold red"), f"{event.state}: {describe_event(event)}")


def show_blind_spots(open_events: int, coverage: CoverageReport) -> None:
    """Prints the suspects, and how much is not watched. An empty list of alerts is good news only for the switches that
    are watched."""
    for suspect in coverage.suspects:
        say(_clock(time.time()), _state("suspect", 14), f"{suspect.switch}: {suspect.text}")
    if not open_events:
        say("No open alerts.")
    if coverage.paused:
        say(Text(printable(f"No switch is watched: {coverage.paused}."), "bold red"))
    elif coverage.blind:
        say(Text(BLIND, "bold red"))
    elif coverage.unobserved or coverage.partial:
        counts = f"{len(coverage.unobserved)} are unobserved and {len(coverage.partial)} only partly watched"
        say(f"Of {coverage.switches} switches, {counts}.")


def show_switch(report: SwitchReport) -> None:
    if report.stale:
        say(Text(STALE, "bold red"))
    say(f"{report.switch} ({report.tier}) is ", _state(report.coverage), f": {report.why}.")
    if report.floor < 1:
        say(f"Its one-way loss is measured to be under {report.floor * 100:.2g}%.")
    if report.suspect:
        say(f"Probes are being lost near it. No alert yet: {report.suspect.text}")
    for sentence in report.untested if report.coverage == "healthy" else ():
        say(f"  not tested: {sentence}")
    for pause in report.pauses:
        say(f"  pause: {pause.sentence}")
    for notice in report.notices:
        show_notice(notice)
    if report.lacking:
        say(f"  {report.lacking}")
    alert = Alert(tuple(report.alerts))
    for event in alert.events:
        show_event(event)
        if event is alert.evidenced:
            show_evidence(event)
    if alert.events:
        _show_worst(alert)
    _show_mitigation(report.mitigated)


def show_probe(report: ProbeReport) -> None:
    unknown = "hopsight has no copy of its topology" if report.topology_missing else "its prober did not report it"
    kind = {True: "marked", False: "unmarked", None: unknown}[report.marked]
    say(f"probe {report.probe_id} ({kind}): {report.outcome or 'no outcome yet, or past its retention'}")
    if report.prober:
        target = f"{report.target} ({report.target_address})" if report.target else "itself"
        say(f"  from {report.prober}, port {report.source_port}, to {target}, with {report.payload_bytes} bytes")
    if report.route:
        say(f"  steered through {' > '.join(report.route)}")
    if report.hops_from_alert:
        say(f"  These hops are from the alert on {report.hops_from_alert}, which keeps only the last good copy.")
    for hop in report.hops:
        sighting = _sighting(hop, bool(report.hops_from_alert))
        say(f"  {'out ' if hop.leg == 'probe' else 'back'}  {hop.switch or '?':<16} {sighting}".rstrip())
    if not report.hops:
        say("  Its hops were not kept: only those of lost, marked probes are.")


def show_status(status: Status) -> None:
    say("hopsight is ", _state("ready" if status.ready else "not ready"), f", says {status.api}")
    for obstacle in (*status.waiting_for, *status.troubles):
        say(f"  {obstacle}")
    say("switches: ", Text(", ").join(Text.assemble(f"{n} ", _state(state)) for state, n in status.coverage.items()))
    for node, counters in sorted(status.nodes.items()):
        counts = (
            f"{value:,.0f} {name.replace('_', ' ')}" for name, value in counters.items() if name not in NOT_COUNTS
        )
        say(f"{node}: {', '.join(counts) or 'standing by'}")


def day_and_time(at: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M", time.localtime(at))


def show_maintenance(work: Work) -> None:
    span = f"since {day_and_time(work.at)}, until {day_and_time(work.until)}"
    say(f"{work.part}: {span}, by {work.by}" + (f": {work.note}" if work.note else ""))


def show_capture(copies: list["Copy"], paths: list["HopPath"], others: int) -> None:
    for copy in copies:
        session = f"ERSPAN {'I' * copy.erspan}" + (f" #{copy.sequence}" if copy.sequence is not None else "")
        side = {True: "leaving ", False: "entering ", None: "from "}[copy.egress]
        inner = f"{copy.source} > {copy.destination}, TTL {copy.ttl}" if copy.source else "not IPv4"
        notes = [copy.leg, copy.layers and f"in {copy.layers} layers of IP-in-IP"]
        print(
            f"{copy.packet:>6}  {session:<20} {side}{copy.switch}: {', '.join(map(str, filter(None, [inner, *notes])))}"
        )
    for path in paths:
        print(
            f"probe {path.probe_id or '?'}, {path.prober} to {path.target}: out {' > '.join(path.out) or 'unseen'}",
            end="",
        )
        print(f"; back {' > '.join(path.back) or 'unseen'}" if path.prober != path.target else "")
    print(
        f"Copies: {len(copies)}. Probes: {len(paths)}. Packets that are no mirror copy of an Ethernet frame: {others}."
    )


def _sighting(hop: Hop, only_last: bool) -> str:
    copies = " and ".join(side for side, seen in (("entering", hop.ingress), ("leaving", hop.egress)) if seen)
    if only_last:
        return copies and f"last seen well {copies}"
    return (f"seen {copies}" if copies else "no copy") + (", payload changed" if hop.changed else "")


def _state(word: str, width: int = 0) -> Text:
    return Text(word.ljust(width), _STYLES[word])


def _clock(at: float) -> Text:
    return Text(time.strftime("%H:%M:%S  ", time.localtime(at)), "dim")
