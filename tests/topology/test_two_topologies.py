"""Machines with a prober and an analyzer each, whose topology files differ. Real transports."""

import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from hopsight.base.config import Config
from hopsight.cluster.changed_file import lacking
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.cluster.transport import Transport
from hopsight_lab.cluster.ports import Ports

OLD, NEW = (7, 100.0), (5, 200.0)  # a topology's fingerprint, and its file's date


def machines_in(tmp_path: Path, stack: ExitStack, count: int) -> Config:
    port, machines = stack.enter_context(closing(Ports())).take, range(count)
    (tmp_path / "secret").write_text("sixteen bytes, or a few more")
    settings = {
        "topology": "unused",
        "secret_file": tmp_path / "secret",
        "probers": {f"p{n}": {"mailbox": port(), "replies": 1, "gateway": 1} for n in machines},
        "analyzers": {f"a{n}": {"mailbox": port(), "localizer": port(), "capture": 1, "health": 1} for n in machines},
        "etcd": [1],
        "apis": {"api": {"http": 1}},
    }
    return Config.model_validate(settings)


@pytest.mark.parametrize(
    ("files", "goes_on"),
    [([OLD, NEW, NEW], NEW), ([NEW, OLD, OLD], OLD), ([OLD, NEW], NEW)],
    ids=["one missed the change", "one has it early", "as many of each"],
)
def test_all_nodes_agree_on_which_stand_aside(tmp_path: Path, files: list[tuple], goes_on: tuple) -> None:
    with ExitStack() as stack:
        config = machines_in(tmp_path, stack, len(files))
        nodes = {
            stack.enter_context(closing(Transport(config, role, name, *file))): file != goes_on
            for n, file in enumerate(files)
            for role, name in ((PROBER, f"p{n}"), (ANALYZER, f"a{n}"), (LOCALIZER, f"a{n}"))
        }
        deadline = time.monotonic() + 20
        while not all(node.live(PROBER) and node.is_astray == is_astray for node, is_astray in nodes.items()):
            assert time.monotonic() < deadline, [node.label for node in nodes if node.is_astray]
            for node in nodes:
                node.collect()
            time.sleep(0.02)


@pytest.mark.parametrize(
    ("have_it", "awaited"),
    [
        ("p0 p1 p2", "a0 a1 a2"),
        ("p0 p1 p2 a0", "a1 a2"),
        ("p0 p1 a0 a1 a2", "p2"),
        ("p0 p1 p2 a0 a1", ""),
        ("p0 p1 p2 a0 a1 a2", ""),
    ],
)
def test_a_prober_with_a_new_file_waits_for_the_other_probers_and_half_of_the_analyzers(tmp_path, have_it, awaited):
    with ExitStack() as stack:
        config = machines_in(tmp_path, stack, 3)
        nodes = [
            stack.enter_context(closing(Transport(config, role, name, *OLD)))
            for n in range(3)
            for role, name in ((PROBER, f"p{n}"), (ANALYZER, f"a{n}"), (LOCALIZER, f"a{n}"))
        ]
        assert lacking(nodes[0].files(), NEW[0], 3) is None, (
            "an analyzer that it has not heard may come back with the old file"
        )
        deadline = time.monotonic() + 20
        while any(len(nodes[0].live(role)) < 3 for role in (PROBER, ANALYZER, LOCALIZER)):
            assert time.monotonic() < deadline
            for node in nodes:
                node.filed = (NEW if node.name in have_it else OLD)[0]
                node.collect()
            time.sleep(0.02)
        assert {label.partition("/")[2] for label in lacking(nodes[0].files(), NEW[0], 3)} == set(awaited.split())
