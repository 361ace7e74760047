"""The hop paths that a seal keeps for its lost probes, and one probe's story for people."""

import numpy as np

from hopsight.base.records import Seal
from hopsight.plan.rounds import OVER_IPV6, Plan, routing_of
from hopsight.topology.addresses import address_text
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import MAX_HOPS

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


def keep_paths(traces: np.ndarray, indexes: np.ndarray, offset: int = 0) -> bytes:
    """Packs those probes' paths for a seal. `offset` is the round's place in its batch."""
    kept, paths = traces[indexes[:MOST_PATHS]], np.zeros(min(len(indexes), MOST_PATHS), PATH)
    paths["index"], paths["switches"] = indexes[:MOST_PATHS] + offset, kept["path"]
    for field in ("seen", "changed", "outward_hops", "hops"):
        paths[field] = kept[field]
    return paths.tobytes()


def describe_probe(fabric: Fabric, seal: Seal, probe_id: int) -> dict:
    """`hops` is empty where the seal kept no path: for answered and unmarked probes, and beyond its cap.

    A probe that was planned under another topology has no target either, since its numbers would name the wrong one.
    """
    plan, index, routing = Plan.decode(seal.intent.plan), probe_id - seal.intent.batch, routing_of(fabric)
    if not plan.fits(fabric, routing.graph) or index >= plan.count:  # the latter if its prober died before reporting
        return {"target": None, "marked": None, "hops": []}
    probe = plan.probes(routing, np.array([index]))[0]
    nic, kept = int(probe["nic"]), np.frombuffer(seal.paths, PATH)
    family = 6 if probe["dscp"] >= OVER_IPV6 else 4
    return {
        "prober": fabric.prober_names[plan.prober],
        "target": _name_of(fabric, nic) if nic >= 0 else None,
        "target_address": address_text(fabric, fabric.probed_address[nic], family) if nic >= 0 else None,
        "source_port": int(probe["port"]),
        "payload_bytes": int(probe["payload"]) or None,
        "marked": bool(probe["marked"]),
        "route": [fabric.names[switch] for switch in probe["route"][: probe["hops"]].tolist()],
        "hops": [hop for path in kept[kept["index"] == index] for hop in _hops(fabric, path)],
    }


def _name_of(fabric: Fabric, nic: int) -> str:
    """The name of a probe's host, or for a ping its ToR."""
    rack = nic - len(fabric.target_host)
    return fabric.target_host[nic] if rack < 0 else fabric.names[fabric.first_tor + rack]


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
