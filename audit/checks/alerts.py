"""Promises 2 to 4: an alert for every fault, in time and with true evidence, and none for anything else."""

import numpy as np

from audit.checks import Findings
from audit.record import LIMIT_S, Record, find
from audit.scenario import MAINTAINED, UNMIRRORED

RESOLVE_S = 60
OUTSIDE = 0.2  # of some 37 true 95% intervals, more would miss in about 1 run of 2,000


def no_alert_is_false(record: Record) -> Findings:
    for alert in record.firings:
        if not _fault_of(record, alert):
            yield f"{alert['switch']} had no fault at {record.when(alert['seen_at'])}"
    hosts, mirrors = ("host_stall", "host_down"), ("mirror_loss", "mirror_delay", "mirror_off", "garbage")
    beside = f"{len(record.events_of(*hosts))} host and {len(record.events_of(*mirrors))} mirror or garbage events"
    return f"{len(record.firings)} alerts, beside {beside}"


def no_alert_names_an_unmirrored_switch(record: Record) -> Findings:
    dark = set(UNMIRRORED) | {
        fault["switch"]
        for fault in record.faults
        for off in record.events_of("mirror_off")
        if off["switch"] == fault["switch"]
        and off["started_at"] <= fault["started_at"] <= fault["ended_at"] <= off["ended_at"]
    }
    for alert in record.firings:
        if alert["switch"] in dark:
            yield f"{alert['switch']} was named at {record.when(alert['seen_at'])}"
    return f"{len(dark)} faulty switches without a mirror"


def evidence_is_true(record: Record) -> Findings:
    wire, listed, true = record.wire, 0, 0
    for alert in record.firings:
        culprit, evidence = (_fault_of(record, alert) or alert)["switch"], alert["evidence"]
        rows, found = find(wire["probe_id"], np.array([int(item["probe_id"]) for item in evidence], dtype=np.int64))
        borne_out = {
            item["probe_id"]
            for item, row, sent in zip(evidence, rows, found, strict=True)
            if sent
            and (wire["switch"][row], wire["leg"][row]) == (culprit, item["leg"])
            and culprit in (item["last_seen"], item["next"])
        }
        listed, true = listed + len(evidence), true + len(borne_out)
        if len(borne_out) < max(2, len(evidence) / 2):
            yield f"{culprit} harmed only {len(borne_out)} of its {len(evidence)} probes where the alert says"
        if unmarked := np.sum(found & ~wire["marked"][rows]):
            yield f"{culprit}'s alert lists {unmarked} unmarked probes"
    return f"{true} of {listed} listed probes were harmed by that switch, on that leg, at that boundary"


def alerts_describe_their_fault(record: Record) -> Findings:
    for alert in record.firings:
        if fault := _fault_of(record, alert):
            where = f"{alert['switch']} at {record.when(alert['seen_at'])}"
            if alert["kind"] != fault["kind"].removeprefix("switch_"):
                yield f"{fault['kind']} is called {alert['kind']} on {where}"
            for part in ("chip", "peer"):
                if alert["switch"] == fault["switch"] and alert[part] not in (None, fault.get(part)):
                    yield f"{part} {alert[part]} is blamed, not {fault.get(part)}, on {where}"
            way = fault.get("direction", "any")
            fitting = ("any", "up", "down") if way == "any" else ("any", way)  # `across` says that both were spared
            if (way == "any" or alert["switch"] == fault["switch"]) and alert["direction"] not in fitting:
                yield f"loss on the way {way} is called {alert['direction']} on {where}"
    return f"kind, direction, chip and link of {len(record.firings)} alerts"


def the_interval_holds_the_true_loss(record: Record) -> Findings:
    """Random loss only: a black hole's figure is that of the flows that were pursued."""
    inside = [
        alert["loss"]["low"] <= fault["rate"] <= alert["loss"]["high"]
        for fault in record.events_of("loss")
        for alert in _alerts_of(record, fault)
    ]
    figures = f"{sum(inside)} of {len(inside)} intervals"
    if np.mean(inside) < 1 - OUTSIDE:
        yield f"only {figures}"
    return figures


def every_fault_is_alerted_in_time(record: Record) -> Findings:
    waits_s = []
    for fault in record.faults:
        if fault.get("expect", "alert") == "alert":
            seen_at = min((alert["seen_at"] for alert in _alerts_of(record, fault)), default=np.inf)
            waits_s.append(seen_at - float(record.clock_starts(fault["started_at"])))
            if waits_s[-1] > LIMIT_S:
                yield f"{waits_s[-1]:.1f} s for {fault['switch']}, from {record.when(fault['started_at'])}"
    return f"{len(waits_s)} faults, p50 {np.median(waits_s):.2f} s, worst {max(waits_s):.2f} s"


def a_fault_is_one_alert_that_resolves_after_it(record: Record) -> Findings:
    resolved_at = {event["switch"]: event["seen_at"] for event in record.log if event["state"] == "resolved"}
    waits_s = []
    for fault in record.faults:
        alerts = _alerts_of(record, fault)
        if len(alerts) > 1:
            yield f"{len(alerts)} alerts for the fault on {fault['switch']}"
        for alert in alerts:
            wait_s = resolved_at.get(alert["switch"], np.inf) - fault["ended_at"]
            if wait_s < 0:
                yield f"{alert['switch']} resolved {-wait_s:.1f} s before its fault ended"
            if fault["ended_at"] + RESOLVE_S < record.outage["started_at"]:
                waits_s.append(wait_s)
                if wait_s > RESOLVE_S:
                    yield f"{alert['switch']} was open {RESOLVE_S} s after {record.when(fault['ended_at'])}"
    return f"{len(waits_s)} resolved {min(waits_s):.0f} to {max(waits_s):.0f} s after their faults"


def maintenance_holds_an_alert_back(record: Record) -> Findings:
    at = {row["step"]: row["seen_at"] for row in record.answers["maintenance"]}
    seen_at = min((alert["seen_at"] for alert in record.firings if alert["switch"] == MAINTAINED), default=np.inf)
    if not at["ending"] < seen_at < at["ended"] + LIMIT_S:
        yield f"maintenance ended at {record.when(at['ended'])}, and the alert came at {record.when(seen_at)}"
    return f"the alert came {seen_at - at['ending']:.2f} s after it was ended"


def _fault_of(record: Record, alert: dict) -> dict | None:
    """A faulty link that it names from the far end, or else a fault of its own switch."""
    current = [fault for fault in record.faults if fault["started_at"] < alert["seen_at"] < fault["ended_at"] + LIMIT_S]
    far_end = [fault for fault in current if (alert["switch"], alert["peer"]) == (fault.get("peer"), fault["switch"])]
    own = [fault for fault in current if alert["switch"] == fault["switch"]]
    return next(iter(far_end + own), None)


def _alerts_of(record: Record, fault: dict) -> list[dict]:
    return [alert for alert in record.firings if _fault_of(record, alert) is fault]


CHECKS = [
    no_alert_is_false,
    no_alert_names_an_unmirrored_switch,
    evidence_is_true,
    alerts_describe_their_fault,
    the_interval_holds_the_true_loss,
    every_fault_is_alerted_in_time,
    a_fault_is_one_alert_that_resolves_after_it,
    maintenance_holds_an_alert_back,
]
