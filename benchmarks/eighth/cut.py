"""Cuts `larkfield-production` down to one prober's share: an eighth of its pods, spines, borders and events.

    python benchmarks/eighth/cut.py SECONDS > eighth.yaml

It keeps what a large fleet has and a small one lacks: two cells, and a second analyzer to shuffle copies to.
"""

import re
import sys
from pathlib import Path

import yaml

LAST_ONSET_S = 12  # before the end, so that each fault's alert is due within the drill

drill, seconds = yaml.safe_load(Path("drills/larkfield-production.yaml").read_text()), int(sys.argv[1])
shape = drill["fabric"] = drill["fabric"] | {"pods": 25, "spines_per_plane": 6, "borders": 2}


def exists(name: str) -> bool:
    tier, numbers = name.split("-")[0], [int(number) for number in re.findall(r"\d+", name)]
    if "*" in name:
        return True
    return (
        numbers[1] < shape["spines_per_plane"]
        if tier == "spine"
        else numbers[0] < shape["borders" if tier == "border" else "pods"]
    )


def is_kept(event: dict) -> bool:
    names = [event[field] for field in ("switch", "rack", "peer") if field in event]
    return event["kind"] != "kill" and event["at"] <= seconds - LAST_ONSET_S and all(map(exists, names))


events = list(filter(is_kept, drill["events"]))
for event in events:
    if event["at"] + event.get("for", 0) >= seconds:
        del event["for"]
cluster = {"probers": 1, "analyzers": 2, "localizers": 2, "stores": 1, "apis": 1}
drill |= {"duration": seconds, "cluster": cluster, "probing": {"cell_size": 1460}, "events": events}
print(yaml.safe_dump(drill, default_flow_style=None, width=200))
