"""A pytest plugin: `--reseed N` runs each pinned simulation on another seed, in search of false statements.

A test's own assertions are for its own seed, so they are set aside. It fails only if a run says something false.
Some tests bring about what no scenario can say, and so fail these checks on any seed: `--reseed 0` shows which.
"""

from collections.abc import Generator
from contextlib import suppress

import pytest

SEEDS_APART = 10**8


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--reseed", type=int, metavar="N", help="simulate on the Nth other seed; fail only on what is false"
    )


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Generator[None, object, object]:
    if (turn := pyfuncitem.config.option.reseed) is None:
        return (yield)
    from hopsight.base.inputs import BadInput
    from hopsight_lab.checks import coverage, evidence, hosts, notices, precision, staleness
    from hopsight_lab.checks.catalogue import problems_in
    from hopsight_lab.sim.findings import Sort, sort_of
    from hopsight_lab.sim.pool import crash
    from hopsight_lab.sim.simulation import Simulation

    checks = [evidence.no_false_alerts, evidence.no_blind_alerts, evidence.alert_evidence, hosts.no_host_alerts]
    checks += [precision.alerts_precise, precision.every_alert_precise, precision.alert_details_true]
    checks += [precision.listed_links_true, precision.alert_kinds_true, notices.notices_true]
    checks += [staleness.no_blind_all_clear, coverage.overdue_never_healthy]
    start, run, found = Simulation.__init__, Simulation.run, []

    def reseeded(simulation, scenario):
        start(simulation, scenario.model_copy(update={"seed": scenario.seed + turn * SEEDS_APART}))

    def checked(simulation, *watch, **named):
        try:
            record = run(simulation, *watch, **named)
        except BadInput:  # on this seed a rack is too small to have a host that the scenario names
            raise
        except Exception:
            found.append(crash())
            raise
        found.extend(problem for problem in problems_in(record, checks) if sort_of(problem) == Sort.false)
        return record

    with pytest.MonkeyPatch.context() as patch, suppress(Exception, pytest.fail.Exception):
        patch.setattr(Simulation, "__init__", reseeded)
        patch.setattr(Simulation, "run", checked)
        yield
    if found:
        pytest.fail("\n".join(map(str, found)), pytrace=False)
    return True
