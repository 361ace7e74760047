"""After a restore, or when both disks that held a write are lost: what must stand, and who must be told."""

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.checks.outcomes import PINNED
from hopsight_lab.audit.record import LIMIT_S, Record, key_of
from hopsight_lab.record.record import find

READERS = ("pinned-0", "pinned-1", "hopping")


def only_what_no_disk_kept_is_lost(record: Record) -> Findings:
    for chore in record.chores("back_up", "restore"):
        if chore["code"]:
            yield f"{chore['do']} exited {chore['code']}: {chore['err']}"
    kept = {key_of(event) for event in record.alerts("again")}
    for event in record.log:
        made, read = event["at"], event["seen_at"]
        if key_of(event) not in kept and not any(a < read < b + LIMIT_S and made < b for a, b in record.losses):
            yield f"event {event['seq']} of {event['switch']}, read at {record.when(event['seen_at'])}, is gone"
    live, again = record.outcomes(PINNED[0]), record.outcomes("again")
    rows, found = find(live["probe_id"], again["probe_id"])
    due = ~_may_be_lost(record, live["seen_at"]) & (live["seen_at"] < record.run["ended_at"])
    if gone := np.sum(due & ~(found & (again["outcome"][rows] == live["outcome"]))):
        yield f"{gone} outcomes are gone or changed"
    return f"{len(kept)} alert events and {due.sum():,} outcomes stood through {len(record.losses)} losses"


def no_probe_id_is_used_twice_and_every_other_probe_has_one_outcome(record: Record) -> Findings:
    ids, again = record.wire["probe_id"], record.outcomes("again")["probe_id"]
    for what, column in (("on the wire", ids), ("in the feed", again)):
        if repeats := np.sum(column[1:] == column[:-1]):
            yield f"{repeats} IDs are {what} twice"
    due = (ids % record.sample == 0) & ~_may_be_lost(record, record.wire["sent_at"])
    if len(missing := record.wire["sent_at"][due & ~find(ids, again)[1]]):
        yield f"{len(missing)} probes have no outcome, the first sent at {record.when(missing.min())}"
    return f"{len(ids):,} probes"


def a_reader_is_told_and_skips_nothing(record: Record) -> Findings:
    """Each reader of alerts drops what it is told is void, and must then hold just what a new reader gets."""
    final = [key_of(event) for event in record.alerts("again")]
    for reader in READERS:
        read, standing, done = [key_of(event) for event in record.alerts(reader)], list[tuple](), 0
        for told in (row for row in record.answers["went_back"] if row["reader"] == f"alerts/{reader}"):
            standing += read[done : told["had_read"]]
            standing, done = standing[: len(standing) - told["void"]], told["had_read"]
        standing += read[done:]
        if standing[: len(final)] != final[: len(standing)] or len(standing) < len(final) - 2:
            yield f"{reader} is left with {len(standing)} events that are not the feed's {len(final)}"
    again = record.outcomes("again")
    for reader in PINNED:
        due = again["probe_id"][again["seen_at"] < record.run["ended_at"]]
        if skipped := np.sum(~find(due, record.outcomes(reader)["probe_id"])[1]):
            yield f"{reader} skipped {skipped} outcomes"
    for away in record.chores("hold_cursors"):
        if set(away["codes"].values()) != {410}:
            yield f"cursors from {record.when(away['started_at'])}, which is lost, got {away['codes']}"
    return f"{len(READERS) + len(PINNED)} readers that stayed, and {len(record.chores('hold_cursors'))} that were away"


def a_webhook_ends_up_with_the_open_alerts(record: Record) -> Findings:
    """Follows the webhook as the runbook says a receiver should, and looks once each loss has had time to be told."""
    for _, end in record.losses:
        at, last, open_now = end + 2.5 * LIMIT_S, dict[str, tuple](), set[str]()
        for row in record.answers["webhook/steady"]:
            data = row["data"]
            if row["code"] != 200 or row["seen_at"] > at:
                continue
            if row["type"].startswith("ledger."):
                open_now = {alert["switch"] for alert in data["open"]}
            elif (place := (data.get("generation", 0), data["seq"])) > last.get(data["switch"], ()):
                last[data["switch"]] = place
                (open_now.discard if data["state"] == "resolved" else open_now.add)(data["switch"])
        near = [row for row in record.answers["listings"] if abs(row["seen_at"] - at) < LIMIT_S / 2]
        listed = [{switch for switch, _ in row["listed"]} for row in near]
        if open_now not in listed:
            yield f"it differs from /alerts in {sorted(open_now ^ listed[-1])} at {record.when(at)}"
    return f"{len(record.losses)} losses"


def a_lasting_fault_is_alerted_again(record: Record) -> Findings:
    waits_s, kept = [], {key_of(event) for event in record.alerts("again")}
    for _, end in record.losses:
        for fault in record.faults:
            if fault["started_at"] < end and end + 2 * LIMIT_S < fault["ended_at"]:
                standing = (
                    a["seen_at"] for a in record.firings if a["switch"] == fault["switch"] and key_of(a) in kept
                )
                waits_s.append(max(0, min(standing, default=np.inf) - end))
                if waits_s[-1] > LIMIT_S:
                    yield f"{waits_s[-1]:.1f} s for {fault['switch']}, from {record.when(end)}"
    return f"{len(waits_s)} faults, within {max(waits_s, default=0):.1f} s"


def _may_be_lost(record: Record, at):
    return np.any([(start < at) & (at < end) for start, end in record.losses], axis=0)
