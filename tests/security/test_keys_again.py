"""`hopsight keys make`, run again on a folder from which a file has been moved."""

from contextlib import suppress
from pathlib import Path

import pytest

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput
from hopsight.security import keys

CONFIG = Path(__file__).parents[2] / "deploy" / "hopsight.yaml"


@pytest.mark.parametrize("moved", [keys.AUTHORITY, keys.SECRET])
def test_keys_make_replaces_neither_the_authoritys_key_nor_the_machines_secret(tmp_path: Path, moved: str) -> None:
    """A machine that was renewed from new ones could talk to no other, and the old key would be gone for good."""
    machine = keys.make_keys(load_config(CONFIG), tmp_path)[0]
    kept = {file: file.read_bytes() for file in (tmp_path / keys.AUTHORITY_KEY, machine / keys.SECRET)}
    (tmp_path / moved).unlink()
    with suppress(BadInput):
        keys.make_keys(load_config(CONFIG), tmp_path)
    assert {file: file.read_bytes() for file in kept} == kept
