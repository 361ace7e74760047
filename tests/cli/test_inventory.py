"""`import-netbox --apply --every`, with stand-ins for NetBox and the cluster."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from hopsight.base.controls import Applied
from hopsight.cli import inventory
from hopsight.topology import netbox
from hopsight_lab.network.clos import topology_of

OWN = Applied(by="sync", at=50, number=5, fingerprint=5)


@pytest.mark.parametrize(
    ("number", "at", "applies"), [(5, 50, 1), (6, 60, 1), (3, 30, 2), (4, 70, 1)],
    ids=["no change", "another's apply", "a restore", "another's apply after a restore"],
)  # fmt: skip
def test_a_repeating_import_applies_again_only_what_a_restore_took_back(
    small_scenario, tmp_path, monkeypatch, number, at, applies
):
    present, applied, rounds = OWN.model_copy(update={"number": number, "at": at}), [], iter([None])
    client = SimpleNamespace(topology=lambda: SimpleNamespace(applied=present))
    monkeypatch.setenv(inventory.TOKEN_VARIABLE, "token")
    monkeypatch.setattr(netbox, "import_netbox", lambda *_: (topology_of(small_scenario), []))
    monkeypatch.setattr(inventory, "connect", lambda *_: nullcontext(client), raising=False)
    monkeypatch.setattr(inventory, "apply_file", lambda file, *_: applied.append(file) or SimpleNamespace(applied=OWN))
    monkeypatch.setattr(inventory, "time", SimpleNamespace(sleep=lambda _: next(rounds)))
    with pytest.raises(StopIteration):
        inventory.import_netbox(tmp_path / "topology.json", "unused", ["site"], ["switch"], every=1, apply=True)
    assert len(applied) == applies
