"""A scenario's `topology_churn`, which is no event of the lab's: an operator applies each topology through the API."""

from collections.abc import Callable
from functools import partial

from hopsight.api.client import Client
from hopsight_lab.drill.planned_work import insist
from hopsight_lab.network.churn import edited, steps_of
from hopsight_lab.network.clos import topology_as_told
from hopsight_lab.scenario.schema import Scenario


def apply_each(scenario: Scenario, new_client: Callable[[], Client], sleep_until: Callable[[float], None]) -> None:
    if not (steps := steps_of(scenario)):
        return
    told = topology_as_told(scenario)
    with new_client() as client:
        for step in steps:
            text = edited(told, step.edits).model_dump_json().encode()
            sleep_until(step.at)
            insist(partial(client.apply_topology, text, True, "drill", allow_removals=True))
