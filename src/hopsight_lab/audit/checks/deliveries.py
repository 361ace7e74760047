"""What the webhooks, Alertmanager and its pager were told."""

from itertools import groupby

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.receivers import is_rejected
from hopsight_lab.audit.record import LIMIT_S, Record, key_of
from hopsight_lab.checks.limits import AFTERMATH_S, RESOLVE_S

RESENT_S = 5 + 1  # "at once and then every 5 s"
BLIND_PAGE_S = 12
PROMPT_S = 2  # for an event to reach a reader, while no node has failed


def a_webhook_gets_every_event_signed_and_in_order(record: Record) -> Findings:
    """`steady` is at times busy, and `picky` rejects some events for ever."""
    total = 0
    for name in ("steady", "picky"):
        bodies: dict[str, dict] = {}
        accepted: dict[tuple, str] = {}
        for row in record.answers[f"webhook/{name}"]:
            if not row["signed"] or bodies.setdefault(row["id"], row["data"]) != row["data"]:
                yield f"{name} got a wrong signature, or one ID for two events, at {record.when(row['seen_at'])}"
            is_accepted = row["code"] == 200 and row["type"].startswith("alert.")
            if is_accepted and accepted.setdefault(key_of(row["data"]), row["id"]) != row["id"]:
                yield f"{name} got one event under two IDs at {record.when(row['seen_at'])}"
        wanted = [event for event in record.alerts("again") if name == "steady" or not is_rejected(event)]
        kept = set(map(key_of, wanted))
        got, first_seen = [key for key in accepted if key in kept], {key_of(e): e["seen_at"] for e in record.log}
        due = sum(first_seen.get(key, record.run["ended_at"]) < record.run["ended_at"] - LIMIT_S for key in kept)
        if got != list(map(key_of, wanted))[: len(got)] or len(got) < due:
            yield f"{name} got {len(got)} events, which are not the feed's first {due} or more"
        total += len(got)
    return f"{total} events at two webhooks"


def alertmanager_holds_each_open_alert_and_no_other(record: Record) -> Findings:
    """One that the ledger lost while it was open is held to its fault instead, as any alert is: it must stay while that
    lasts, and be gone 60 s after its end."""
    if not record.answers["alertmanager"]:
        yield "Alertmanager was never read"
    for row in record.answers["alertmanager"]:
        held = {(a["switch"], a["severity"]) for a in row["alerts"] if a["alertname"] == "SwitchFault"}
        wanted = _open_alerts(record, at := row["seen_at"])
        for lost, fault in _lost_alerts(record, at):
            if at < fault["ended_at"] and all(switch != lost[0] for switch, _ in held):
                yield f"it gave a lost alert for {lost[0]} an all-clear during its fault, at {record.when(at)}"
            if lost in held and at < record.clock_starts(fault["ended_at"], RESOLVE_S) + RESOLVE_S:
                wanted.add(lost)
        for switch, severity in held ^ wanted:
            changes = [(event["at"], event["seen_at"]) for event in record.history[switch]]
            changes += [(end - 1, end) for _, end in record.losses]
            if not any(made < row["seen_at"] < _clear_at(record, seen) for made, seen in changes):
                what = "holds" if (switch, severity) in held else "lacks"
                yield f"it {what} a {severity} alert for {switch} at {record.when(row['seen_at'])}"
    return f"{len(record.answers['alertmanager'])} readings, beside a peer that never answers"


def alertmanager_gets_an_alert_at_once_and_keeps_it(record: Record) -> Findings:
    for alert in record.firings:
        switch, due_at = alert["switch"], record.clock_starts(alert["seen_at"] - 0.001, PROMPT_S)
        due_at += PROMPT_S if due_at < alert["seen_at"] else LIMIT_S  # the ledger first has to answer again
        ends = (e["at"] for e in record.history[switch] if e["seq"] > alert["seq"] and e["state"] == "resolved")
        until, had_it = min(ends, default=record.run["ended_at"]), False
        for row in record.answers["alertmanager"]:
            if alert["at"] < row["asked_at"] and row["seen_at"] < until:
                has_it = any((it["alertname"], it.get("switch")) == ("SwitchFault", switch) for it in row["alerts"])
                if not has_it and (had_it or row["asked_at"] > due_at):
                    yield f"it {'no longer' if had_it else 'not yet'} had {switch} at {record.when(row['seen_at'])}"
                    break
                had_it = has_it
    return f"{len(record.firings)} alerts"


def a_critical_alert_reaches_the_pager(record: Record) -> Findings:
    waits_s = []
    for alert in record.firings:
        if alert["severity"] == "critical" and not _open_alerts(record, alert["seen_at"] - 0.001, alert["switch"]):
            since = min(alert["at"], alert["seen_at"] - PROMPT_S)  # without a quorum, the page comes before the feed
            pages = [at for at in _pages(record, "SwitchFault", alert["switch"]) if at > since]
            waits_s.append(min(pages, default=float("inf")) - alert["seen_at"])
            if alert["seen_at"] + waits_s[-1] > record.clock_starts(alert["seen_at"]) + RESENT_S:
                yield f"{waits_s[-1]:.1f} s for {alert['switch']}, from {record.when(alert['seen_at'])}"
    return f"{len(waits_s)} pages, within {max(waits_s, default=0):.1f} s of the feed"


