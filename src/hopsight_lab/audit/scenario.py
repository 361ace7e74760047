"""Draws the run `crowded`: a tenth of Larkfield with every kind of fault, routine work and process failure."""

from random import Random

from hopsight_lab.checks.limits import QUIET_RATE

PODS, TORS, LEAVES, SPINES, BORDERS, HOSTS = 20, 50, 8, 4, 8, 20
FAULT_PODS = 15  # the pods above these are kept for routine work, the surge and the mirrors' trouble
FAULT_S = 22  # 10 s for the alert, and 10 more for it to narrow
DURATION_S, KILL_ALL_AT_S, KILL_ALL_FOR_S = 150, 124, 3
LAST_ONSET_S = 104  # so that a fault's 10 s are over before everything is killed
SAMPLE = 211
LINK_LOSS = 0.0004  # times the uplinks of a link's lower switch, or the hosts of a rack
MAINTAINED, MAINTENANCE_ENDS_S = "tor-17-7", 30
UNMIRRORED = ["leaf-19-5", "tor-19-11"]
SWAPPED = ("host-15-30-2", "host-15-31-7")
MAY_FAIL_TOGETHER = {"prober": 1, "analyzer": 2, "api": 1}  # as many as leave one of each role
MACHINES = {"prober": 2, "analyzer": 3, "api": 2}
CROWDED_STORE_TURN = 9
STORE_FAILURES = [
    {"kind": "kill", "process": "store-leader", "disk": "empty"},
    {"kind": "kill", "process": "store-leader", "disk": "old"},
    {"kind": "kill", "process": "store-leader", "disk": "kept"},
    {"kind": "pause", "process": "store-leader"},
    {"kind": "cut", "process": "store-leader"},
]
CHORES = [{"at": 0, "for": MAINTENANCE_ENDS_S, "do": "maintain", "switch": MAINTAINED}]


def draw_at_full_size(seed: int) -> dict:
    """Draws as many faults and failures in all of Larkfield. A tenth as many of the probes are sampled."""
    drawn = draw(seed, 10 * PODS)
    drawn["fabric"] |= {"spines_per_plane": 48, "borders": 16}
    return drawn | {"cluster": {"probers": 8, "analyzers": 6}, "record": {"sample": 10 * SAMPLE + 1}}


def draw(seed: int, pods: int = PODS) -> dict:
    chance = Random(seed)
    faults = _faults(chance, [*range(FAULT_PODS), *range(PODS, pods)])
    faults = [fault | {"expect": "either"} if looks_like_hosts(fault) else fault for fault in faults]
    events = faults + _at_the_limits() + _distractions(chance) + _routine(chance) + _failures(chance)
    return {
        "name": "audit",
        "seed": seed,
        "duration": DURATION_S,
        "fabric": {
            "pods": pods,
            "tors_per_pod": TORS,
            "leaves_per_pod": LEAVES,
            "spines_per_plane": SPINES,
            "borders": BORDERS,
            "hosts_per_tor": HOSTS,
            "spine_chips": 4,
            "unmirrored": UNMIRRORED,
        },
        "classes": ["default", "storage"],
        "topology_mistakes": [{"kind": "hosts_swapped", "name": SWAPPED[0], "other": SWAPPED[1]}],
        "noise": {
            "loss": [0.0000002, 0.00002],
            "mirror_loss": 0.01,
            "mirror_delay_ms": [5, 800],
            "mirror_duplicate": 0.001,
            "clock_skew_ms": 200,
            "busy_hosts": 0.01,
        },
        "record": {"sample": SAMPLE},
        "events": sorted(events, key=lambda event: event["at"]),
    }


def looks_like_hosts(fault: dict) -> bool:
    """A ToR eats a reply and its copy as they come in. Then a notice is promised, in place of an alert."""
    where = fault["switch"].partition("-")[0], fault.get("direction"), fault.get("stage", "ingress")
    return where == ("tor", "up", "ingress") and fault.get("eats_mirror", False)


def _decidable(fault: dict) -> dict:
    """The fault, changed so that it does not look like its hosts, since a check waits for its alert."""
    return fault | {"eats_mirror": False} if looks_like_hosts(fault) else fault


