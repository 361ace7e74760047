"""The drill's clients, on a machine whose clock stays true."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from hopsight.api.client import ApiUnavailable, Client
from hopsight_lab.cluster.local import NotReady
from hopsight_lab.drill.planned_work import work_on
from hopsight_lab.drill.watchers import Watchers, read_again
from hopsight_lab.fleet.plan import READ_AGAIN_S, DrillClock, FleetPlan
from hopsight_lab.scenario.conditions import PlannedWork

READINGS = "readings.tar.xz"


def watch(plan: FleetPlan, out: Path) -> None:
    """Writes both readings, packed into one file. Raises NotReady if the cluster is not ready by second 0."""
    out.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory() as folder:
        _read(plan, Path(folder))
        shutil.make_archive(str(out / READINGS.removesuffix(".tar.xz")), "xztar", folder)


def _read(plan: FleetPlan, out: Path) -> None:
    def operate(work: PlannedWork) -> None:
        clock.sleep_until(work.at)
        with new_client() as operator:
            work_on(operator, work.switch, lambda: clock.sleep_until(work.ends_at(plan.scenario.duration)))

    works = [event for event in plan.scenario.events if isinstance(event, PlannedWork)]
    clock, sample = DrillClock(plan.zero), plan.scenario.record.sample
    with TemporaryDirectory() as folder:
        new_client = partial(Client.of, plan.write_config(Path(folder), plan.api), plan.token)
    with new_client() as client:
        with Watchers(new_client, out, sample):
            clock.sleep_until(0)
            missing = ["the API"]
            with suppress(ApiUnavailable):
                missing = client.status().waiting_for
            if missing:
                raise NotReady(f"not ready at second 0, waiting for: {'; '.join(missing)}")
            with ThreadPoolExecutor(len(works) + 1) as pool:
                list(pool.map(operate, works))
            clock.sleep_until(plan.first_reading_ends_at)
        clock.sleep_until(plan.first_reading_ends_at + READ_AGAIN_S)
        read_again(client, out, sample)
