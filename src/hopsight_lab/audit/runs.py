"""The runs. All but the last three have at most 207 switches. Each ends with everything killed and read again."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

from hopsight_lab.audit import scenario

PODS, TORS, LEAVES, SPINES = 12, 12, 4, 3
FAULT_PODS = 11  # the last is for maintenance, routine work and mirrors' trouble
FIRST_S, TURN_S, FAULT_S = 8, 20, 17
DURATION_S, KILL_ALL = 270, {"at": 251, "for": 3, "kind": "kill", "process": "all"}
NOISE = {
    "loss": 0.000002,
    "mirror_loss": 0.01,
    "mirror_delay_ms": [5, 800],
    "mirror_duplicate": 0.001,
    "clock_skew_ms": 200,
    "busy_hosts": 0.01,
}
PROBERS, ANALYZERS = ["prober-0", "prober-1"], ["analyzer-0", "analyzer-1", "analyzer-2"]
STORES = ["store-0", "store-1", "store-2"]
SEVERAL_FABRICS = Path(__file__).parents[3] / "drills/topologies/fleets/front-and-back.yaml"


@dataclass
class Run:
    scenario: dict
    chores: list[dict]
    secure: bool = False


class Draft:
    """Deals out switches, so that none is at fault twice and those of one turn are in different pods."""

    def __init__(self, seed: int) -> None:
        self._seed, self._chance, self._dealt = seed, Random(seed), 0
        self._left = {
            (tier, pod): self._chance.sample(range(size), size)
            for tier, size in (("tor", TORS), ("leaf", LEAVES))
            for pod in range(FAULT_PODS)
        }
        self.events: list[dict] = []

    def switch(self, tier: str) -> str:
        self._dealt += 1
        pod = self._dealt % FAULT_PODS
        return f"{tier}-{pod}-{self._left[tier, pod].pop()}"

    def add(self, at: float, for_s: float, kind: str, **fields: object) -> None:
        self.events.append({"at": at, "for": for_s, "kind": kind, **fields})

    def fail(self, at: float, for_s: float, kind: str, *processes: str, **fields: object) -> None:
        for process in processes:
            self.add(at, for_s, kind, process=process, **fields)

    def quiet_faults(self, at: float, for_s: float = FAULT_S) -> None:
        """Four of 0.1%, and a surge. A ToR that loses its hosts' replies is the hardest to tell from them."""
        self.add(at, for_s, "loss", switch=self.switch("tor"), rate=0.001, direction="up", stage="ingress")
        for tier in ("tor", "tor", "leaf"):
            way = {
                "direction": self._chance.choice(["down", "up"]),
                "stage": self._chance.choice(["ingress", "egress"]),
            }
            self.add(at, for_s, "loss", switch=self.switch(tier), rate=0.001, **way)
        self.add(at, 14, "host_stall", rack=self.switch("tor"), delay_ms=[200, 6000], drop=0.2)

    def turns(self, *failures: dict) -> None:
        for turn, failure in enumerate(failures):
            self.events += [{"at": FIRST_S + turn * TURN_S, "for": 12} | failure] * bool(failure)
            self.quiet_faults(FIRST_S + turn * TURN_S)

    def finish(self, name: str) -> dict:
        fabric = {"pods": PODS, "tors_per_pod": TORS, "leaves_per_pod": LEAVES, "spines_per_plane": SPINES}
        return {
            "name": name,
            "seed": self._seed,
            "duration": DURATION_S,
            "fabric": fabric | {"borders": 3, "hosts_per_tor": 20, "spine_chips": 4, "unmirrored": ["tor-11-11"]},
            "noise": NOISE,
            "record": {"sample": 211},
            "events": sorted([*self.events, KILL_ALL], key=lambda event: event["at"]),
        }


def _chore(at: float, do: str, for_s: float = 0, **fields: object) -> dict:
    return {"at": at, "for": for_s, "do": do, **fields}


