"""The files of a record's folder. docs/drills.md describes them."""

from pathlib import Path

SCENARIO = "scenario.yaml"
TOPOLOGY = "topology.json"  # only if the scenario has a fabric from a file
RUN = "run.json"
EVENTS = "events.jsonl"
WIRE = "wire.parquet"
OUTCOMES = "outcomes.parquet"
FINAL_OUTCOMES = "outcomes-final.parquet"
ALERTS = "alerts.jsonl"
FINAL_ALERTS = "alerts-final.jsonl"
ACKS = "acks.jsonl"
COVERAGE = "coverage.jsonl"
COUNTERS = "counters.jsonl"
VERDICT = "verdict.json"
SECOND_OPINION = "judge.txt"
LOGS = "logs"

ALL = (SCENARIO, RUN, EVENTS, WIRE, OUTCOMES, FINAL_OUTCOMES, ALERTS, FINAL_ALERTS, ACKS, COVERAGE, COUNTERS)
OPINIONS = (VERDICT, SECOND_OPINION)


def tracebacks_in(logs: Path) -> dict[str, int]:
    """How many each log in the folder has, for those with any."""
    counts = {log.name: log.read_bytes().count(b"Traceback (most recent call last)") for log in logs.glob("*.log")}
    return {name: count for name, count in sorted(counts.items()) if count}
