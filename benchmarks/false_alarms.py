"""How often the real localizer alerts on all of Larkfield's background, with nothing broken, beside the arithmetic.

    python benchmarks/false_alarms.py --seed 1 --seconds 1200 --save 1.json     # one for each core, each with its seed
    python benchmarks/false_alarms.py --merge *.json

Each seed draws another fleet. `--alert-odds`, `--critical-odds` and `--rival-odds` loosen the thresholds, so that
there are alerts to count. A whole day's trials are then drawn on counts alone. It fails if anybody would have been
paged in either. See journal/false-alarms.md.
"""

import argparse
import json
import logging
import math
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import structlog
from false_alarm_budget import Thresholds, alarms_on_counts, allowed
from made_up_fleet import Fleet, World, draw_world

from hopsight.base.config import Promise
from hopsight.cluster import messages
from hopsight.cluster.node import keep_freed_memory
from hopsight.localizer import tuning
from hopsight.localizer.inference import doubts, proof
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.search.trial import Stage
from hopsight.plan.site import Site
from hopsight.prober.caps import FOLLOW_UP_S
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger

SCENARIO = Path(__file__).parents[1] / "drills" / "larkfield-production.yaml"
BOOT, DAY_S, LISTED = 1000.0, 86_400, 12
Part = dict[str, Any]  # what one run found, as it is saved


class Alone:
    """The Post and the Clerk of the only localizer."""

    name = "analyzer-0"

    def __init__(self, site: Site, fleet: Fleet, ledger: MemoryLedger) -> None:
        self._site, self._fleet, self._ledger = site, fleet, ledger

    def live(self, role: str) -> list[str]:
        return self._site.fabric.prober_names[:1] if role == messages.PROBER else [self.name]

    def send(self, role: str, name: str, message: Any) -> None:
        self._fleet.take_orders(message)

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        then(getattr(self._ledger, method)(*args))


def simulate(scenario: Scenario, seconds: float, thresholds: Thresholds, quiet_faults: int = 0) -> Part:
    """Runs the localizer on the scenario's fabric, noise and lasting congestion alone."""
    site = Site.of(build_fabric(topology_of(scenario)), Promise(), scenario.system_probing, b"false alarms")
    world = draw_world(site, scenario, random := np.random.default_rng(scenario.seed))
    if quiet_faults:
        rate = tuning.QUIET_SHARE * site.alerting.critical
        world.loss[random.choice(len(site.fabric), quiet_faults, replace=False)] = rate
        world = world._replace(most_loss=world.most_loss + 8 * rate)
    agenda, fleet, counts = Agenda(BOOT), Fleet(site, world, random), Counter[str]()
    ledger, began_at, tried = MemoryLedger(agenda, lambda at, seal: None), dict[int, float](), Counter[str]()
    alone = Alone(site, fleet, ledger)
    localizer, began = Localizer(site, alone, alone, alone), time.process_time()
    of_doubts = patch.multiple(doubts, ALERT_ODDS=thresholds.alert, RIVAL_ODDS=thresholds.rival)
    with of_doubts, patch.multiple(proof, CRITICAL_ODDS=thresholds.critical):
        for _ in range(round(seconds / FOLLOW_UP_S)):
            agenda.run_until(agenda.now + FOLLOW_UP_S + 1e-9)  # or rounding would make the localizer skip a pass
            localizer.tick(fleet.round(agenda.now), agenda.now)
            trials = localizer.watch.trials
            for node, trial in trials.items():
                if began_at.get(node) != trial.began_at and node < len(world.loss):
                    began_at[node], is_quiet = trial.began_at, trial.stage in (Stage.quiet, Stage.followed)
                    counts["quiet_trials" if is_quiet else "suspect_trials"] += 1
                    tried[f"{tuning.SOUGHT[is_quiet]} {world.loss[node]:.1e}"] += 1
            counts.update(looks=1, open_trials=len(trials))
    counts += fleet.sent + Counter(seconds=round(seconds), cpu_seconds=round(time.process_time() - began))
    found = {"counts": counts, "alerts": _alerts(site, world, ledger, scenario.seed), "thresholds": asdict(thresholds)}
    return found | {"nodes": site.nodes, "tried": tried}


