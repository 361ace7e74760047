"""What the audit's clients were told, beside what the lab says really happened."""

import json
from collections import defaultdict
from fnmatch import fnmatch
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import yaml

LIMIT_S = 10
AFTERMATH_S = 20  # for this long after its end, something may still be news
PROMISED_LOSS, QUIET_LOSS = 0.001, 0.0002  # from the one up a fault pages; up to the other, nothing does
CLAIMS = ("firing", "updated")
SWITCH_FAULTS = ("loss", "blackhole", "corruption", "switch_down")
STARTING_S = 1  # no store's process has even loaded by then
USUAL_CLUSTER = {"stores": 3, "probers": 2, "analyzers": 3}

Columns = dict[str, np.ndarray]


class Outage(NamedTuple):
    start: float
    end: float
    role: str


def read_columns(path: Path) -> Columns:
    """Sorted by probe ID."""
    table = pq.read_table(path).sort_by("probe_id")
    plain = {field.name: field.type for field in table.schema} | {"probe_id": pa.int64()}
    plain |= {name: kind.value_type for name, kind in plain.items() if pa.types.is_dictionary(kind)}
    return {name: table[name].cast(kind).to_numpy() for name, kind in plain.items()}


def find(sorted_ids: np.ndarray, ids: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each ID's row, and whether it is really there."""
    rows = np.searchsorted(sorted_ids, ids).clip(max=len(sorted_ids) - 1)
    return rows, sorted_ids[rows] == ids


def key_of(event: dict) -> tuple[str, int, float]:
    """A ledger that has gone back uses a `seq` again."""
    return event["switch"], event["seq"], event["at"]


def not_healthy(coverage: dict) -> set[str]:
    return {*coverage["faulty"], *coverage["unobserved"], *coverage["partial"]}


def rack_of(host: str) -> str:
    return host.replace("host", "tor").rpartition("-")[0]


def switches_of(event: dict) -> str:
    """A glob for the switches that it befalls, or for the ToRs of its hosts."""
    if "host" in event:
        return rack_of(event["host"])
    return event.get("switch") or event.get("rack", "")


class Record:
    def __init__(self, folder: Path) -> None:
        drill, self._clients = folder / "drill", folder / "clients"
        self.answers = defaultdict(list, json.loads((self._clients / "answers.json").read_text()))
        self.run = json.loads((drill / "run.json").read_text())
        self.wire = read_columns(drill / "wire.parquet")
        self.logs = drill / "logs"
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
    def outages(self) -> list[Outage]:
        """When the stores had no quorum, or every prober or every analyzer was down."""
        found: list[Outage] = []
        moments = sorted(event[edge] for event in self.failures for edge in ("started_at", "ended_at"))
        has = USUAL_CLUSTER | self.scenario.get("cluster", {})
        too_many_down = {"store": (has["stores"] + 1) // 2, "prober": has["probers"], "analyzer": has["analyzers"]}
        for role, too_many in too_many_down.items():
            for start, end in pairwise(moments):
                during = (event for event in self.failures if event["started_at"] <= start < self._back_at(event))
                if len({node for event in during for node in event["nodes"] if node.startswith(role)}) >= too_many:
                    goes_on = found and (found[-1].role, found[-1].end) == (role, start)
                    found.append(Outage(found.pop().start if goes_on else start, end, role))
        for restore in self.chores("restore"):  # empty stores wait for it
            emptied = max(outage for outage in found if outage.role == "store" and outage.start < restore["started_at"])
            found[found.index(emptied)] = emptied._replace(end=restore["ended_at"])
        return sorted(found)

    def _back_at(self, failure: dict) -> float:
        """A store that returns without its disk may not vote before it has a copy, for which it needs both others."""
        end = failure["ended_at"]
        if not failure["process"].startswith("store") or failure.get("disk", "kept") == "kept":
            return end
        stores = (event for event in self.failures if event["process"].startswith("store"))
        return max([end, *(event["ended_at"] for event in stores if end < event["started_at"] < end + STARTING_S)])

    @cached_property
    def losses(self) -> list[tuple[float, float]]:
        """From when until when the writes were made that no disk kept. Only a run that means to has any."""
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

    def open_alert(self, switch: str, at: float) -> dict | None:
        """What the switch's alert said at that moment, if one was open."""
        last = next((event for event in reversed(self.history[switch]) if event["seen_at"] <= at), None)
        return last if last and last["state"] in CLAIMS else None

    @cached_property
    def racks_with_hosts_off(self) -> set[str]:
        dropped = np.isin(self.wire["event"], [event["index"] for event in self.events_of("host_off")])
        return set(self.wire["switch"][dropped])

    def disturbed(self, switch: str, events: list[dict]) -> bool:
        """Whether one of the events befell it. What befalls every rack all day excuses none."""
        return any(fnmatch(switch, glob) for glob in map(switches_of, events) if glob not in ("*", "tor-*"))

    def clock_starts(self, at, limit_s: float = LIMIT_S):
        """A deadline starts afresh after an outage; fewer failed nodes excuse nothing."""
        for start, end, _ in self.outages:
            at = np.where((at + limit_s > start) & (at < end), end, at)
        return at

    def when(self, at: float) -> str:
        failed = [
            f"{'stutter' if 'every' in event else event['kind']} {event['process']}"
            for event in self.failures
            if event["started_at"] <= at <= event["ended_at"] + 2
        ]
        return f"second {at - self.run['started_at']:.1f}" + "".join(f" ({failure})" for failure in failed)
