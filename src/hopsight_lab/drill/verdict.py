"""A record's verdict on each promise, and the figures that a run is compared by."""

import math
from concurrent.futures import ThreadPoolExecutor

from pydantic import BaseModel, ConfigDict

from hopsight_lab.checks import detection, evidence
from hopsight_lab.checks.catalogue import PROMISES, problems_in
from hopsight_lab.record.record import Record


class Verdict(BaseModel):
    model_config = ConfigDict(ser_json_inf_nan="constants")

    name: str
    seed: int
    problems: dict[str, list[str]]  # for each promise; each begins with the name of its check
    times_to_alert_s: list[float]  # ascending; infinite for a fault that was missed
    false_alerts: int
    process_failures: int
    crashes: list[str]
    probes_per_s: float
    copies_per_s: float
    system_cores: float
    lab_cores: float

    @property
    def held(self) -> bool:
        return not (any(self.problems.values()) or self.crashes)

    @property
    def failed_checks(self) -> set[str]:
        return {problem.partition(":")[0] for problems in self.problems.values() for problem in problems}

    def time_to_alert(self, quantile: float) -> str:
        if not self.times_to_alert_s:
            return "-"
        seconds = self.times_to_alert_s[math.ceil(quantile * len(self.times_to_alert_s)) - 1]
        return "never" if math.isinf(seconds) else f"{seconds:.2f} s"

    def summary(self, passed: bool) -> str:
        alerted = sum(map(math.isfinite, self.times_to_alert_s))
        return (
            f"{'PASS' if passed else 'FAIL'} {self.name} seed {self.seed}: "
            f"{alerted} of {len(self.times_to_alert_s)} faults alerted, {self.false_alerts} false, "
            f"{self.probes_per_s:,.0f} probes/s, {self.copies_per_s:,.0f} copies/s; "
            f"system {self.system_cores:.2f} cores; time to alert p50 {self.time_to_alert(0.5)}, "
            f"p99 {self.time_to_alert(0.99)}, worst {self.time_to_alert(1)}"
        )


def verdict_on(record: Record) -> Verdict:
    scenario, run = record.scenario, record.run
    with ThreadPoolExecutor() as pool:
        found = pool.map(lambda checks: list(map(str, problems_in(record, checks))), PROMISES.values())
    cores = {role: seconds / scenario.duration for role, seconds in run.cpu_seconds.items()}
    return Verdict(
        name=scenario.name,
        seed=scenario.seed,
        problems=dict(zip(PROMISES, found, strict=True)),
        times_to_alert_s=sorted(seconds for _, seconds in detection.times_to_alert(record)),
        false_alerts=len(evidence.false_alerts(record)),
        process_failures=len(record.failures),
        crashes=run.crashes,
        probes_per_s=run.probes_sent / scenario.duration,
        copies_per_s=run.copies_received / scenario.duration,
        lab_cores=cores.pop("lab"),
        system_cores=sum(cores.values()),
    )
