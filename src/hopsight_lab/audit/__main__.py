"""Runs drills with clients of our own, and checks what they got against each promise."""

import argparse
import secrets
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from threading import Event

import yaml

from hopsight_lab.audit import chores, promises, questions, strangers
from hopsight_lab.audit.api import Api
from hopsight_lab.audit.clients import Clients
from hopsight_lab.audit.receivers import Receivers
from hopsight_lab.audit.record import Record
from hopsight_lab.audit.runs import RUNS, Run
from hopsight_lab.audit.site import HOPSIGHT, Site

TAIL_S = 11  # the drill keeps the cluster up for a little longer than this after its duration


def carry_out(run: Run, folder: Path, cores: str | None) -> int:
    """The drill's own exit code."""
    for part in ("drill", "clients", "alertmanager"):
        shutil.rmtree(folder / part, ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)
    command = ["taskset", "-c", cores] if cores else []
    command += [*HOPSIGHT, "drill", f"{folder}/scenario.yaml", "--out", f"{folder}/drill", *["--secure"] * run.secure]
    with ExitStack() as running:
        receivers = Receivers(folder, running)
        scenario = run.scenario | {"settings": run.scenario.get("settings", {}) | {"notify": receivers.notify}}
        (folder / "scenario.yaml").write_text(yaml.safe_dump(scenario, sort_keys=False))
        drill = running.enter_context(subprocess.Popen(command))
        running.callback(drill.terminate)
        clients = Clients(wait_until_ready(drill, folder / "drill"), scenario["record"]["sample"])
        receivers.note = clients.note
        kill_all = next(event for event in scenario["events"] if event.get("process") == "all")
        clients.start(restart_s=kill_all["at"] + kill_all["for"])
        clients.spawn(receivers.watch_alertmanager, clients.site.urls)
        for chore in run.chores:
            clients.spawn(do_chore, clients.site.urls, clients, chore, after_s=chore["at"])
        time.sleep(scenario["duration"] + TAIL_S)
        clients.stop_and_save(folder / "clients")
        return drill.wait()


def do_chore(api: Api, clients: Clients, chore: dict) -> None:
    started_at, do = time.time(), (vars(chores) | vars(questions) | vars(strangers))[chore["do"]]
    seen = do(clients.site, api, chore)
    clients.note("chores", **chore, **seen, started_at=started_at, ended_at=time.time())


def wait_until_ready(drill: subprocess.Popen, folder: Path) -> Site:
    while not any(folder.glob("logs/api-*")) and drill.poll() is None:
        time.sleep(0.1)
    for config in folder.glob("cluster-*/hopsight.yaml"):
        site = Site(config)
        api = Api(site, site.urls, Event())
        while drill.poll() is None:
            if (status := api.attempt("GET", "/status")) and status.json()["ready"]:
                return site
            time.sleep(0.1)
    sys.exit(2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="*", default=["crowded"], help=", ".join(RUNS))
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="a new one by default")
    parser.add_argument("--out", type=Path, default=Path("out/audit"), help="each run gets a folder here")
    parser.add_argument("--cores", help="for the cluster and its lab, as taskset takes them; not for the clients")
    parser.add_argument("--again", action="store_true", help="only check the records that are there")
    options = parser.parse_args()
    if unknown := set(options.runs) - RUNS.keys():
        parser.error(f"no such run: {min(unknown)}")
    results, drill_failed = [], False
    for name in options.runs:
        folder = options.out.resolve() / name
        print(f"{name}, again" if options.again else f"{name}, seed {options.seed}: under six minutes", flush=True)
        code = 0 if options.again else carry_out(RUNS[name](options.seed), folder, options.cores)
        if not (folder / "drill/run.json").exists():
            sys.exit(2)
        record = Record(folder)
        # Its own checks know of no ledger that goes back.
        drill_failed |= bool(code and not record.losses)
        results += promises.check(name, record)
    print(promises.table(results))
    broken = sum(bool(result.findings) for result in results)
    print(f"{'FAIL' if broken or drill_failed else 'PASS'} audit: {broken} checks broken")
    sys.exit(int(bool(broken or drill_failed)))


main()
