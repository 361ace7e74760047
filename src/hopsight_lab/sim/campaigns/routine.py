"""What sound gear does on a working day. Each function adds one sort of it to a draft, before any fault."""

from collections.abc import Callable, Sequence
from typing import Any

from hopsight_lab.checks.limits import QUIET_RATE
from hopsight_lab.sim.campaigns import draws
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform, moment

ANY_TIER = ("tor", "leaf", "spine", "border")


def _lasting(draft: Draft) -> dict[str, float]:
    """When a condition begins and ends. Half of all conditions were there before the scenario began."""
    return draft.span(12, 30) if draft.random.random() < 0.5 else {"at": 0}


def some_racks(draft: Draft) -> str:
    tor = draft.pick("tor")
    return draft.random.choice([tor, tor.rpartition("-")[0] + "-*", "tor-*"])


def hosts_off(draft: Draft) -> None:
    hosts = [host for rack in draft.hosts.values() for host in rack]
    for host in draft.random.sample(hosts, 1 + int(len(hosts) * draft.random.uniform(0, 0.03))):
        draft.add(_lasting(draft) | {"kind": "host_off", "host": host})


def rack_off(draft: Draft) -> None:
    share = draft.random.choice([0.3, 0.6, 1, 1])
    draft.place(draft.span(12, 25) | {"kind": "host_off", "rack": draft.pick("tor"), "share": share})


def links_shut(draft: Draft) -> None:
    for _ in range(draft.random.randint(1, 3)):
        switch = draft.pick(*ANY_TIER)
        if peers := draft.layout.neighbours(switch):
            peer = draft.random.choice(peers)
            draft.place(_lasting(draft) | {"kind": "link_down", "switch": switch, "peer": peer})


def switch_away(draft: Draft) -> None:
    """Switched off without a word, put into maintenance, or the one and then the other."""
    work: dict[str, Any] = draft.span(16, 25) | {"switch": draft.pick("leaf", "spine", *ANY_TIER)}
    kind = draft.random.choice(["switch_off", "maintenance"])
    if draft.place(work | {"kind": kind}) and kind == "maintenance" and draft.random.random() < 0.7:
        draft.add(work | {"kind": "switch_off", "at": round(work["at"] + 2, 2), "for": round(work["for"] - 4, 2)})


def light_congestion(draft: Draft) -> None:
    """Adds as much congestion as most racks have all day."""
    for racks, most in (("tor-*", QUIET_RATE / 10), (some_racks(draft), QUIET_RATE / 2)):
        rate = log_uniform(draft.random, most / 5, most)
        draft.add({"at": 0, "kind": "congestion", "switch": racks, "direction": "down", "rate": rate})


def heavy_congestion(draft: Draft) -> None:
    random, switch = draft.random, draft.pick("tor", "tor", "tor", "tor", "leaf", "spine")
    fields = {"kind": "congestion", "switch": switch, "direction": random.choice(["down", "down", "up"])}
    queues = {"burst_ms": random.choice([1, 2, 2, 5]), "drop": random.choice([0.1, 0.3, 0.3])}
    extent = {"rate": log_uniform(random, 0.0005, 0.02), "share": random.choice([0.2, 1, 1])}
    draft.place(draft.span(3, 25) | fields | queues | extent | {"queue": random.choice(["any", "any", *draft.classes])})


def spraying(draft: Draft) -> None:
    pod, every_ms = draft.random.randrange(draft.shape.pods), draft.random.choice([0, 0, 1, 100])
    for switches in draft.random.choice([["*"], [f"tor-{pod}-*", f"leaf-{pod}-*"], ["spine-*"]]):
        draft.add({"at": 0, "kind": "rebalance", "switch": switches, "every_ms": every_ms})


def no_decap(draft: Draft) -> None:
    draft.add({"at": 0, "kind": "decap_limit", "switch": draft.pick("tor"), "per_second": 0})


def policed_decap(draft: Draft) -> None:
    rate = draft.random.choice([3000, 6000, 20_000])
    draft.add({"at": 0, "kind": "decap_limit", "switch": some_racks(draft), "per_second": rate, "burst": rate // 10})


def policed_mirrors(draft: Draft) -> None:
    rate, switches = draft.random.choice([10_000, 20_000, 50_000]), draft.random.choice(["*", some_racks(draft)])
    draft.add({"at": 0, "kind": "mirror_limit", "switch": switches, "per_second": rate, "burst": rate // 40})


def policed_hosts(draft: Draft) -> None:
    rate = draft.random.choice([300, 500, 1000])
    draft.add({"at": 0, "kind": "host_policer", "rack": some_racks(draft), "per_second": rate, "burst": rate // 5})


def bad_prober(draft: Draft) -> None:
    fields = {"prober": f"prober-{draft.random.randrange(2)}", "direction": draft.random.choice(["down", "up"])}
    draft.add(draft.span(12, 25) | fields | {"kind": "prober_loss", "rate": log_uniform(draft.random, 0.0005, 0.02)})


def prober_fails(draft: Draft) -> None:
    """One of the two, from some time on. That excuses no deadline."""
    failure = {"kind": draft.random.choice(["kill", "pause"]), "process": f"prober-{draft.random.randrange(2)}"}
    draft.add({"at": moment(draft.random, 0, 14), **failure})


def hosts_swapped(draft: Draft) -> None:
    name, other = (draft.random.choice(draft.hosts[tor]) for tor in draft.random.sample(list(draft.hosts), 2))
    draft.mistakes.append({"kind": "hosts_swapped", "name": name, "other": other})


def surges(draft: Draft) -> None:
    """Adds surges of hosts. One or two racks are stalled at any time."""
    for start in range(0, int(draft.duration) - 10, 10):
        draft.add(draws.draw_surge(draft.random, draft.pick("tor"), moment(draft.random, start, start + 5), 12))


def poor_mirror(draft: Draft) -> None:
    when = draft.span(5, 20)
    draft.place(draws.draw_mirror_trouble(draft.random, draft.pick(*ANY_TIER), when["at"], when["for"]))


def garbage(draft: Draft) -> None:
    draft.add(draft.span(3, 6) | {"kind": "garbage", "per_second": 5000})


Routine = Callable[[Draft], None]
HARMLESS: list[Routine] = [hosts_off, links_shut, spraying, policed_decap, policed_mirrors, policed_hosts, surges]
EVERYTHING = [*HARMLESS, rack_off, switch_away, light_congestion, heavy_congestion, no_decap, bad_prober]
EVERYTHING += [hosts_swapped, poor_mirror, garbage]


def add_routine(draft: Draft, sorts: Sequence[Routine]) -> None:
    """Some scenarios get a few of the sorts, so that a failure is easy to read, and some get nearly all."""
    chance = draft.random.choice([0.2, 0.5, 0.9])
    for add in sorts:
        if draft.random.random() < chance:
            add(draft)
