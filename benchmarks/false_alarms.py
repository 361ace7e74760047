"""How often the real localizer alerts on all of Larkfield's background, with nothing broken, beside the arithmetic.

    python benchmarks/false_alarms.py --seed 1 --seconds 1200 --save 1.json     # one for each core, each with its seed
    python benchmarks/false_alarms.py --merge *.json

Each seed draws another fleet. `--alert-odds` and `--critical-odds` loosen the thresholds, so that there are alerts to
count. See journal/false-alarms.md.
"""

import argparse
import json
import logging
import math
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import structlog
from made_up_fleet import Fleet, draw_world
from scipy.optimize import brentq
from scipy.special import gammainc

from hopsight import messages
from hopsight.config import Alerting, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import load_scenario
from hopsight.lab.sim.agenda import Agenda
from hopsight.lab.sim.ledger import MemoryLedger
from hopsight.localizer import decide, suspects, tuning
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.screen import LOUDER, QUIETER, Screen
from hopsight.prober.followup import FOLLOW_UP_S
from hopsight.runtime import keep_freed_memory
from hopsight.site import Site
from hopsight.topology.load import build_fabric

SCENARIO = Path(__file__).parents[1] / "drills" / "larkfield-production.yaml"
BOOT, DAY_S = 1000.0, 86_400
SPELL_S, MOST_ODDS, LISTED = 30.0, 40, 12
# Those that one loss fits, each weighed by its prior: three sets of ways and two ports; any traffic, or its own class
# or size; inside that switch, or eaten by the next.
HYPOTHESES = (3 + 2 / math.e) * (1 + 2 * math.exp(-tuning.TRAIT_COST)) * (1 + math.exp(-tuning.EATEN_COST))


class Alone:
    """The Post and the Clerk of the only localizer. It is left waiting to publish coverage, which no alert needs."""

    name = "analyzer-0"

    def __init__(self, site: Site, fleet: Fleet, ledger: MemoryLedger) -> None:
        self._site, self._fleet, self._ledger = site, fleet, ledger

    def live(self, role: str) -> list[str]:
        return self._site.fabric.prober_names[:1] if role == messages.PROBER else [self.name]

    def send(self, role: str, name: str, message: Any) -> None:
        self._fleet.take_orders(message)

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        if method != "publish_coverage":
            then(getattr(self._ledger, method)(*args))


class Watch:
    """Counts suspicions, and the highest odds that each switch reaches in a spell with losses enough for an alert."""

    def __init__(self, nodes: int) -> None:
        self.counts, self._was_active = Counter[str](), np.zeros((nodes, 2), bool)
        self._spells: dict[int, tuple[float, int]] = {}  # when it last had such odds, and the highest

    def look(self, screen: Screen) -> None:
        is_active = screen.nodes["odds"] > 0
        for test, name in ((LOUDER, "suspicions"), (QUIETER, "quiet_suspicions")):
            self.counts[name] += int(np.count_nonzero(is_active[:, test] & ~self._was_active[:, test]))
            self.counts[f"standing_{name}"] += int(np.count_nonzero(is_active[:, test]))
        self._was_active = is_active
        self.counts.update(looks=1, followed=int(np.count_nonzero(screen.nodes["is_followed"])))

    def decide(self, site: Site, evidence: decide.Evidence, question: decide.Question, scales: int) -> decide.Verdict:
        verdict = decide.decide(site, evidence, question, scales)
        is_enough = verdict.lead is not None and verdict.lead["events"][0] >= tuning.LEAST_EVENTS
        if is_enough and verdict.odds > 0 and not question.congested:
            at, highest = self._spells.get(question.node, (-math.inf, 0))
            highest, reached = highest * (question.now - at < SPELL_S), min(int(verdict.odds), MOST_ODDS)
            self.counts.update(f"reached {odds}" for odds in range(highest + 1, reached + 1))
            self._spells[question.node] = question.now, max(highest, reached)
        return verdict


def simulate(seed: int, seconds: int, quiet_faults: int) -> dict[str, Any]:
    scenario, random = load_scenario(SCENARIO).model_copy(update={"seed": seed}), np.random.default_rng(seed)
    site = Site.of(build_fabric(topology_of(scenario)), Promise(), scenario.system_probing, b"false alarms")
    world = draw_world(site, scenario, random)
    if quiet_faults:
        rate = tuning.QUIET_SHARE * site.alerting.critical
        world.loss[random.choice(len(site.fabric), quiet_faults, replace=False)] = rate
        world = world._replace(most_loss=world.most_loss + 8 * rate)
    agenda, fleet, watch = Agenda(BOOT), Fleet(site, world, random), Watch(site.nodes)
    ledger = MemoryLedger(agenda, lambda at, seal: None)
    alone, suspects.decide = Alone(site, fleet, ledger), watch.decide  # type: ignore[assignment]
    localizer, began = Localizer(site, alone, alone, alone), time.process_time()
    for _ in range(round(seconds / FOLLOW_UP_S)):
        agenda.run_until(agenda.now + FOLLOW_UP_S + 1e-9)  # or rounding would make the localizer skip a pass
        localizer.tick(fleet.round(agenda.now), agenda.now)
        watch.look(localizer.inference.screen)
    alerts: dict[tuple[str, str], dict[str, Any]] = {}
    for at, event in ledger.alerts:
        if event.state != "resolved" and event.loss:
            alerts.setdefault((event.switch, event.severity), {
                "seed": seed, "at": round(at - BOOT, 1), "switch": event.switch, "peer": event.peer, "kind": event.kind,
                "severity": event.severity, "lost": event.loss.lost, "of": event.loss.of,
                "true_loss": float(f"{world.loss[site.fabric.number[event.switch]]:.2g}"),
            })  # fmt: skip
    counts = watch.counts + fleet.sent + Counter(seconds=seconds, cpu_seconds=round(time.process_time() - began))
    return {"counts": counts, "alerts": list(alerts.values())}