def _maintenance(draft: Draft, at: float) -> list[dict]:
    """The chores that start and end maintenance beside a fault. A cut delivers a request late, as a proxy may."""
    draft.add(at + 6, 35, "loss", switch="tor-11-0", rate=0.005, direction="down", expect="either")
    toggling = _chore(2, "toggle_maintenance", DURATION_S - 8, switch="tor-11-1")
    hedging = _chore(2, "hedge_maintenance", DURATION_S - 8, switch="tor-11-7")
    return [_chore(at, "maintain", 24, switch="tor-11-0"), toggling, hedging]


def singles(seed: int) -> Run:
    """One node is killed, paused or cut off, just as faults begin. Beside that, what must raise no alert."""
    draft = Draft(seed)
    draft.turns(
        {"kind": "kill", "process": "prober-0", "disk": "empty"},
        {"kind": "pause", "process": "store-leader"},
        {"kind": "kill", "process": "analyzer-0", "disk": "empty"},
        {"kind": "cut", "process": "api-0"},
        {"kind": "kill", "process": "store-leader", "disk": "old"},
        {"kind": "cut", "process": "analyzer-0"},
        {"kind": "pause", "process": "prober-1"},
        {"kind": "cut", "process": "store-leader"},
        {"kind": "pause", "process": "analyzer-0"},
        {"kind": "cut", "process": "prober-0"},
        {"kind": "kill", "process": "store-leader", "disk": "empty"},
        {"kind": "kill", "process": "api-1"},
    )
    draft.add(60, 25, "loss", switch="tor-11-11", rate=0.01, expect="either")
    draft.add(90, 35, "mirror_off", switch="tor-11-2")
    draft.add(98, 15, "loss", switch="tor-11-2", rate=0.01, direction="down", expect="either")
    draft.add(120, 30, "mirror_loss", switch="tor-11-3", rate=0.9)
    draft.add(140, 30, "host_down", rack="tor-11-4")
    draft.add(165, 25, "link_down", switch="tor-11-5", peer="leaf-11-0")
    draft.add(195, 25, "host_off", rack="tor-11-6")
    chores = _maintenance(draft, 20)
    return Run(draft.finish("singles"), chores)


def stutters(seed: int) -> Run:
    """One node is paused for most of the time, but never for long; or readers crowd the API."""
    draft = Draft(seed)

    def stutter(process: str, every: float, active: float) -> dict:
        return {"kind": "pause", "process": process, "every": every, "active": active}

    draft.turns(
        stutter("analyzer-0", 1, 0.8),
        stutter("store-leader", 0.5, 0.4),
        stutter("prober-1", 1, 0.8),
        stutter("analyzer-2", 0.9, 0.6),
        {"kind": "pause", "process": "api-0"},
        stutter("analyzer-0", 2.5, 1.5),
        stutter("store-leader", 2.5, 1.5),
        stutter("prober-0", 2.5, 1.5),
        {},
        stutter("api-1", 2.5, 1.5),
        stutter("analyzer-1", 1, 0.8),
        stutter("store-leader", 0.5, 0.4),
    )
    crowd = _chore(FIRST_S + 8 * TURN_S - 2, "crowd_readers", 16, readers=600)
    chores = [*_maintenance(draft, 60), crowd, _chore(30, "mistype")]
    return Run(draft.finish("stutters"), chores)


