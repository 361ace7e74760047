"""Promises 2 to 4: an alert for every fault, in time and with true evidence, and none for anything else."""

from fnmatch import fnmatch
from math import comb

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import AFTERMATH_S, LIMIT_S, PROMISED_LOSS, QUIET_LOSS, Record, find

RESOLVE_S, RATE_FACTOR = 60, 4
OUTSIDE = 0.2  # of some 37 true 95% intervals, more would miss in about 1 run of 2,000
FEWEST_INTERVALS, SELDOM = 25, 1 / 2000  # of fewer, a fifth may well miss by chance


def no_alert_is_false(record: Record) -> Findings:
    for alert in record.claims:
        where = f"{alert['switch']} at {record.when(alert['seen_at'])}"
        if not (fault := _fault_of(record, alert)):
            yield f"{alert['kind']} is not true of {where}"
        elif _is_news(record, alert) and alert["seen_at"] > record.clock_starts(fault["ended_at"]) + AFTERMATH_S:
            yield f"stale news of {where}"
    hosts, mirrors = ("host_stall", "host_down"), ("mirror_loss", "mirror_delay", "mirror_off", "garbage")
    beside = f"{len(record.events_of(*hosts))} host and {len(record.events_of(*mirrors))} mirror or garbage events"
    return f"{len(record.firings)} alerts and {len(record.claims) - len(record.firings)} updates, beside {beside}"


def only_a_fault_worth_it_pages(record: Record) -> Findings:
    pages = [alert for alert in record.claims if alert["severity"] == "critical"]
    for alert in pages:
        fault = _fault_of(record, alert)
        if not fault or fault["kind"] == "congestion" or fault.get("rate", 1) <= QUIET_LOSS:
            yield f"{alert['kind']} on {alert['switch']} is critical at {record.when(alert['seen_at'])}"
    return f"{len(pages)} critical events of {len(record.claims)}"


def no_alert_names_an_unmirrored_switch(record: Record) -> Findings:
    dark = set(record.unmirrored) | {
        fault["switch"]
        for fault in record.faults
        for off in record.events_of("mirror_off")
        if off["switch"] == fault["switch"]
        and off["started_at"] <= fault["started_at"] <= fault["ended_at"] <= off["ended_at"]
    }
    for alert in record.claims:
        if alert["switch"] in dark:
            yield f"{alert['switch']} was named at {record.when(alert['seen_at'])}"
    return f"{len(dark)} faulty switches without a mirror"


def evidence_is_true(record: Record) -> Findings:
    wire, listed, true = record.wire, 0, 0
    harmless = {event["index"] for event in record.events_of("host_off", "link_down", "switch_off", "decap_limit")}
    for alert in record.claims:
        cause, evidence = _fault_of(record, alert) or alert, alert["evidence"]
        culprit = alert["switch"] if cause["kind"] == "congestion" else cause["switch"]
        rows, found = find(wire["probe_id"], np.array([int(item["probe_id"]) for item in evidence], dtype=np.int64))
        borne_out = {
            item["probe_id"]
            for item, row, sent in zip(evidence, rows, found, strict=True)
            if sent
            and wire["event"][row] not in harmless
            and (wire["switch"][row], wire["leg"][row]) == (culprit, item["leg"])
            and culprit in (item["last_seen"], item["next"])
        }
        listed, true = listed + len(evidence), true + len(borne_out)
        if len(borne_out) < max(2, len(evidence)):
            yield f"{culprit} harmed only {len(borne_out)} of its {len(evidence)} probes where the alert says"
        if unmarked := np.sum(found & ~wire["marked"][rows]):
            yield f"{culprit}'s alert lists {unmarked} unmarked probes"
    return f"{true} of {listed} listed probes were harmed by that switch, on that leg, at that boundary"


