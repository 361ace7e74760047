"""What the pager and the API's clients get while the stores have no quorum."""

from math import inf

import numpy as np

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import LIMIT_S, Outage, Record
from hopsight_lab.checks.coverage import FRESH_S

LONG_S = 20  # in a shorter outage a page may come only after it, and still in time
PAUSE_S = 2.2  # a batch that was lent just before the request may still be sent


def a_fault_pages_in_time_without_the_stores(record: Record) -> Findings:
    """From its onset to the pager, with no allowance for the outage, its start or its end."""
    waits_s, unconfirmed = [], 0
    for start, end, _ in _long_outages(record):
        end = min([end, *(it["started_at"] for it in record.chores("pause_without_stores") if start < it["ended_at"])])
        for fault in (fault for fault in record.faults if start - LIMIT_S < fault["started_at"] < end):
            pages = [page for page in _pages(record, "SwitchFault") if page["switch"] == fault["switch"]]
            waits_s.append(min((page["seen_at"] for page in pages), default=inf) - fault["started_at"])
            if not 0 < waits_s[-1] <= LIMIT_S:
                yield f"{waits_s[-1]:.1f} s for {fault['switch']}, from {record.when(fault['started_at'])}"
            for page in (page for page in pages if start + FRESH_S < page["seen_at"] < end):
                unconfirmed += 1
                if "unconfirmed" not in page["annotations"]:
                    yield f"the page for {fault['switch']} is not marked unconfirmed"
    if not waits_s:
        return None
    return (
        f"{len(waits_s)} faults, p50 {np.median(waits_s):.1f} s, worst {max(waits_s):.1f} s; {unconfirmed} unconfirmed"
    )


def nothing_is_confirmed_without_the_stores(record: Record) -> Findings:
    requests = [request for chore in record.chores("ask_without_stores") for request in chore["requests"]]
    all_clears = _pages(record, "SwitchFault", "resolved")
    news = {
        "an alert event": record.log,
        "a webhook's event": record.answers["webhook/picky"],
        "an all-clear": all_clears,
    }
    news["a change"] = [request for request in requests if request["code"] != 503]
    for start, end, _ in _long_outages(record):
        for what, rows in news.items():
            for at in (row["seen_at"] for row in rows if start + FRESH_S < row["seen_at"] < end):
                yield f"{what} came at {record.when(at)}"
    for chore in record.chores("ask_without_stores"):
        if chore["switch"] in chore["in_maintenance"]:
            yield "a maintenance that was refused began once the stores were back"
    return f"{len(requests)} requests for changes, and every feed" if requests else None


def a_pause_without_the_stores_fails_and_stops_the_probes(record: Record) -> Findings:
    for pause in record.chores("pause_without_stores"):
        end = min(outage.end for outage in _long_outages(record) if outage.end > pause["started_at"])
        sent_at = record.wire["sent_at"]
        last_at = sent_at[sent_at < end].max()
        if not pause["code"]:
            yield "the command succeeded"
        if last_at < pause["started_at"]:
            yield "no probe was being sent even before it"
        if last_at > min(pause["ended_at"] + PAUSE_S, end - PAUSE_S):
            yield f"a probe left at {record.when(last_at)}"
        return f"the last probe left {last_at - pause['started_at']:.1f} s after the command began"
    return None


def the_page_for_blindness_names_the_ledger(record: Record) -> Findings:
    outages, blind = _long_outages(record), _pages(record, "HopsightBlind")
    pages = [page for page in blind if any(start < page["seen_at"] < end for start, end, _ in outages)]
    for page in pages:
        if "ledger" not in page["annotations"]["summary"]:
            yield f"it says only: {page['annotations']['summary']}"
    return f"{len(pages)} pages" if pages else None


def _long_outages(record: Record) -> list[Outage]:
    """Only those in which every api node runs."""
    down = [it for it in record.failures if any(node.startswith("api") for node in it["nodes"])]
    long = [outage for outage in record.outages if outage.role == "store" and outage.end - outage.start > LONG_S]
    return [it for it in long if not any(api["started_at"] < it.end and it.start < api["ended_at"] for api in down)]


def _pages(record: Record, name: str, status: str = "firing") -> list[dict]:
    wanted = "network", name, status
    return [row for row in record.answers["pages"] if (row["receiver"], row["alertname"], row["status"]) == wanted]
