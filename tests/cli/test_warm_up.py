"""Compiling takes seconds, in which a node would miss its deadlines. So after its rehearsal it must have no need to."""

import ast
import inspect
import subprocess
import sys

import pytest
from numba.core.dispatcher import Dispatcher

SCENARIO = {
    "duration": 12,
    "fabric": {
        "pods": 2, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8,
        "spine_chips": 2, "unmirrored": ["tor-1-3"],
    },
    "noise": {"mirror_loss": 0.01, "busy_hosts": 0.02},
    "events": [
        {"at": 1, "for": 5, "kind": "loss", "switch": "tor-0-1", "rate": 0.01, "direction": "down"},
        {"at": 5, "for": 5, "kind": "loss", "switch": "leaf-1-1", "rate": 0.005},
        {"at": 2, "kind": "link_down", "switch": "leaf-0-0", "peer": "spine-0-1"},
        {"at": 1, "kind": "congestion", "switch": "tor-1-2", "direction": "down", "rate": 0.01},
    ],
}  # fmt: skip


def compiled() -> set[str]:
    """Each loop of the product, once for each set of types that it has been compiled or loaded for."""
    modules = [module for name, module in list(sys.modules.items()) if name.startswith("hopsight.")]
    loops = {loop for module in modules for loop in vars(module).values() if isinstance(loop, Dispatcher)}
    cached = [loop for loop in loops if loop.stats.cache_path and ".lab." not in loop.__module__]
    return {f"{loop.__module__}.{loop.__name__}{types}" for loop in cached for types in loop.signatures}


def never_run() -> set[str]:
    """The loops that plain Python in their own module calls, and that have not been compiled or loaded."""
    found = set()
    for module in [module for name, module in list(sys.modules.items()) if name.startswith("hopsight.")]:
        loops = {name: loop for name, loop in vars(module).items() if isinstance(loop, Dispatcher)}
        body = ast.parse(inspect.getsource(module)).body if loops else []
        plain = (node for top in body if getattr(top, "name", "") not in loops for node in ast.walk(top))
        called = {node.func.id for node in plain if isinstance(node, ast.Call) and isinstance(node.func, ast.Name)}
        found |= {f"{module.__name__}.{name}" for name in called & loops.keys() if not loops[name].signatures}
    return found


def warm_up_and_run() -> None:
    from hopsight.cli import warm_up
    from hopsight.localizer.inference import controls, neighbours
    from hopsight_lab.network import model
    from hopsight_lab.scenario.schema import Scenario
    from hopsight_lab.sim.simulation import Simulation

    warm_up.compile_kernels()
    model.compile_kernels()
    warmed_up = compiled()
    assert not (missed := never_run()), "\n".join(sorted(missed))
    for module in (controls, neighbours):  # some of their loops are needed only by rare faults
        loops = (loop for loop in vars(module).values() if isinstance(loop, Dispatcher) and loop.stats.cache_path)
        assert not [loop for loop in loops if not loop.signatures and not loop.__name__.startswith("_")]
    record = Simulation(Scenario.model_validate(SCENARIO)).run()
    assert record.alerts, "the run must get as far as deciding"
    assert not (missed := compiled() - warmed_up), "\n".join(sorted(missed))


@pytest.mark.cluster
def test_a_run_with_faults_a_shut_link_and_congestion_compiles_nothing_more():
    command = [sys.executable, __file__]  # in this process, other tests have compiled
    ran = subprocess.run(command, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr


if __name__ == "__main__":
    warm_up_and_run()