def alerts_describe_their_fault(record: Record) -> Findings:
    settled = _settled(record)
    for fault, alert in settled:
        where = f"{alert['switch']} at {record.when(alert['seen_at'])}"
        if alert["kind"] != fault["kind"].removeprefix("switch_"):
            yield f"{fault['kind']} is called {alert['kind']} on {where}"
        if "peer" in fault:
            if {alert["switch"], alert["peer"]} != {fault["switch"], fault["peer"]} or not alert["interface"]:
                yield f"the link to {fault['peer']} and its interface are not named on {where}"
        else:
            for part in ("chip", "peer"):
                if alert[part] not in (None, fault.get(part)):
                    yield f"{part} {alert[part]} is blamed, not {fault.get(part)}, on {where}"
        way = fault.get("direction", "any")
        fitting = ("any", "up", "down") if way == "any" else ("any", way)  # `across` says that both were spared
        if (way == "any" or alert["switch"] == fault["switch"]) and alert["direction"] not in fitting:
            yield f"loss on the way {way} is called {alert['direction']} on {where}"
        if alert["traffic_class"] not in (None, fault.get("queue")):
            yield f"the loss is said to be in {alert['traffic_class']} alone on {where}"
        if _is_steady(fault) and not 1 / RATE_FACTOR <= alert["loss"]["estimate"] / fault["rate"] <= RATE_FACTOR:
            yield f"loss of {fault['rate']} is given as {alert['loss']['estimate']:.2g} on {where}"
    return f"kind, direction, class, rate, chip and link of {len(settled)} alerts"


def the_interval_holds_the_true_loss(record: Record) -> Findings:
    """An alert fires when drops happen to bunch, so its first interval is the likelier to miss."""
    first = [(fault, alert) for alert in record.firings if (fault := _fault_of(record, alert))]
    figures = []
    for when, told in (("on firing", first), ("once settled", _settled(record))):
        inside = [a["loss"]["low"] <= fault["rate"] <= a["loss"]["high"] for fault, a in told if _is_steady(fault)]
        figures.append(f"{sum(inside)} of {len(inside)} intervals {when}")
        total, missed = len(inside), len(inside) - sum(inside)
        chance = sum(comb(total, n) * 0.05**n * 0.95 ** (total - n) for n in range(missed, total + 1))
        if missed > OUTSIDE * total and (total >= FEWEST_INTERVALS or chance < SELDOM):
            yield f"only {figures[-1]}"
    return ", ".join(figures)


def every_fault_is_alerted_in_time(record: Record) -> Findings:
    """As `critical` from the promised loss up. Congestion is due only where the scenario says so."""
    waits_s = []
    for fault in record.faults + record.events_of("congestion"):
        if fault.get("expect", "either" if fault["kind"] == "congestion" else "alert") == "alert":
            told = [a for a in _claims_of(record, fault) if a["severity"] == "critical" or not _must_page(fault)]
            seen_at = min((alert["seen_at"] for alert in told), default=np.inf)
            waits_s.append(seen_at - float(record.clock_starts(fault["started_at"])))
            if waits_s[-1] > LIMIT_S:
                yield f"{waits_s[-1]:.1f} s for {fault['switch']}, from {record.when(fault['started_at'])}"
    return f"{len(waits_s)} faults, p50 {np.median(waits_s):.2f} s, worst {max(waits_s):.2f} s"


def a_page_stands_while_its_fault_lasts(record: Record) -> Findings:
    faults = [fault for fault in record.faults if _must_page(fault) and fault.get("expect", "alert") == "alert"]
    for fault in faults:
        due_at, paged = record.clock_starts(fault["started_at"]) + LIMIT_S, False
        for alert in _claims_of(record, fault):
            if paged and alert["severity"] != "critical" and due_at < alert["seen_at"] < fault["ended_at"]:
                yield f"{alert['switch']} fell to a warning at {record.when(alert['seen_at'])}"
            paged |= alert["severity"] == "critical"
    return f"{len(faults)} faults"