def together(seed: int) -> Run:
    """Several nodes fail at once, with tokens, TLS and S3."""
    draft = Draft(seed)
    # Faults come and go. Long after, the leading analyzer is cut off just as its standby wakes.
    draft.quiet_faults(6, 14)
    draft.add(6, 14, "loss", switch="spine-1-0", chip=2, rate=0.25, eats_mirror=True)
    draft.add(6, 14, "garbage", per_second=30000)
    draft.fail(16, 50, "pause", "analyzer-1")
    draft.fail(66, 8, "cut", "analyzer-0")
    # Bad links, which the next leader must not page from their other ends.
    for _ in range(3):
        tor = draft.switch("tor")
        draft.add(80, 26, "loss", switch=tor, peer=f"leaf-{tor.split('-')[1]}-0", rate=0.01)
    draft.fail(88, 8, "kill", "analyzer-0")
    # A switch dies in a short gap of each kind.
    for at, for_s, kind, nodes in ((108, 4, "pause", ["store-0", "store-1"]), (128, 1, "kill", PROBERS)):
        draft.fail(at, for_s, kind, *nodes)
        draft.add(at + for_s / 2, 18, "switch_down", switch=draft.switch("tor"))
    draft.fail(148, 1, "kill", *ANALYZERS)
    draft.add(148.5, 18, "switch_down", switch=draft.switch("tor"))
    # As many as may fail with no excuse; then a second store fails as the first is back with no disk.
    draft.fail(170, 12, "kill", "store-0", "prober-0", disk="empty")
    draft.fail(170, 12, "cut", "analyzer-0", "api-1")
    draft.fail(170, 12, "pause", "analyzer-2")
    draft.quiet_faults(170)
    draft.fail(182.5, 5, "kill", "store-1")
    # No quorum for long enough to page, while faults begin.
    draft.fail(206, 17, "pause", "store-1")
    draft.fail(206, 17, "kill", "store-2", disk="old")
    draft.quiet_faults(221, 24)
    draft.add(232, 16, "corruption", switch=draft.switch("tor"), rate=0.03)
    draft.add(232, 16, "blackhole", switch=draft.switch("leaf"), rate=0.01)
    chores = [*_maintenance(draft, 28), _chore(24, "try_tokens"), _chore(40, "try_ports")]
    return Run(draft.finish("together"), chores, secure=True)


