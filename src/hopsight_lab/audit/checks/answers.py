"""What `between` said of jobs, and `drain-check` of a drain that is unsafe."""

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Record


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


def _counted(verdicts: list[str]) -> str | None:
    return ", ".join(f"{verdicts.count(verdict)} `{verdict}`" for verdict in sorted(set(verdicts))) or None
