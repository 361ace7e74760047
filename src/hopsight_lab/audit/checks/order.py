"""Promise 5, and what the API says of the alert feed, the list of open alerts and acknowledgements."""

from collections import defaultdict

from hopsight_lab.audit.checks import Findings
from hopsight_lab.audit.record import Record


def every_reader_gets_the_same_events_once(record: Record) -> Findings:
    readers = ("pinned-0", "pinned-1", "hopping", "again")
    feeds = {reader: [row["event"] for row in record.answers[f"alerts/{reader}"]] for reader in readers}
    longest = max(feeds.values(), key=len)
    due = sum(event["seen_at"] < record.run["ended_at"] for event in record.log)
    for reader, feed in feeds.items():
        if feed != longest[: len(feed)] or len(feed) < due:
            yield f"{reader} got {len(feed)} events, which are not the first {due} or more of the others'"
    if len(longest) != len(record.log):
        yield f"a feed has {len(longest)} events, of which {len(record.log)} differ"
    return f"{len(readers)} readers, one of them from the start after everything was killed"


def an_acknowledgement_is_made_once_and_kept(record: Record) -> Findings:
    kept = {(row["event"]["switch"], row["event"]["seq"]): row["event"] for row in record.answers["alerts/again"]}
    answers = defaultdict(list)
    for row in record.answers["acks"]:
        answers[row["switch"], row["seq"]].append(row["event"])
        if row["code"] == 409 and _was_overtaken(record, row):
            continue
        if row["code"] != 200 or row["event"]["state"] != "acknowledged":
            yield f"{row['switch']}: {row['code']} at {record.when(row['seen_at'])}"
        elif kept.get((row["switch"], row["event"]["seq"])) != row["event"]:
            yield f"{row['switch']}: the event confirmed at {record.when(row['seen_at'])} is lost or changed"
    for (switch, seq), events in answers.items():
        if len({event["seq"] for event in events if event.get("state") == "acknowledged"}) > 1:
            yield f"{switch}: the requests for event {seq} got different acknowledgements"
    taken, severity = set[str](), dict[str, str]()
    for event in record.log:
        switch = event["switch"]
        if event["state"] == "acknowledged":
            if switch in taken:
                yield f"{switch} was acknowledged again at {record.when(event['seen_at'])}"
            taken.add(switch)
        else:
            if event["state"] != "updated" or _grew(severity[switch], event):
                taken.discard(switch)
            severity[switch] = event["severity"]
    won = sum(events[0].get("by", "").startswith("audit") for events in answers.values())
    return f"{len(record.answers['acks'])} racing requests for {len(answers)} alerts; the audit's came first in {won}"


def the_feed_continues_the_open_alerts(record: Record) -> Findings:
    open_before, events = {}, set[tuple[str, int]]()
    for event in record.log:
        key = event["switch"], event["seq"]
        open_before[key] = events
        if event["state"] in ("firing", "resolved"):  # a new firing takes the place of the last
            events = {old for old in events if old[0] != key[0]}
        if event["state"] != "resolved":
            events = events | {key}
    for row in record.answers["listings"]:
        listed, wanted = set(map(tuple, row["listed"])), open_before.get(tuple(row["following"]))
        if wanted is not None and listed != wanted:
            yield f"list and cursor disagree on {sorted(listed ^ wanted)} at {record.when(row['seen_at'])}"
    return f"{len(record.answers['listings'])} lists with their cursors"


def no_list_of_alerts_goes_back(record: Record) -> Findings:
    """What any client had been told before a request is in its answer, or has been overtaken."""
    for row in record.answers["listings"]:
        told = {event["switch"]: event for event in record.log if event["seen_at"] < row["asked_at"]}
        for switch, event in told.items():
            seq = max((seq for name, seq in row["listed"] if name == switch), default=None)
            ended = (later for later in record.history[switch] if later["state"] == "resolved")
            may_be_over = any(later["seq"] >= event["seq"] and later["at"] < row["seen_at"] for later in ended)
            if not (may_be_over if seq is None else seq >= event["seq"]):
                yield f"event {event['seq']} of {switch} is not in the list at {record.when(row['seen_at'])}"
    return f"{len(record.answers['listings'])} lists"


def the_open_alerts_come_worst_first(record: Record) -> Findings:
    events = {(event["switch"], event["seq"]): event for event in record.claims}
    for row in record.answers["listings"]:
        latest = {key[0]: events[key] for key in map(tuple, row["listed"]) if key in events}
        ranks = [
            (event["severity"] == "critical", 1 if event["kind"] == "down" else event["loss"]["estimate"])
            for event in latest.values()
        ]
        if ranks != sorted(ranks, reverse=True):
            yield f"a lesser alert comes before a greater at {record.when(row['seen_at'])}"
    return f"{len(record.answers['listings'])} lists"


def _grew(severity_before: str, event: dict) -> bool:
    return bool(event.get("grew")) or (severity_before, event["severity"]) == ("warning", "critical")


def _was_overtaken(record: Record, ack: dict) -> bool:
    """Whether the alert had by then ended or grown, so that the acknowledgement was rightly refused."""
    history = record.history[ack["switch"]]
    seen = next(event for event in history if event["seq"] == ack["seq"])
    later = [event for event in history if event["seq"] > ack["seq"] and event["at"] < ack["seen_at"]]
    rose = any(_grew(seen["severity"], event) for event in later)
    return rose or any(event["state"] != "updated" for event in later)
