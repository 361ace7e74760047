"""Recovery, maintenance, disks, the archive, the topology, the operator's limits, and strangers."""

import json
from collections import Counter

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.chores import SAMPLE
from hopsight_lab.audit.record import LIMIT_S, Record
from hopsight_lab.checks.coverage import FRESH_S
from hopsight_lab.checks.precision import alerts_for
from hopsight_lab.record.files import tracebacks_in
from hopsight_lab.record.record import find

RECOVERY_S = 15  # no document says how soon
RELOAD_S = 30  # nor this: "a few seconds more than a start"
FEW_S = 5
ARCHIVED_S = 60
PLANNED_GAPS = ("restore", "change_topology", "unmount_archive")


def no_node_crashes(record: Record) -> Findings:
    for log in record.run["crashes"]:
        yield f"the process of {log} ended by itself"
    for log, tracebacks in tracebacks_in(record.logs).items():
        yield f"{log} has {tracebacks} tracebacks"
    return f"{sum(len(failure['nodes']) for failure in record.failures)} failures of nodes"


def the_cluster_is_ready_again_by_itself(record: Record) -> Findings:
    troubles, waits_s = record.failures + record.chores(*PLANNED_GAPS), []
    ready = [row["seen_at"] for row in record.answers["status"] if row["body"]["ready"]]
    for end in (trouble["ended_at"] for trouble in troubles):
        back_at = min((at for at in ready if at > end), default=np.inf)
        if not any(other["started_at"] < end + RECOVERY_S and other["ended_at"] > end for other in troubles):
            waits_s.append(back_at - end)
            if waits_s[-1] > RECOVERY_S:
                yield f"it took {waits_s[-1]:.1f} s from {record.when(end)}"
    return f"{len(waits_s)} times, within {max(waits_s):.1f} s"


def one_failed_node_blinds_nothing(record: Record) -> Findings:
    """Blind at one api node is no blindness while the other sees."""
    gaps = [(o.start, o.end + RECOVERY_S) for o in record.outages]
    for chore in record.chores(*PLANNED_GAPS):
        start, end = chore["started_at"], chore["ended_at"] + RELOAD_S + RECOVERY_S
        if chore["do"] == "change_topology":  # one gap, "a few seconds more than a start", and none for a broken file
            blind = (row["seen_at"] for row in record.answers["coverage"] if row["body"]["blind"])
            start = min((at - 0.001 for at in blind if at > chore["ended_at"]), default=end)
            end = min(end, start + record.run["ready_after_s"] + FEW_S)
        gaps.append((start, end))
    readings = [row for row in record.answers["coverage"] if row["seen_at"] < record.run["ended_at"]]
    readings = [row for row in readings if not any(a < row["seen_at"] < b for a, b in gaps)]
    seeing = np.array([row["seen_at"] for row in readings if not row["body"]["blind"]])
    for row in readings:
        if row["body"]["blind"] and np.abs(seeing - row["seen_at"]).min() > 0.6:
            yield f"{row['node']} is blind, and no node sees, at {record.when(row['seen_at'])}"
    return f"{len(readings)} readings"


def an_outage_is_called_blindness(record: Record) -> Findings:
    looked_at = 0
    for start, end, role in record.outages:
        for row in record.answers["coverage"]:
            if start + FRESH_S < row["asked_at"] and row["seen_at"] < end:
                looked_at += 1
                if not row["body"]["blind"] or (role == "store" and not row["body"]["stale"]):
                    yield f"{row['node']} does not say that it is blind at {record.when(row['seen_at'])}"
    return f"{looked_at} readings" if looked_at else None


def a_confirmed_change_of_maintenance_stands(record: Record) -> Findings:
    chores = record.chores("toggle_maintenance", "hedge_maintenance")
    for chore in chores:
        for row in chore["readings"]:
            if row["note"] != row["wanted"]:
                yield f"it reads {row['note']} after {row['wanted']} was confirmed, at {record.when(row['seen_at'])}"
    refused = sum(row["code"] == 409 for chore in chores for row in chore.get("requests", []))
    changes, readings = sum(chore["changes"] for chore in chores), sum(len(chore["readings"]) for chore in chores)
    return f"{changes} changes, {readings} readings; {refused} requests refused as late" if chores else None


def a_damaged_disk_needs_nobody_and_empty_stores_wait(record: Record) -> Findings:
    """The damaged store must be of use when the next one fails."""
    for damage in record.chores("damage_disk"):
        if damage["needed_a_person"]:
            yield f"the stores waited for `give-up-store` until {record.when(damage['ended_at'])}"
        after = next(failure for failure in record.failures if failure["started_at"] > damage["started_at"])
        start, end = after["started_at"] + FRESH_S, after["ended_at"]
        if not damage["files"] or not any(
            start < row["asked_at"] < row["seen_at"] < end for row in record.answers["listings"]
        ):
            yield f"{damage['files']} files were damaged, and there was no ledger from {record.when(start)}"
    for restore in record.chores("restore"):
        start = max(outage.start for outage in record.outages if outage.start < restore["started_at"])
        if any(
            start + 1 < row["asked_at"] < row["seen_at"] < restore["started_at"] for row in record.answers["listings"]
        ):
            yield f"empty stores served a ledger before {record.when(restore['started_at'])}"
    damaged, empty = len(record.chores("damage_disk")), 3 * len(record.chores("restore"))
    return f"{damaged} damaged disk, and {empty} empty ones" if damaged or empty else None