def blindness_and_lost_writes_page_and_nothing_else_does(record: Record) -> Findings:
    blind, lost = _pages(record, "HopsightBlind"), _pages(record, "HopsightLostWrites")
    long = [outage for outage in record.outages if outage.end - outage.start > BLIND_PAGE_S + 4]
    for start, end, role in long:
        if not any(start < at < end for at in blind):
            yield f"no page while there was no {role} from {record.when(start)}"
    stops = [(chore["started_at"], chore["ended_at"]) for chore in record.chores("unmount_archive", "change_topology")]
    for at in blind:
        if not any(start < at < end + AFTERMATH_S for start, end, *_ in (*record.outages, *stops)):
            yield f"HopsightBlind paged with no outage, at {record.when(at)}"
    restored = {chore["ended_at"] for chore in record.chores("restore")}
    unmeant = [end for _, end in record.losses if end not in restored]
    for end in unmeant:
        if not any(end < at < end + AFTERMATH_S for at in lost):
            yield f"HopsightLostWrites did not page after {record.when(end)}"
    if lost and min(lost) < min(unmeant, default=float("inf")):
        yield f"HopsightLostWrites paged with nothing lost unawares, at {record.when(min(lost))}"
    return f"{len(long)} long outages and {len(unmeant)} losses; {len(blind) + len(lost)} pages"


def blindness_pages_once_no_node_has_seen_for_12_s(record: Record) -> Findings:
    """Goes by the nodes' own answers. A second is allowed for the page to arrive."""
    pages, readings = _pages(record, "HopsightBlind"), record.answers["coverage"]
    seeing = [row for row in readings if not row["body"]["blind"]]
    for at in pages:
        if saw := [row["asked_at"] for row in seeing if at - BLIND_PAGE_S < row["asked_at"] < row["seen_at"] < at - 1]:
            yield f"a page came {at - max(saw):.1f} s after a node last saw, at {record.when(at)}"
    spells = [[row["seen_at"] for row in rows] for blind, rows in groupby(readings, _is_blind) if blind]
    long = [spell for spell in spells if spell[-1] - spell[0] > BLIND_PAGE_S + 1]
    for start, *_ in long:
        due_at = start + BLIND_PAGE_S + 1
        restarted = record.outage["started_at"] < due_at and start < record.outage["ended_at"]  # so nobody could page
        if not restarted and not any(start < at < due_at for at in pages):
            yield f"no page within {BLIND_PAGE_S + 1} s of {record.when(start)}, when every node was blind"
    return f"{len(pages)} pages; {len(spells)} blind spells, {len(long)} of them long"


def a_crowd_of_readers_delays_no_alert(record: Record) -> Findings:
    waits_s = []
    for crowd in record.chores("crowd_readers"):
        for event in record.log:
            if crowd["started_at"] < event["at"] < crowd["ended_at"]:
                waits_s.append(event["seen_at"] - event["at"])
                if waits_s[-1] > PROMPT_S:
                    yield f"an event took {waits_s[-1]:.1f} s to a reader, at {record.when(event['at'])}"
    return f"{len(waits_s)} events reached a reader within {max(waits_s):.2f} s" if waits_s else None


def _is_blind(reading: dict) -> bool:
    return reading["body"]["blind"]


def _open_alerts(record: Record, at: float, only: str = "") -> set[tuple[str, str]]:
    """The alerts that were open then, by the events that no loss of writes had taken yet."""
    kept, last = {key_of(event) for event in record.alerts("again")}, {}
    for event in record.log:
        is_gone = key_of(event) not in kept and any(event["at"] < end < at for _, end in record.losses)
        if event["seen_at"] <= at and not is_gone and only in ("", event["switch"]):
            last[event["switch"]] = event
    return {(switch, event["severity"]) for switch, event in last.items() if event["state"] != "resolved"}


def _lost_alerts(record: Record, at: float) -> list[tuple[tuple[str, str], dict]]:
    """The switch and severity of each alert that had by then been lost while it was open, and its fault."""
    return [
        (lost, fault)
        for _, end in record.losses
        if end < at
        for lost in _open_alerts(record, end) - _open_alerts(record, end + 0.001)
        for fault in record.faults
        if lost[0] == fault["switch"] and fault["started_at"] < end
    ]


def _clear_at(record: Record, changed_at: float) -> float:
    """When a change must have arrived. After an outage the ledger first has to answer again."""
    starts_at = record.clock_starts(changed_at - 0.001, RESENT_S)
    return starts_at + (RESENT_S if starts_at < changed_at else LIMIT_S)


def _pages(record: Record, name: str, switch: str | None = None) -> list[float]:
    rows = (row for row in record.answers["pages"] if (row["receiver"], row["status"]) == ("network", "firing"))
    return [row["seen_at"] for row in rows if (row["alertname"], row.get("switch")) == (name, switch)]
