"""What the audit's clients were told, beside what the lab says really happened."""

import json
from collections import defaultdict
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import yaml

from hopsight.base.records import Outcome
from hopsight_lab.audit.as_drill import strict_record
from hopsight_lab.checks.downtime import Downtime, Spans
from hopsight_lab.record import record as drills
from hopsight_lab.record.reading import sorted_columns

LIMIT_S = 10
CLAIMS = ("firing", "updated")
SWITCH_FAULTS = ("loss", "blackhole", "corruption", "switch_down")

Columns = dict[str, np.ndarray]


class Outage(NamedTuple):
    start: float
    end: float
    role: str


def read_columns(path: Path, names: list[str] | None = None) -> Columns:
    """A file's columns, sorted by probe ID. Outcomes become codes, since as text a full-size run's take tens of GB."""
    columns = sorted_columns(path, {"outcome": list(Outcome.__members__)}, 0, names)
    if "outcome" in columns and np.any(columns["outcome"] == drills.NULL):
        raise ValueError(f"{path.name} has a row whose outcome is none of the documented ones")
    return columns | {"probe_id": columns["probe_id"].view(np.int64)}


def key_of(event: dict) -> tuple[str, int, float]:
    """What tells one alert event from all others. A ledger that has gone back uses a `seq` again."""
    return event["switch"], event["seq"], event["at"]


def not_healthy(coverage: dict) -> set[str]:
    return {*coverage["faulty"], *coverage["unobserved"], *coverage["partial"]}


class Record:
    def __init__(self, folder: Path) -> None:
        drill, self._clients = folder / "drill", folder / "clients"
        self.answers = defaultdict(list, json.loads((self._clients / "answers.json").read_text()))
        self.run = json.loads((drill / "run.json").read_text())
        self.wire = read_columns(drill / "wire.parquet", ["probe_id", "sent_at", "marked"])
        self._drill, self.logs = drill, drill / "logs"
        self.scenario = yaml.safe_load((drill / "scenario.yaml").read_text())
        self.sample, self.unmirrored = self.scenario["record"]["sample"], self.scenario["fabric"].get("unmirrored", [])
        planned = self.scenario["events"]
        done = map(json.loads, (drill / "events.jsonl").read_text().splitlines())
        self.events = [planned[event["index"]] | event for event in done]
        self.faults = self.events_of(*SWITCH_FAULTS)
        self.outage = next(event for event in self.events if event.get("process") == "all")
        self._feeds: dict[str, Columns] = {}

    def events_of(self, *kinds: str) -> list[dict]:
        return [event for event in self.events if event["kind"] in kinds]

    def chores(self, *kinds: str) -> list[dict]:
        return [row for row in self.answers["chores"] if row["do"] in kinds]

    @cached_property
    def failures(self) -> list[dict]:
        return self.events_of("kill", "pause", "cut")

    @cached_property
    def as_drill(self) -> drills.Record:
        return strict_record(self._drill, self.answers, self.log)

    @cached_property
    def outages(self) -> list[Outage]:
        """When the stores had no quorum, or every prober or every analyzer was down."""
        downtime, zero = Downtime(self.as_drill), self.run["started_at"]
        spans = {"store": downtime.no_quorum, "prober": downtime.all_probers, "analyzer": downtime.all_analyzers}
        return sorted(Outage(zero + start, zero + end, role) for role in spans for start, end in spans[role].joined())

    @cached_property
    def losses(self) -> list[tuple[float, float]]:
        """The spans in which writes were made that no disk kept. Only a run that means to has any."""
        backups, restores = self.chores("back_up"), self.chores("restore")
        found = [(made["started_at"], used["ended_at"]) for made, used in zip(backups, restores, strict=True)]
        for away in self.events_of("kill"):
            others = [event for event in self.failures if away["started_at"] < event["started_at"] < away["ended_at"]]
            if away["process"].startswith("store") and sum(event.get("disk") == "old" for event in others) == 2:
                found.append((away["started_at"], away["ended_at"]))
        return sorted(found)

    def outcomes(self, reader: str) -> Columns:
        if reader not in self._feeds:
            self._feeds[reader] = read_columns(self._clients / f"{reader}.parquet")
        return self._feeds[reader]

    def alerts(self, reader: str) -> list[dict]:
        return [row["event"] | {"seen_at": row["seen_at"]} for row in self.answers[f"alerts/{reader}"]]

    @cached_property
    def log(self) -> list[dict]:
        """Every alert event in the feed's order, with the time at which any client first had it."""
        first: dict[tuple, dict] = {}
        rows = self.alerts("pinned-0") + self.alerts("pinned-1") + self.alerts("hopping")
        for event in sorted(rows, key=lambda event: event["seen_at"]):
            first.setdefault(key_of(event), event)
        return list(first.values())

    @cached_property
    def firings(self) -> list[dict]:
        return [event for event in self.log if event["state"] == "firing"]

    @cached_property
    def claims(self) -> list[dict]:
        """The events that say what is wrong."""
        return [event for event in self.log if event["state"] in CLAIMS]

    @cached_property
    def history(self) -> dict[str, list[dict]]:
        """Each switch's events, less the acknowledgements."""
        found = defaultdict(list)
        for event in self.log:
            if event["state"] != "acknowledged":
                found[event["switch"]].append(event)
        return found

    def clock_starts(self, at, limit_s: float = LIMIT_S):
        """When the deadline for each of those times starts to run. A deadline starts afresh after an outage; fewer
        failed nodes excuse nothing."""
        return Spans(tuple((start, end) for start, end, _ in self.outages)).clock_starts(at, limit_s)

    def when(self, at: float) -> str:
        failed = [
            f"{'stutter' if 'every' in event else event['kind']} {event['process']}"
            for event in self.failures
            if event["started_at"] <= at <= event["ended_at"] + 2
        ]
        return f"second {at - self.run['started_at']:.1f}" + "".join(f" ({failure})" for failure in failed)