def _faults(chance: Random, pods: list[int]) -> list[dict]:
    def names(tier: str, groups: list[int], size: int) -> list[str]:
        every = [f"{tier}-{group}-{member}" for group in groups for member in range(size)]
        return chance.sample(every, len(every))

    def quiet(switch: str) -> dict:
        return {
            "kind": "loss",
            "switch": switch,
            "rate": 0.001,
            "direction": chance.choice(["down", "up"]),
            "stage": chance.choice(["ingress", "egress"]),
            "eats_mirror": chance.random() < 0.3,
        }

    tors, leaves = names("tor", pods, TORS), names("leaf", pods, LEAVES)
    spines, link = names("spine", [*range(LEAVES)], SPINES), leaves.pop()
    worsening = _decidable(quiet(tors.pop()))
    faults = [quiet(tors.pop()) for _ in range(26)] + [quiet(leaves.pop()) for _ in range(6)]
    faults += [
        quiet(spines.pop()),
        quiet(f"border-{chance.randrange(BORDERS)}"),
        quiet(leaves.pop()) | {"direction": "across"},
        quiet(spines.pop()) | {"rate": 0.02, "chip": chance.randrange(4)},
        quiet(link) | {"rate": 0.03, "direction": "any", "peer": f"spine-{link.split('-')[2]}-0"},
        quiet(tors.pop()) | {"rate": 0.2, "direction": "down", "min_bytes": 1100},
        quiet(tors.pop()) | {"rate": 0.02, "every": 7, "active": 3, "for": 24},
        *(quiet(tors.pop()) | {"queue": queue} for queue in ("default", "storage")),
        quiet(leaves.pop()) | {"queue": "storage"},
        quiet(tors.pop()) | {"direction": "down", "per_bytes": 1500},
        quiet(leaves.pop()) | {"direction": "up", "per_bytes": 1500},
        quiet(tors.pop()) | {"rate": 0.01, "burst_ms": 2},
        {"kind": "blackhole", "switch": leaves.pop(), "rate": 0.01},
        {"kind": "blackhole", "switch": tors.pop(), "rate": 0.05, "direction": "up", "eats_mirror": True},
        {"kind": "corruption", "switch": tors.pop(), "rate": 0.03},
        {"kind": "corruption", "switch": leaves.pop(), "rate": 0.03, "keeps_checksum": True},
        {"kind": "switch_down", "switch": tors.pop()},
        {"kind": "switch_down", "switch": leaves.pop()},
    ]
    return [{"at": round(chance.uniform(3, LAST_ONSET_S), 1), "for": FAULT_S} | fault for fault in faults] + [
        worsening | {"at": 20, "for": 47},
        worsening | {"at": 45, "for": FAULT_S, "rate": 0.3},
        quiet(tors.pop()) | {"at": KILL_ALL_AT_S - 14, "for": 35},
        quiet(tors.pop()) | {"at": KILL_ALL_AT_S + 1, "for": 23},
        _decidable(quiet(MAINTAINED)) | {"at": 12, "for": 35, "rate": 0.005, "expect": "either"},
        *(quiet(switch) | {"at": 40, "for": 20, "rate": 0.01, "expect": "either"} for switch in UNMIRRORED),
        quiet("leaf-18-2") | {"at": 70, "for": 15, "rate": 0.01, "expect": "either"},
    ]


def _at_the_limits() -> list[dict]:
    """The least loss that is due on a link and on a host's port, and the most that may never page."""
    loss = {"kind": "loss", "direction": "down", "for": FAULT_S}
    return [
        loss | {"at": 30, "switch": "tor-18-30", "peer": "leaf-18-6", "rate": LINK_LOSS * LEAVES},
        loss | {"at": 55, "switch": "tor-18-35", "peer": "host-18-35-3", "stage": "egress", "rate": LINK_LOSS * HOSTS},
        loss | {"at": 10, "for": 90, "switch": "tor-18-40", "rate": QUIET_RATE, "expect": "either"},
    ]