def a_spoilt_file_is_a_hole_that_is_told(record: Record) -> Findings:
    for chore in record.chores("spoil_archive"):
        before, spoilt, after = (set(chore[when]["ids"]) for when in ("before", "spoilt", "after"))
        if before - spoilt and not chore["spoilt"]["holes"]:
            yield f"the feed skipped {len(before - spoilt)} sampled outcomes"
        if chore["query_code"] != 3:
            yield f"`query` exited {chore['query_code']}"
        if before - after or chore["after"]["holes"]:
            yield "the hole did not close when the file was put back"
        return f"{chore['spoilt']['holes']} hole, of {len(before - spoilt)} sampled outcomes"
    return None


def query_counts_everything_once(record: Record) -> Findings:
    for chore in record.chores("query"):
        if chore["outcomes"]["code"] or chore["alerts"]["code"]:
            yield f"it failed: {chore['outcomes']['err']}{chore['alerts']['err']}"
        outcomes, alerts = (list(map(json.loads, chore[view]["out"].splitlines())) for view in ("outcomes", "alerts"))
        ids, feed = np.sort([int(row["probe_id"]) for row in outcomes]), record.outcomes("again")["probe_id"]
        if repeats := np.sum(ids[1:] == ids[:-1]):
            yield f"{repeats} probes are counted twice"
        old = record.wire["probe_id"][record.wire["sent_at"] < chore["started_at"] - ARCHIVED_S]
        if missing := np.sum(~find(np.intersect1d(old[old % SAMPLE == 0], feed), ids)[1]):
            yield f"{missing} probes of the feed are left out"
        counted = Counter((row["switch"], row["seq"]) for row in alerts)
        due = {
            (event["switch"], event["seq"]) for event in record.alerts("again") if event["at"] < chore["started_at"] - 1
        }
        if wrong := [key for key in due if counted[key] != 1]:
            yield f"{len(wrong)} alert events are not counted once"
        return f"{len(ids):,} sampled outcomes and {len(alerts)} alert events"
    return None


def a_full_ledger_stops_probing_says_so_and_resumes(record: Record) -> Findings:
    for chore in record.chores("unmount_archive"):
        end, sent_at = chore["ended_at"], record.wire["sent_at"]
        said = [r["seen_at"] for r in record.answers["status"] if "probing is stopped" in str(r["body"]["troubles"])]
        said = [at for at in said if chore["started_at"] < at < end]  # the backlog after a restore can stop it too
        if not said:
            yield "status never said that probing had stopped"
        elif sent := np.sum((sent_at > min(said) + FRESH_S) & (sent_at < end)):
            yield f"{sent} probes were sent after it said so"
        if (wait_s := sent_at[sent_at > end].min(initial=np.inf) - end) > RECOVERY_S:
            yield f"probing resumed after {wait_s:.1f} s"
        return f"1 stop; it resumed in {wait_s:.1f} s"
    return None


def a_new_topology_is_taken_up_and_a_broken_one_refused(record: Record) -> Findings:
    for chore in record.chores("change_topology"):
        start, end = chore["started_at"], chore["ended_at"]
        if not all(row["body"]["ready"] for row in record.answers["status"] if start < row["seen_at"] < end):
            yield "it was not ready beside the broken file"
        shown = (
            row["seen_at"] for row in record.answers["switches"] if "no_mirror_session" in row["body"][chore["switch"]]
        )
        if (wait_s := min(shown, default=np.inf) - end) > RELOAD_S:
            yield f"the new file showed after {wait_s:.1f} s"
        drill, zero = record.as_drill, record.run["started_at"]
        for fault in drill.faults:
            lasts = zero + fault.start + LIMIT_S < start and end + RELOAD_S < zero + fault.end
            if lasts and not all(alerts_for(drill, fault, at - zero) for at in np.arange(start, end + RELOAD_S)):
                yield f"the alert for {fault} did not stay open"
        return f"1 broken file; the new one showed in {wait_s:.1f} s"
    return None


def bad_input_gets_one_line_and_exit_2(record: Record) -> Findings:
    commands = [command for chore in record.chores("mistype") for command in chore["commands"]]
    for command in commands:
        if command["code"] != 2 or len(command["err"].strip().splitlines()) != 1:
            yield f"`hopsight {' '.join(command['words'])}` exited {command['code']}: {command['err']!r}"
    return f"{len(commands)} commands" if commands else None


def only_a_token_gets_in(record: Record) -> Findings:
    for chore in record.chores("try_tokens"):
        for row in chore["answers"]:
            if row["code"] != row["wanted"]:
                yield f"{row['request']} got {row['code']}, not {row['wanted']}"
        if chore["starts_unprotected"]:
            yield "an api node off loopback was not refused for its lack of tokens"
        if names := {event["by"] for event in record.log if event["state"] == "acknowledged"} - {"audit", "drill"}:
            yield f"acknowledgements bear the names {sorted(names)}, which are no token's"
        return f"{len(chore['answers'])} requests"
    return None


def no_stranger_gets_into_a_store_or_transport(record: Record) -> Findings:
    for chore in record.chores("try_ports"):
        for port in chore["let_in"]:
            yield f"port {port} let a stranger in"
        return f"{chore['ports']} ports, each also sent junk"
    return None
