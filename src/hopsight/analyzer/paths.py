"""The hop paths that a seal keeps for its lost probes, and one probe's story for people."""

import ipaddress

import numpy as np

from hopsight.analyzer.join import hop_count, switch_at
from hopsight.jit import hot, signed
from hopsight.plan import Plan
from hopsight.records import Seal
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import MAX_HOPS, Tours, waypoints_of

MOST_PATHS = 128
PATH = np.dtype(
    [
        ("index", "u4"),
        ("seen", "u4"),
        ("changed", "u4"),
        ("outward_hops", "u2"),
        ("hops", "u2"),
        ("switches", "i4", MAX_HOPS),
    ]
)


def keep_paths(traces: np.ndarray, indexes: np.ndarray, routes: np.ndarray, levels: int, offset: int = 0) -> bytes:
    """`offset` is the round's place in its batch."""
    paths = np.zeros(min(len(indexes), MOST_PATHS), PATH)
    _copy_paths(traces, indexes, routes, levels, paths)
    paths["index"] += offset
    return paths.tobytes()


@hot
def _copy_paths(traces, indexes, routes, levels, paths):
    for at in range(len(paths)):
        trace, path = traces[indexes[at]], paths[at]
        path["index"], path["seen"], path["changed"] = indexes[at], trace["seen"], trace["checked"] & ~trace["intact"]
        path["outward_hops"], path["hops"] = trace["outward_hops"], hop_count(trace, levels)
        for hop in range(signed(path["hops"])):
            path["switches"][hop] = switch_at(trace, hop, routes)


_tours: dict[int, tuple[Fabric, Tours]] = {}


def _tours_of(fabric: Fabric) -> np.ndarray:
    if id(fabric) not in _tours:
        _tours.clear()
        _tours[id(fabric)] = fabric, Tours(fabric)
    return _tours[id(fabric)][1].table


def describe_probe(fabric: Fabric, seal: Seal, probe_id: int) -> dict:
    """`hops` is empty where the seal kept no path: for answered and unmarked probes, and beyond its cap.

    A probe that was planned under another topology has no target either, since its numbers would name the wrong one.
    """
    plan, index = Plan.decode(seal.intent.plan), probe_id - seal.intent.batch
    tours = _tours_of(fabric) if plan.routes is None else plan.routes  # they are slow to build, and evidence needs none
    if not plan.fits(fabric, tours) or index >= plan.count:  # the latter if its prober died before reporting
        return {"target": None, "marked": None, "hops": []}
    probe = plan.probes(fabric, tours, index, index + 1)[0]
    nic, route = int(probe["nic"]), int(probe["route"])
    kept = np.frombuffer(seal.paths, PATH)
    return {
        "prober": fabric.prober_names[plan.prober],
        "target": fabric.nic_host[nic] if nic >= 0 else None,
        "target_address": str(ipaddress.IPv4Address(int(fabric.nic_address[nic]))) if nic >= 0 else None,
        "source_port": int(probe["port"]),
        "payload_bytes": int(probe["payload"]),
        "marked": bool(probe["marked"]),
        "route": [fabric.names[s] for s in waypoints_of(plan.route_table(tours)[route])] if route >= 0 else [],
        "hops": [hop for path in kept[kept["index"] == index] for hop in _hops(fabric, path)],
    }


def _hops(fabric: Fabric, path: np.void) -> list[dict]:
    return [
        {
            "switch": fabric.names[switch] if switch >= 0 else None,
            "leg": "probe" if hop < path["outward_hops"] else "reply",
            "ingress": bool(path["seen"] >> 2 * hop & 1),
            "egress": bool(path["seen"] >> 2 * hop & 2),
            "changed": bool(path["changed"] >> 2 * hop & 3),
        }
        for hop, switch in enumerate(path["switches"][: path["hops"]].tolist())
    ]
