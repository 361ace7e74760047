"""What a simulated run showed: each fault's time to alert, and whatever the drill's checks find wrong."""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.lab.drill.checks import coverage, detection, evidence, hosts
from hopsight.lab.drill.record import Alert, Fault, Record, blames
from hopsight.lab.scenario import HostTrouble, Scenario, SwitchFault
from hopsight.lab.sim import details
from hopsight.lab.sim.draws import at_host_ports
from hopsight.localizer.silence import PURITY

CHECKS = (evidence.check, details.check, hosts.check, detection.check, coverage.check)


@dataclass(frozen=True)
class Timing:
    fault: SwitchFault
    seconds: float  # infinite if it was never alerted
    named: str
    required: bool
    behind_surge: bool  # it is at a ToR's ports to its hosts alone, while those hosts are stalled
    unwitnessed: bool  # and lost copies so outnumber its drops that no probe can be listed as evidence

    @property
    def late(self) -> bool:
        return self.required and self.seconds > self.fault.within

    def __str__(self) -> str:
        fields = self.fault.model_dump(exclude_defaults=True, exclude={"kind", "switch", "at"})
        found = f"{self.seconds:6.2f} s  {self.named}" if self.named else "   never" if self.required else "   (none)"
        given = " ".join(f"{name}={value}" for name, value in fields.items())
        surge = f"  (its hosts are stalled{', and no probe can show it' * self.unwitnessed})" * self.behind_surge
        return f"at {self.fault.at:6.1f}  {self.fault.kind} on {self.fault.switch} ({given}): {found}{surge}"


@dataclass(frozen=True)
class Findings:
    timings: list[Timing]
    false_alerts: int
    problems: list[str]


def findings_of(record: Record) -> Findings:
    problems = [problem for check in CHECKS for problem in check(record)]
    return Findings(timings_of(record), len(evidence.false_alerts(record)), problems)


def timings_of(record: Record) -> list[Timing]:
    required = {fault.index for fault, _ in detection.times_to_alert(record)}
    return [_timing(record, fault, fault.index in required) for fault in record.faults]


def _timing(record: Record, fault: Fault, required: bool) -> Timing:
    surges = [
        surge.spec
        for surge in record.host_trouble
        if at_host_ports(fault.spec) and fault.spec.switch in surge.switches
        if surge.start < fault.end and fault.start < surge.end
    ]
    unwitnessed = any(_is_unwitnessed(fault.spec, surge, record.scenario) for surge in surges)
    alert = next((a for a in record.firing if a.seen_at >= fault.start and blames(a, fault)), None)
    seconds, named = (alert.seen_at - fault.start, _named(alert)) if alert else (math.inf, "")
    return Timing(fault.spec, seconds, named, required, bool(surges), unwitnessed)


def _is_unwitnessed(fault: SwitchFault, surge: HostTrouble, scenario: Scenario) -> bool:
    """Whether over a tenth of the probes that look dropped, even after the whole time allowed, were not."""
    if scenario.fabric.erspan > 1 or fault.direction != "down" or surge.share < 1:
        return False
    soonest_ms, latest_ms = surge.delay_ms
    in_time = np.interp(1000 * fault.within, [soonest_ms, latest_ms], [0, 1]) * (1 - surge.drop)
    copies = 1 + (fault.eats_mirror and scenario.fabric.mirror_egress)
    return bool(PURITY * scenario.noise.mirror_loss**copies * (1 - in_time) > fault.rate)


def _named(alert: Alert) -> str:
    narrowed = f" chip {alert.chip}" * (alert.chip is not None) + f" with {alert.peer}" * bool(alert.peer)
    return f"{alert.kind} on {alert.switch}{narrowed}"


def summary(timings: list[Timing]) -> str:
    seconds = sorted(timing.seconds for timing in timings if timing.required)
    if not seconds:
        return "no faults"
    in_time = len(seconds) - sum(timing.late for timing in timings)
    p50, p99, worst = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.99, 1))
    return (
        f"{in_time} of {len(seconds)} faults alerted in time ({in_time / len(seconds):.2%}); "
        f"p50 {p50:.2f} s, p99 {p99:.2f} s, worst {worst:.2f} s"
    )