def chance_for_a_loss(odds: float, critical_odds: float | None, losses: tuple[float, float]) -> float:
    """That a marked probe's loss is the last of k, in so few probes that they reach those odds and that the screen
    has not cleared the switch: summed over k, and averaged over the switches.

    Their loss is log-uniform, so that of the one which lost a given probe is uniform."""
    alerting, rates = Alerting(), np.linspace(*losses, 200)
    background, screened = tuning.BACKGROUND_SHARE * alerting.warning, tuning.SCREENED_SHARE * Promise().loss

    def most_probes(k: int, null: float, odds: float) -> float:
        return k / null * math.exp(brentq(lambda x: k * (math.exp(x) - x - 1) - odds, -50, 0))

    chance = 0.0
    for k in range(tuning.LEAST_EVENTS + 1, 200):  # so many have faded to LEAST_EVENTS
        cleared_after = (k * math.log1p(2 * screened / background) - tuning.CLEARED_ODDS) / screened
        probes = min(most_probes(k, background, odds), cleared_after)
        if critical_odds is not None:
            probes = min(probes, most_probes(k, background + tuning.QUIET_SHARE * alerting.critical, critical_odds))
        chance += gammainc(k, rates * probes).mean()
    return HYPOTHESES * chance


def report(parts: list[dict[str, Any]]) -> None:
    counts, alerts = (
        sum((Counter(part["counts"]) for part in parts), Counter[str]()),
        [a for p in parts for a in p["alerts"]],
    )
    seconds, losses = counts["seconds"], load_scenario(SCENARIO).noise.loss
    cores = counts["cpu_seconds"] / seconds
    assert isinstance(losses, tuple)
    if len(thresholds := {tuple(part["thresholds"]) for part in parts}) > 1:
        raise SystemExit("these runs had different thresholds")
    alert_odds, critical_odds = thresholds.pop()

    def expected(odds: float, critical_odds: float | None = None) -> float:
        return counts["background_lost"] * chance_for_a_loss(odds, critical_odds, losses)

    print(f"{seconds:,} s of the whole fleet, {seconds / DAY_S:.1%} of a day, at {cores:.2f} cores")
    print("a second:")
    for name, meaning in {
        "probes_lost": "unmarked probes lost",
        "boosted": "unmarked probes beyond the baseline",
        "suspicions": "suspicions of the promised loss",
        "quiet_suspicions": "suspicions of quiet loss",
        "marked": "marked probes beyond the census",
        "background_lost": "marked probes lost, queues aside",
    }.items():
        print(f"  {counts[name] / seconds:14,.1f}  {meaning}")
    print("at any moment:")
    for name, meaning in {
        "standing_suspicions": "suspects of the promised loss",
        "standing_quiet_suspicions": "suspects of quiet loss",
        "followed": "suspects that are being followed up",
    }.items():
        print(f"  {counts[name] / counts['looks']:14,.1f}  {meaning}")
    print("spells that reached odds of    seen      at most")
    for odds in range(int(decide.PROMISING_ODDS), MOST_ODDS + 1):
        if (seen := counts[f"reached {odds}"]) or odds <= tuning.ALERT_ODDS:
            print(f"{odds:27d} {seen:7d} {expected(odds):12.3g}")
    kinds = Counter("congestion" if alert["kind"] == "congestion" else alert["severity"] for alert in alerts)
    for alert in sorted(alerts, key=lambda alert: alert["kind"] == "congestion")[:LISTED]:
        print(json.dumps(alert))
    print(f"at odds of {alert_odds:g}, and {critical_odds:g} for critical:")
    print(f"  {kinds['critical']} pages; the arithmetic allows {expected(alert_odds, critical_odds):.2g}")
    print(f"  {kinds['warning']} warnings of loss; the arithmetic allows {expected(alert_odds):.3g} alerts in all")
    print(f"  {kinds['congestion']} warnings of congestion")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--alert-odds", type=float, default=tuning.ALERT_ODDS)
    parser.add_argument("--critical-odds", type=float, default=tuning.CRITICAL_ODDS)
    parser.add_argument("--quiet-faults", type=int, default=0, help="switches that lose 0.02%%, which should only warn")
    parser.add_argument("--save", type=Path)
    parser.add_argument("--merge", type=Path, nargs="+", help="report on saved runs")
    args = parser.parse_args()
    if args.merge:
        report([json.loads(path.read_text()) for path in args.merge])
        return
    keep_freed_memory()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    decide.ALERT_ODDS, decide.CRITICAL_ODDS = thresholds = args.alert_odds, args.critical_odds
    part = simulate(args.seed, args.seconds, args.quiet_faults) | {"thresholds": thresholds}
    if args.save:
        args.save.write_text(json.dumps(part))
    report([part])


if __name__ == "__main__":
    main()