def _distractions(chance: Random) -> list[dict]:
    anytime: list[dict] = [
        {"kind": "host_stall", "rack": "tor-16-*", "share": 0.7, "delay_ms": [30, 2500], "drop": 0.05},
        {"kind": "host_stall", "rack": "tor-17-20", "delay_ms": [0, 2], "drop": 0.003},  # looks like quiet loss
        {"kind": "host_stall", "rack": "tor-17-21", "delay_ms": [40, 70]},
        {"kind": "host_stall", "rack": "tor-17-22", "delay_ms": [900, 1100], "drop": 0.5},
        {"kind": "host_stall", "host": "host-17-23-4", "delay_ms": [5000, 12000]},
        {"kind": "host_down", "rack": "tor-17-24"},
        {"kind": "host_down", "rack": "tor-17-25", "share": 0.3},
        {"kind": "mirror_loss", "switch": "tor-16-*", "rate": 0.4},
        {"kind": "mirror_loss", "switch": "tor-17-24", "rate": 0.9},
        {"kind": "mirror_delay", "switch": "tor-18-1*", "delay_ms": [2000, 7000]},
        {"kind": "mirror_off", "switch": "tor-17-22"},
        {"kind": "garbage", "per_second": 30000},
    ]
    events = [{"at": round(chance.uniform(3, 90), 1), "for": 30} | event for event in anytime]
    return [*events, {"at": 62, "for": 35, "kind": "mirror_off", "switch": "leaf-18-2"}]


def _routine(chance: Random) -> list[dict]:
    """What sound gear does. The faults have to be found amid what lasts all day."""
    all_day: list[dict] = [
        {"kind": "host_off", "rack": "tor-*", "share": 0.01},
        {"kind": "congestion", "switch": "tor-*", "direction": "down", "rate": 0.000012},
        {"kind": "mirror_limit", "switch": "tor-*", "per_second": 20000, "burst": 500},
        {"kind": "rebalance", "switch": "tor-[01]-*"},
        {"kind": "rebalance", "switch": "leaf-[01]-*"},
        {"kind": "host_policer", "rack": "tor-2-*", "per_second": 500, "burst": 100},
        {"kind": "decap_limit", "switch": "tor-3-*", "per_second": 6000, "burst": 600},
        {"kind": "decap_limit", "switch": "tor-15-8", "per_second": 0},
        {"kind": "link_down", "switch": "tor-15-1", "peer": "leaf-15-0"},
    ]
    anytime: list[dict] = [
        {"kind": "link_down", "switch": "leaf-15-1", "peer": f"spine-1-{chance.randrange(SPINES)}"},
        {"kind": "switch_off", "switch": "leaf-15-3"},
        {"kind": "maintenance", "switch": "leaf-15-5"},
        {"kind": "host_off", "rack": "tor-15-9"},
        {"kind": "congestion", "switch": "tor-15-10", "direction": "down", "rate": 0.01, "expect": "alert"},
        {"kind": "congestion", "switch": "tor-15-11", "direction": "down", "rate": 0.002, "share": 0.2},
    ]
    bad_nic = {"prober": f"prober-{chance.randrange(2)}", "direction": chance.choice(["down", "up"]), "rate": 0.002}
    return [
        *({"at": 0} | event for event in all_day),
        *({"at": round(chance.uniform(3, 80), 1), "for": 25} | event for event in anytime),
        {"at": round(chance.uniform(3, 80), 1), "for": 20, "kind": "prober_loss"} | bad_nic,
    ]


def single_failures(chance: Random) -> list[dict]:
    """Each kind for each role. A store fails at every third turn, so that it has time to rejoin."""
    others = [
        {"kind": kind, "process": f"{role}-{chance.randrange(count)}"}
        for role, count in MACHINES.items()
        for kind in ("kill", "pause", "cut")
    ]
    stores = chance.sample(STORE_FAILURES, len(STORE_FAILURES))
    chance.shuffle(others)
    return [(others if turn % 3 else stores).pop() for turn in range(len(stores) + len(others))]


def _failures(chance: Random) -> list[dict]:
    """At four turns, four or five nodes fail."""
    turns = single_failures(chance)
    events = [{"at": 6 + 8 * turn, "for": 6} | failure for turn, failure in enumerate(turns)]
    prober_turns = [turn for turn, failure in enumerate(turns) if failure["process"].startswith("prober")]
    for turn in (*prober_turns, CROWDED_STORE_TURN):
        for role, most in MAY_FAIL_TOGETHER.items():
            sound = [name for n in range(MACHINES[role]) if (name := f"{role}-{n}") != turns[turn]["process"]]
            for name in chance.sample(sound, most - (MACHINES[role] - len(sound))):
                kind = chance.choice(["kill", "pause", "cut"])
                events.append({"at": events[turn]["at"], "for": 6, "kind": kind, "process": name})
    return [*events, {"at": KILL_ALL_AT_S, "for": KILL_ALL_FOR_S, "kind": "kill", "process": "all"}]
