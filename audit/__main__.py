"""python -m audit [--seed N] [--out FOLDER] [--again]: run a drill with clients of our own, and check what they got."""

import argparse
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path
from threading import Event

import yaml

from audit import scenario
from audit.api import Api
from audit.checks import alerts, health, notices, order, outcomes, reasons
from audit.clients import HOPSIGHT, Clients
from audit.record import Record

TAIL_S = 12  # the drill keeps the cluster up for this long after its duration
SHOWN = 6  # findings for each check


def run(seed: int, folder: Path) -> int:
    """The drill's own exit code."""
    for part in ("drill", "clients"):
        shutil.rmtree(folder / part, ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.yaml").write_text(yaml.safe_dump(scenario.draw(seed), sort_keys=False))
    with subprocess.Popen([*HOPSIGHT, "drill", folder / "scenario.yaml", "--out", folder / "drill"]) as drill:
        clients = Clients(wait_until_ready(drill, folder / "drill"))
        clients.start()
        time.sleep(scenario.DURATION_S + TAIL_S)
        clients.stop_and_save(folder / "clients")
    return drill.returncode


def wait_until_ready(drill: subprocess.Popen, folder: Path) -> list[str]:
    """The API nodes' addresses."""
    api = None
    while drill.poll() is None:
        time.sleep(0.1)
        if api is None and any(folder.glob("logs/api-*")):
            config = yaml.safe_load(next(folder.glob("cluster-*/hopsight.yaml")).read_text())
            ports = [str(node["http"]["advertise"]).rpartition(":")[2] for node in config["apis"].values()]
            api = Api([f"http://127.0.0.1:{port}" for port in ports], Event())
        if api and (status := api.attempt("GET", "/status")) and status.json()["ready"]:
            return api.urls
    sys.exit(2)


def report(record: Record) -> int:
    """How many checks failed."""
    failed = 0
    for check in outcomes.CHECKS + alerts.CHECKS + order.CHECKS + health.CHECKS + reasons.CHECKS + notices.CHECKS:
        findings, checking = [], check(record)
        try:
            while True:
                findings.append(next(checking))
        except StopIteration as end:
            print(f"{'BROKEN' if findings else 'held':7}{check.__name__.replace('_', ' ')}: {end.value}")
        for finding in findings[:SHOWN]:
            print(f"         {finding}")
        if len(findings) > SHOWN:
            print(f"         and {len(findings) - SHOWN} more")
        failed += bool(findings)
    return failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="a new one by default")
    parser.add_argument("--out", type=Path, default=Path("out/audit"))
    parser.add_argument("--again", action="store_true", help="only check the record that is there")
    options = parser.parse_args()
    drill_code = 0
    if not options.again:
        print(f"audit, seed {options.seed}: about four minutes", flush=True)
        drill_code = run(options.seed, options.out)
    if not (options.out / "drill/run.json").exists():
        sys.exit(2)
    failed = report(Record(options.out))
    print(f"{'FAIL' if failed or drill_code else 'PASS'} audit: {failed} checks broken")
    sys.exit(int(bool(failed or drill_code)))


main()
