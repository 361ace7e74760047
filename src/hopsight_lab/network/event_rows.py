"""A scenario's event as a row of the data plane's event table."""

from hopsight_lab.network.dataplane import tables as t
from hopsight_lab.network.targets import Targets
from hopsight_lab.scenario.conditions import (
    ChipDesign,
    Congestion,
    HostFirewall,
    HostJitter,
    HostOff,
    HostPolicer,
    InBandCopies,
    MirrorMtu,
    PfcStorm,
    ProberLoss,
    ProcessorLimit,
    Rebalance,
    SwitchLimit,
    UniformDscp,
)
from hopsight_lab.scenario.schema import HostTrouble, LabEvent, MirrorTrouble, SwitchFault

KINDS = {
    "loss": t.LOSS,
    "switch_down": t.LOSS,
    "blackhole": t.BLACKHOLE,
    "corruption": t.CORRUPTION,
    "host_stall": t.HOST_TROUBLE,
    "host_down": t.HOST_TROUBLE,
    "host_policer": t.HOST_POLICER,
    "mirror_off": t.MIRROR_OFF,
    "mirror_loss": t.MIRROR_LOSS,
    "mirror_delay": t.MIRROR_DELAY,
    "mirror_limit": t.MIRROR_LIMIT,
    "decap_limit": t.DECAP_LIMIT,
    "processor_limit": t.PROCESSOR_LIMIT,
    "congestion": t.CONGESTION,
    "pfc_storm": t.CONGESTION,
    "rebalance": t.REBALANCE,
    "prober_loss": t.PROBER_LOSS,
    "host_jitter": t.HOST_JITTER,
    "host_firewall": t.HOST_FIREWALL,
    "mirror_mtu": t.MIRROR_MTU,
    "in_band_copies": t.CHIP_DESIGN,
    **dict.fromkeys(("early_egress_copy", "interleaved_copies", "cut_through", "uniform_dscp"), t.CHIP_DESIGN),
}
TRAITS = {
    **dict.fromkeys(("loss", "switch_down", "blackhole", "corruption"), t.FAULTY),
    **dict.fromkeys(("mirror_off", "mirror_loss", "mirror_delay", "mirror_limit", "mirror_mtu"), t.MIRROR_EVENTS),
    "rebalance": t.SPRAYS,
    "decap_limit": t.LIMITS_DECAP,
    "switch_off": t.OFF,
    "early_egress_copy": t.COPIES_EARLY,
    "interleaved_copies": t.INTERLEAVES,
    "cut_through": t.CUTS_THROUGH,
    "uniform_dscp": t.OVERWRITES_DSCP,
    "in_band_copies": t.COPIES_IN_BAND,
}
DIRECTIONS = {"any": t.ANY, "down": t.DOWN, "up": t.UP, "across": t.ACROSS}
QUEUES = {"default": t.DEFAULT_QUEUE, "priority": t.PRIORITY_QUEUE, "storage": t.STORAGE_QUEUE}
QUEUES["any"] = sum(QUEUES.values())


def row_of(event: LabEvent, targets: Targets) -> dict[str, float]:
    """The fields that the data plane reads."""
    fields: dict[str, float]
    match event:
        case SwitchFault():
            fields = _fault(event, targets)
        case HostTrouble():
            fields = {"rate": 1 if event.kind == "host_down" else event.drop} | _delays(event.delay_ms)
        case MirrorTrouble():
            fields = {"rate": event.rate} | _delays(event.delay_ms)
        case HostPolicer() | SwitchLimit() | ProcessorLimit():
            fields = {"per_second": event.per_second, "burst": event.burst}
        case Congestion():
            fields = {"drop": event.drop, "queue_s": event.queue_ms / 1000, "queues": QUEUES[event.queue]}
            fields |= {"spells_per_s": 1000 / event.burst_ms, "rate": event.rate / event.drop}
        case PfcStorm():  # a queue that is always full, and drops nothing
            fields = {"rate": 1, "queues": QUEUES[event.queue]} | _delays((0.5 * event.hold_ms, 1.5 * event.hold_ms))
        case Rebalance():
            fields = {"every": event.every_ms / 1000}
        case ProberLoss():
            fields = {"rate": event.rate, "direction": DIRECTIONS[event.direction]}
        case HostJitter():
            fields = _delays((0, event.most_ms))
        case HostFirewall():
            fields = {"per_second": event.per_second * event.icmp, "burst": event.burst}
        case HostOff():
            return {"eats_mirror": event.eats_mirror}
        case MirrorMtu():
            fields = {"max_bytes": event.max_bytes}
        case ChipDesign() | UniformDscp() | InBandCopies():
            fields = {}
        case _:
            return {}
    return fields | {"kind": KINDS[event.kind], "family": getattr(event, "family", None) or 0}


def _delays(delay_ms: tuple[float, float]) -> dict[str, float]:
    return {"least_delay": delay_ms[0] / 1000, "most_delay": delay_ms[1] / 1000}


def _fault(fault: SwitchFault, targets: Targets) -> dict[str, float]:
    return {
        "rate": 1 if fault.kind == "switch_down" else fault.rate,
        "is_dead": fault.kind == "switch_down",
        "eats_mirror": fault.eats_mirror or fault.kind == "switch_down",
        "keeps_checksum": fault.keeps_checksum,
        "direction": DIRECTIONS[fault.direction],
        "at_egress": fault.stage == "egress",
        "chip": t.NONE if fault.chip is None else fault.chip,
        "peer": t.NONE if fault.peer is None else targets.node_named(fault.peer, fault.switch),
        "members": 0 if fault.member is None else targets.members(fault.switch, str(fault.peer)),
        "member": fault.member or 0,
        "min_bytes": fault.min_bytes,
        "queues": QUEUES[fault.queue],
        "per_bytes": fault.per_bytes or 0,
        "spells_per_s": 1000 / fault.burst_ms if fault.burst_ms else 0,
        "every": fault.every or 0,
        "active": fault.active or 0,
    }
