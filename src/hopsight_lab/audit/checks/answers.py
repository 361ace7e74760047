"""What `between` said of jobs, `drain-check` of a drain that is unsafe, and `delay` of pauses."""

from math import inf

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Record
from hopsight_lab.checks.limits import AFTERMATH_S


def a_label_stands_and_keeps_its_start_and_end(record: Record) -> Findings:
    jobs = record.chores("run_job")
    for job in jobs:
        if set(job["listed"]) != {job["hosts"]} or any(job["listed_after"]):
            yield f"the job on {job['rack']} was listed with {job['listed']} hosts, and then {job['listed_after']}"
        for answer in job["answers"]:
            ends = (answer["since"], *job["set_between"]), (answer["until"], *job["removed_between"])
            if answer["hosts"] != job["hosts"] or not all(asked <= at <= confirmed for at, asked, confirmed in ends):
                span = f"from {record.when(answer['since'])} to {record.when(answer['until'])}"
                yield f"the job on {job['rack']} is said to have had {answer['hosts']} hosts, {span}"
    return f"{len(jobs)} jobs, each also read after everything was killed" if jobs else None


def between_is_true_of_each_job(record: Record) -> Findings:
    """It is not `clear` beside a fault or across an outage, and blames the network only for a fault at the rack."""
    verdicts = []
    for job in record.chores("run_job"):
        start, end = job["set_between"][1], job["removed_between"][0]
        own = [(f["started_at"], f["ended_at"]) for f in record.faults if f["switch"] == job["rack"]]
        troubles = own + [(outage.start, outage.end) for outage in record.outages]
        is_troubled = any(min(end, until) - max(start, since) > LIMIT_S for since, until in troubles)
        for verdict in (answer["verdict"] for answer in job["answers"]):
            verdicts.append(verdict)
            if (verdict == "clear" and is_troubled) or (verdict == "network" and not own):
                yield f"`{verdict}` for the job on {job['rack']}, from {record.when(start)}"
    return _counted(verdicts)


def an_unsafe_drain_is_never_called_safe(record: Record) -> Findings:
    answers = [answer for chore in record.chores("ask_to_drain") for answer in chore["answers"]]
    for answer in answers:
        if answer["verdict"] == "safe":
            yield f"`safe` at {record.when(answer['asked_at'])}"
    return _counted([answer["verdict"] for answer in answers])


def a_pause_is_named_at_its_own_port_and_in_time(record: Record) -> Findings:
    readings, storms, waits_s = [it for chore in record.chores("watch_pauses") for it in chore["readings"]], {}, []
    for storm in record.events_of("pfc_storm"):
        storms[storm["switch"], storm["peer"]] = start, _ = storm["started_at"], storm["ended_at"]
        named = (it["seen_at"] for it in readings if [storm["switch"], storm["peer"]] in it["ports"])
        waits_s.append(min(named, default=inf) - start)
        if waits_s[-1] > LIMIT_S:
            yield f"{waits_s[-1]:.1f} s for the storm at {storm['peer']}, from {record.when(start)}"
    for reading in readings:
        for switch, peer in reading["ports"]:
            start, end = storms.get((switch, peer), (inf, inf))
            if not start < reading["seen_at"] < end + AFTERMATH_S:
                yield f"a pause is said to begin at {switch}:{peer} at {record.when(reading['seen_at'])}"
    return f"{len(storms)} storms, named within {max(waits_s):.1f} s; {len(readings)} readings" if storms else None


def _counted(verdicts: list[str]) -> str | None:
    return ", ".join(f"{verdicts.count(verdict)} `{verdict}`" for verdict in sorted(set(verdicts))) or None
