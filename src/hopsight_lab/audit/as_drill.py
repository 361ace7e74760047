"""What the audit's clients were told, as a drill's record, so that the drills' checks can be run on it."""

import math
from dataclasses import replace
from pathlib import Path

import numpy as np

from hopsight.base.records import AlertEvent
from hopsight_lab.record.reading import read_record
from hopsight_lab.record.record import Alert, Episode, Reading, Record, SeenOutcomes
from hopsight_lab.scenario.schema import parse_event

STARTING_S = 1.0  # no store's process has even loaded by then


def strict_record(drill: Path, answers: dict[str, list[dict]], log: list[dict]) -> Record:
    """A drill's record of which only the ground truth is the drill's own. It has no outcomes: a check takes those of
    the readers that it is about."""
    truth, chores = read_record(drill), answers["chores"]
    zero, unread = truth.run.started_at, SeenOutcomes(np.zeros(0, np.uint64), np.zeros(0, int), np.zeros(0))
    again = [row["event"] for row in answers["alerts/again"]]
    # The readers stop one by one, so the second reading is owed only what had come by the end of the run.
    again += [event for event in log[len(again) :] if event["seen_at"] >= truth.run.ended_at]
    episodes = [_until_restored(until_it_may_vote(episode, truth), chores, zero) for episode in truth.episodes]
    return replace(
        truth,
        episodes=episodes + _maintenance(truth, chores),
        outcomes=unread,
        final_outcomes=unread,
        alerts=[_alert(event, event["seen_at"], zero) for event in log],
        final_alerts=[_alert(event, math.inf, zero) for event in again],
        acks=[
            (row["switch"], row["event"]["seq"])
            for row in answers["acks"]
            if row["code"] == 200 and row["seen_at"] < truth.run.ended_at
        ],
        coverage=[_reading(row, chores, zero) for row in answers["coverage"]],
        is_strict=True,
    )


def seen_outcomes(feed: dict[str, np.ndarray], zero: float) -> SeenOutcomes:
    order = np.argsort(feed["probe_id"], kind="stable")
    return SeenOutcomes(feed["probe_id"][order].view(np.uint64), feed["outcome"][order], feed["seen_at"][order] - zero)


def _alert(event: dict, seen_at: float, zero: float) -> Alert:
    return replace(Alert.of(AlertEvent.model_validate(event), seen_at - zero), written_at=event["at"] - zero)


def _reading(row: dict, chores: list[dict], zero: float) -> Reading:
    """A reading without the notices that the audit's own chores may cause, which have checks of their own."""
    body = row["body"]
    changing = (chore["switch"] for chore in chores if chore["do"] in ("toggle_maintenance", "hedge_maintenance"))
    own = {("maintenance", switch) for switch in changing}
    notices = frozenset((notice["kind"], notice["switch"]) for notice in body["notices"] if notice["kind"] != "blind")
    return Reading(
        seen_at=row["seen_at"] - zero,
        faulty=frozenset(body["faulty"]),
        unobserved=frozenset(body["unobserved"]),
        partial=frozenset(body["partial"]),
        notices=notices - own,
        took_s=row["seen_at"] - row["asked_at"],
        lacks_ledger=body["blind"] and body["stale"],
    )


def _maintenance(truth: Record, chores: list[dict]) -> list[Episode]:
    """The chores' maintenance, from when each was confirmed until its end was asked for."""
    found: list[Episode] = []
    for chore in (chore for chore in chores if chore["do"] == "maintain"):
        fields = {"at": max(0, chore["started_at"] - truth.run.started_at), "switch": chore["switch"]}
        spec, index = parse_event(fields | {"kind": "maintenance"}, "a chore"), len(truth.scenario.events) + len(found)
        start, end = chore["confirmed_at"] - truth.run.started_at, chore["ending_at"] - truth.run.started_at
        found.append(Episode(index, spec, start, end, truth.layout.place_of(spec)))
    return found


def until_it_may_vote(episode: Episode, truth: Record) -> Episode:
    """One of three stores that returns without its disk may not vote before it has a copy, and needs both others for
    that. The audit brings this about on purpose, and then wants what is due in any outage. A drill excuses nothing."""
    stores = [failure for failure in truth.failures if failure.spec.process.startswith("store")]
    if episode not in stores or episode.spec.disk == "kept" or truth.scenario.cluster.stores > 3:
        return episode
    ends = (other.end for other in stores if episode.end < other.start < episode.end + STARTING_S)
    return replace(episode, end=max(ends, default=episode.end))


def _until_restored(episode: Episode, chores: list[dict], zero: float) -> Episode:
    """Lengthens an emptied store's failure until the restore that it waits for."""
    if getattr(episode.spec, "disk", None) != "empty" or not episode.spec.process.startswith("store"):
        return episode
    restored = (chore["ended_at"] - zero for chore in chores if chore["do"] == "restore")
    return replace(episode, end=min((at for at in restored if at > episode.end), default=episode.end))
