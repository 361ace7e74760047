from pathlib import Path

import pytest

from hopsight.base.inputs import read_model
from hopsight.security.tokens import Holder, Role, TokensFile, grant, revoke


@pytest.mark.parametrize("name", ["tokens.yaml", "tokens.json"])
def test_the_file_is_written_in_the_form_that_its_name_says(tmp_path: Path, name: str) -> None:
    for holder in ("ada", "bob"):
        grant(tmp_path / name, Holder(holder, Role.operator))
    revoke(tmp_path / name, "ada")
    assert [*read_model(tmp_path / name, TokensFile).tokens] == ["bob"]