def a_fault_is_one_alert_that_resolves_after_it(record: Record) -> Findings:
    resolved_at = {event["switch"]: event["seen_at"] for event in record.log if event["state"] == "resolved"}
    waits_s = []
    for fault in record.faults:
        alerts = [alert for alert in _claims_of(record, fault) if alert["state"] == "firing"]
        if len(alerts) > 1:
            yield f"{len(alerts)} alerts for the fault on {fault['switch']}"
        for alert in alerts:
            wait_s = resolved_at.get(alert["switch"], np.inf) - fault["ended_at"]
            if wait_s < 0:
                yield f"{alert['switch']} resolved {-wait_s:.1f} s before its fault ended"
            starts_at = record.clock_starts(fault["ended_at"], RESOLVE_S)
            if starts_at + RESOLVE_S < record.run["ended_at"]:
                waits_s.append(wait_s)
                if fault["ended_at"] + wait_s > starts_at + RESOLVE_S:
                    yield f"{alert['switch']} was open {RESOLVE_S} s after {record.when(fault['ended_at'])}"
    return f"{len(record.faults)} faults; {len(waits_s)} resolved within {max(waits_s, default=0):.0f} s of their end"


def maintenance_holds_an_alert_back(record: Record) -> Findings:
    waits_s = []
    for work in record.chores("maintain"):
        seen_at = min((a["seen_at"] for a in record.firings if a["switch"] == work["switch"]), default=np.inf)
        waits_s.append(seen_at - work["ending_at"])
        if not work["ending_at"] < seen_at < record.clock_starts(work["ended_at"]) + LIMIT_S:
            yield f"maintenance ended at {record.when(work['ended_at'])}, and the alert came at {record.when(seen_at)}"
    return f"{len(waits_s)} alerts came within {max(waits_s):.2f} s of its end" if waits_s else None


def _fault_of(record: Record, alert: dict) -> dict | None:
    """The latest that it fits: congestion if it says so, a faulty link that it names from the far end, or else a
    fault of its own switch."""
    if alert["kind"] == "congestion":
        heavy = (event for event in record.events_of("congestion") if event["rate"] > QUIET_LOSS)
        fitting = [event for event in heavy if fnmatch(alert["switch"], event["switch"])]
    else:
        link = alert["switch"], alert["peer"]
        fitting = [fault for fault in record.faults if link == (fault.get("peer"), fault["switch"])]
        fitting = fitting or [fault for fault in record.faults if alert["switch"] == fault["switch"]]
    begun = [event for event in fitting if event["started_at"] < alert["seen_at"]]
    return max(begun, key=lambda event: event["started_at"], default=None)


def _claims_of(record: Record, fault: dict) -> list[dict]:
    ends = fault["switch"], fault.get("peer")
    return [alert for alert in record.claims if alert["switch"] in ends and _fault_of(record, alert) is fault]


def _must_page(fault: dict) -> bool:
    on_a_port = fault.get("peer", "").startswith("host")
    return fault["kind"] != "congestion" and fault.get("rate", 1) >= PROMISED_LOSS and not on_a_port


def _is_news(record: Record, alert: dict) -> bool:
    """Whether it fires, begins to page, or names another part."""
    if alert["state"] == "firing":
        return True
    before = [event for event in record.history[alert["switch"]] if event["seq"] < alert["seq"]][-1]
    rose = (before["severity"], alert["severity"]) == ("warning", "critical")
    return rose or any(alert[part] != before[part] for part in ("kind", "peer", "chip"))


def _settled(record: Record) -> list[tuple[dict, dict]]:
    """Each fault with what its alert said 10 s after first naming it, if the fault lasted that long."""
    found = []
    for fault in record.faults:
        if claims := _claims_of(record, fault):
            at = record.clock_starts(claims[0]["seen_at"]) + LIMIT_S
            found += [(fault, [alert for alert in claims if alert["seen_at"] <= at][-1])] * int(at < fault["ended_at"])
    return found


def _is_steady(fault: dict) -> bool:
    """Only then is there one rate for an alert to give."""
    return fault["kind"] == "loss" and not fault.keys() & {"chip", "every", "min_bytes", "per_bytes", "burst_ms"}