def _alerts(site: Site, world: World, ledger: MemoryLedger, seed: int) -> list[dict[str, Any]]:
    """The first of each severity for each switch."""
    alerts: dict[tuple[str, str, bool], dict[str, Any]] = {}
    for at, event in ledger.alerts:
        if event.state != "resolved" and event.loss:
            node = site.fabric.number[event.switch]
            alerts.setdefault((event.switch, event.severity, event.kind == "congestion"), {
                "seed": seed, "at": round(at - BOOT, 1), "switch": event.switch, "peer": event.peer, "kind": event.kind,
                "severity": event.severity, "lost": event.loss.lost, "of": event.loss.of,
                "true_loss": float(f"{world.loss[node]:.2g}"),
                "most_full": float(f"{world.full[site.fabric.nic_switch == node].max(initial=0):.2g}"),
            })  # fmt: skip
    return list(alerts.values())


def allowed_in(part: Part, is_page: bool) -> float:
    thresholds = Thresholds(**part["thresholds"])
    trials, rates = np.array([(count, float(kind.split()[1])) for kind, count in part["tried"].items()]).T
    return allowed(trials, rates, part["nodes"], thresholds, is_page)


def on_counts(part: Part, seconds: float) -> tuple[int, int, int]:
    """The trials, alerts and pages in so long, if trials went on opening as they did in that run."""
    random, thresholds, found = np.random.default_rng(0), Thresholds(**part["thresholds"]), np.zeros(3, int)
    for kind, count in sorted(part["tried"].items()):
        (sought, rate), trials = map(float, kind.split()), random.poisson(count * seconds / part["counts"]["seconds"])
        found += trials, *alarms_on_counts(trials, rate, sought, part["nodes"], thresholds, random)
    return tuple(found.tolist())


def report(parts: list[Part], days: float) -> int:
    """Returns the number of pages."""
    if any(part["thresholds"] != parts[0]["thresholds"] for part in parts):
        raise SystemExit("these runs had different thresholds")
    counts, alerts = sum((Counter(p["counts"]) for p in parts), Counter[str]()), [a for p in parts for a in p["alerts"]]
    tried = sum((Counter(part["tried"]) for part in parts), Counter[str]())  # by sought and true loss
    seconds, whole = counts["seconds"], parts[0] | {"counts": counts, "tried": tried}
    print(f"{seconds:,} s of the fleet, {seconds / DAY_S:.1%} of a day, at {counts['cpu_seconds'] / seconds:.2f} cores")
    for name, meaning in {
        "probes_lost": "unmarked probes lost",
        "boosted": "unmarked probes beyond the baseline",
        "suspect_trials": "trials for the promised loss",
        "quiet_trials": "trials for quiet loss",
        "marked": "marked probes beyond the census",
        "background_lost": "marked probes lost, queues and silent hosts aside",
    }.items():
        print(f"  {counts[name] / seconds:14,.1f}  {meaning}, a second")
    print(f"  {counts['open_trials'] / counts['looks']:14,.1f}  trials at any moment")
    for alert in sorted(alerts, key=lambda alert: (alert["severity"], alert["kind"] == "congestion"))[:LISTED]:
        print(json.dumps(alert))
    pages = sum(alert["severity"] == "critical" for alert in alerts)
    warnings = Counter(alert["kind"] == "congestion" for alert in alerts if alert["severity"] != "critical")
    print(f"with odds of {whole['thresholds']}:")
    for seen, what, is_page in ((pages, "pages", True), (warnings[False], "warnings of loss", False)):
        most = allowed_in(whole, is_page)
        print(f"  {seen} {what}; the arithmetic allows {most:.2g}, or one in {seconds / DAY_S / most:,.3g} days")
    print(f"  {warnings[True]} warnings of congestion")
    trials, alerted, paged = on_counts(whole, days * DAY_S)
    print(f"{days:g} days on counts, without queues: {trials:,} trials, {paged} pages, {alerted} alerts in all")
    return pages + paged


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=int, default=120)
    for name, odds in asdict(Thresholds()).items():
        parser.add_argument(f"--{name}-odds", type=float, default=odds)
    parser.add_argument("--quiet-faults", type=int, default=0, help="switches that lose 0.02%%, which should only warn")
    parser.add_argument("--days", type=float, default=1, help="for which the trials are then drawn on counts")
    parser.add_argument("--save", type=Path)
    parser.add_argument("--merge", type=Path, nargs="+", help="report on saved runs")
    args = parser.parse_args()
    if args.merge:
        raise SystemExit(report([json.loads(path.read_text()) for path in args.merge], args.days) > 0)
    keep_freed_memory()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    scenario = load_scenario(SCENARIO).model_copy(update={"seed": args.seed})
    thresholds = Thresholds(args.alert_odds, args.critical_odds, args.rival_odds)
    part = simulate(scenario, args.seconds, thresholds, args.quiet_faults)
    if args.save:
        args.save.write_text(json.dumps(part))
    raise SystemExit(report([part], args.days) > 0)


if __name__ == "__main__":
    main()