def restores(seed: int) -> Run:
    """Disks, files and writes are lost. The fabric is small and its probes are capped, so every one is recorded."""
    draft = Draft(seed)
    for at, for_s, switch in (
        (4, 262, "tor-0-0"),  # all along
        (64, 12, "tor-0-1"),  # over before its writes are lost
        (64, 50, "tor-0-2"),  # lasts beyond that
        (92, 14, "tor-1-0"),  # these two fill the lost positions
        (92, 14, "tor-1-1"),
        (122, 12, "tor-1-2"),  # the same four around the restore
        (122, 54, "tor-1-3"),
        (158, 14, "tor-2-0"),
        (158, 14, "tor-2-1"),
    ):
        draft.add(at, for_s, "loss", switch=switch, rate=0.05, direction="down")
    draft.fail(5, 8, "pause", "prober-0", every=2.5, active=1.5)
    draft.fail(16, 5, "kill", *STORES)
    draft.fail(38, 12, "kill", "store-1")
    draft.fail(62, 20, "kill", "store-2")
    draft.fail(79, 3, "kill", "store-0", "store-1", disk="old")
    draft.fail(140, 2, "kill", *STORES, disk="empty")
    chores = [
        _chore(18, "damage_disk", 12, store="store-0"),
        _chore(44, "spoil_archive", 6),
        _chore(74, "hold_cursors", 36),
        _chore(116, "back_up"),
        _chore(134, "hold_cursors", 42),
        _chore(150, "restore"),
        _chore(178, "change_topology", 8, switch="tor-2-3"),
        _chore(208, "unmount_archive", 24),
        _chore(262, "query"),
    ]
    fabric = {"pods": 3, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    small = {"fabric": fabric | {"hosts_per_tor": 8}, "record": {"sample": 1}, "nic_cap": 500, "probe_budget": 150}
    settings = {"archive": {"file_seconds": 3, "backlog_seals": 100}}
    return Run(draft.finish("restores") | small | {"settings": settings}, chores)


def rollbacks(seed: int) -> Run:
    """The two losses of `restores`, with no cap on probes and faults of only the promised loss."""
    capped = restores(seed)
    events = [event | {"rate": 0.001} if event["kind"] == "loss" else event for event in capped.scenario["events"]]
    fabric = capped.scenario["fabric"] | {"hosts_per_tor": 20}
    chores = [chore for chore in capped.chores if chore["do"] in ("hold_cursors", "back_up", "restore", "query")]
    return Run(Draft(seed).finish("rollbacks") | {"fabric": fabric, "events": events}, chores)


def changes(seed: int) -> Run:
    """Cuts of one network, and an operator's changes. Nothing is lost, so every check applies."""
    draft = Draft(seed)
    # An api node loses the ledger for a moment, and its clients still reach it.
    for turn in range(12):
        draft.fail(4 + 3 * turn, 1.4, "cut", f"api-{turn % 2}")
    # A prober loses its links to the fabric, and still reaches the other nodes.
    draft.add(44, 20, "prober_loss", prober="prober-0", rate=1)
    for pod in range(4):
        draft.add(44, FAULT_S, "loss", switch=f"tor-{pod}-0", rate=0.001, direction="down", stage="egress")
    # Three bad parts are alerted and drained, and a switch dies in maintenance. Then the topology changes.
    bad = {"rate": 0.05, "direction": "down", "stage": "egress"}
    for switch, peer in (("leaf-1-0", "tor-1-2"), ("spine-1-0", "leaf-3-1"), ("tor-0-1", "host-0-1-3")):
        draft.add(74, 194, "loss", switch=switch, peer=peer, **bad)
    draft.add(88, 182, "link_down", switch="leaf-1-0", peer="tor-1-2")
    draft.add(88, 182, "switch_off", switch="leaf-3-1")
    draft.add(88, 182, "host_off", host="host-0-1-3")
    draft.add(92, 70, "switch_down", switch="tor-2-1", expect="either")
    # The alerts stay open through a damaged disk and a full ledger, too.
    draft.fail(166, 5, "kill", *STORES)
    draft.fail(188, 12, "kill", "store-1")
    draft.add(188, FAULT_S, "loss", switch="tor-2-2", rate=0.001, direction="up")
    chores = [
        _chore(2, "hedge_maintenance", 40, switch="tor-0-3"),
        _chore(88, "maintain", 56, switch="tor-2-1"),
        _chore(98, "change_topology", 4, switch="tor-2-3"),
        _chore(168, "damage_disk", 12, store="store-0"),
        _chore(208, "unmount_archive", 24),
    ]
    fabric = {"pods": 8, "tors_per_pod": 6, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
    settings = {"archive": {"file_seconds": 3, "backlog_seals": 100}}
    return Run(draft.finish("changes") | {"fabric": fabric | {"hosts_per_tor": 20}, "settings": settings}, chores)


def _jobs(draft: Draft, *times: float) -> list[dict]:
    """At each time one job starts in a rack that then loses 0.1%, and one in a sound rack."""
    jobs = []
    for at in times:
        faulty, sound = draft.switch("tor"), draft.switch("tor")
        draft.add(at + 2, FAULT_S, "loss", switch=faulty, rate=0.001, direction="down")
        jobs += [_chore(at, "run_job", 16, rack=rack, hosts=20, again_at=DURATION_S - 4) for rack in (faulty, sound)]
    return jobs


def _unsafe_drain(draft: Draft, uplinks: int) -> dict:
    """Half of a ToR's uplinks are shut, and one more is asked about."""
    for leaf in range(uplinks // 2):
        draft.add(1, DURATION_S - 1, "link_down", switch="tor-11-5", peer=f"leaf-11-{leaf}")
    return _chore(2, "ask_to_drain", DURATION_S - 22, part=f"tor-11-5:leaf-11-{uplinks - 1}")


def families(seed: int) -> Run:
    """IPv4 and IPv6, with faults in one of them as each node fails. Jobs come and go, and a drain is asked about."""
    draft, failures = Draft(seed), scenario.single_failures(Random(seed))
    for turn, failure in enumerate(failures[:12]):
        draft.events.append({"at": (at := FIRST_S + turn * TURN_S), "for": 12} | failure)
        for tier, family in (("tor", 6), ("tor", 4), ("leaf", 6)):
            way = {"direction": ("down", "up")[turn % 2], "stage": "egress"}
            draft.add(at, FAULT_S, "loss", switch=draft.switch(tier), rate=0.001, family=family, **way)
        draft.add(at, 14, "host_stall", rack=draft.switch("tor"), delay_ms=[200, 6000], drop=0.2)
    chores = [*_jobs(draft, *range(FIRST_S + 4, 220, 2 * TURN_S)), _unsafe_drain(draft, LEAVES)]
    drawn = draft.finish("families")
    return Run(drawn | {"fabric": drawn["fabric"] | {"families": [4, 6]}}, chores)


def lossless(seed: int) -> Run:
    """At every other failure of a node, a server starts a storm of pause frames. The faults go on as in `singles`."""
    draft, chance = Draft(seed), Random(seed)
    draft.turns(*scenario.single_failures(chance)[:12])
    for turn, rack in enumerate(chance.sample(range(TORS - 1), 6)):
        storm = {"switch": f"tor-11-{rack}", "peer": f"host-11-{rack}-{chance.randrange(20)}"}
        draft.add(FIRST_S + 2 * turn * TURN_S, FAULT_S, "pfc_storm", hold_ms=chance.choice([5, 10, 30]), **storm)
    classes = {"classes": ["default", "storage"], "lossless": True}
    return Run(draft.finish("lossless") | classes, [_chore(1, "watch_pauses", DURATION_S - 2)])


def fabrics(seed: int) -> Run:
    """A front end, two planes and two rails. Each has one prober, so only the other nodes fail."""
    draft, chance = Draft(seed), Random(seed)
    failures = [it for it in scenario.single_failures(chance) if not it["process"].startswith("prober")]
    switches = ["spine1", "p0-leaf1", "rail0", "tor2", "p1-spine2", "rail1", "p0-spine1", "tor1", "p1-leaf2", "spine2"]
    for turn, (switch, failure) in enumerate(zip(switches, failures, strict=False)):
        draft.events.append({"at": (at := FIRST_S + turn * 24), "for": 12} | failure)
        draft.add(at, FAULT_S, "loss", switch=switch, rate=0.001, direction="down", stage="egress")
        draft.add(at, 14, "host_stall", host=f"gpu{chance.randint(1, 8)}", delay_ms=[200, 6000], drop=0.2)
    return Run(draft.finish("fabrics") | {"fabric": {"file": str(SEVERAL_FABRICS)}}, [])


def storeless(seed: int) -> Run:
    """At 1,200 switches every store is away for two minutes, each in its own way. Later they all are again, and an
    operator asks for a pause."""
    draft, chance = Draft(seed), Random(seed)
    ways = [("kill", "kept"), ("kill", chance.choice(["old", "empty"])), (chance.choice(["pause", "cut"]), "kept")]
    for store, (kind, disk) in zip(chance.sample(STORES, 3), ways, strict=True):
        draft.fail(45, 120, kind, store, disk=disk)
    draft.add(60, 30, "switch_down", switch=draft.switch("tor"))
    draft.add(62, 123, "loss", switch=draft.switch("tor"), rate=0.01, direction="down")
    draft.quiet_faults(8, 50)
    for at in (44, 80, 100, 120, 142, 163, 180):
        draft.quiet_faults(at)
    draft.fail(100, 8, "kill", chance.choice(ANALYZERS), disk="empty")
    draft.fail(120, 8, "pause", chance.choice(PROBERS))
    draft.fail(200, 28, "kill", *STORES)
    chores = [
        *_jobs(draft, 14, 36, 176),
        _unsafe_drain(draft, scenario.LEAVES),
        _chore(44, "ask_without_stores", 105, switch="tor-11-1"),
        _chore(208, "pause_without_stores"),
    ]
    drawn = draft.finish("storeless")
    tenth = {"pods": scenario.PODS, "tors_per_pod": scenario.TORS, "leaves_per_pod": scenario.LEAVES}
    tenth |= {"spines_per_plane": scenario.SPINES, "borders": scenario.BORDERS}
    return Run(drawn | {"fabric": drawn["fabric"] | tenth}, chores)


def crowded(seed: int) -> Run:
    return Run(scenario.draw(seed), scenario.CHORES)


def larkfield(seed: int) -> Run:
    return Run(scenario.draw_at_full_size(seed), scenario.CHORES)


RUNS: dict[str, Callable[[int], Run]] = {
    run.__name__: run
    for run in (
        crowded,
        larkfield,
        storeless,
        singles,
        stutters,
        together,
        restores,
        rollbacks,
        changes,
        families,
        lossless,
        fabrics,
    )
}
