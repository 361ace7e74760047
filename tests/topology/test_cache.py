from pathlib import Path

import pytest

from hopsight.base.config import Config
from hopsight.cluster import topology_cache
from hopsight_lab.network.clos import topology_of


@pytest.fixture
def config(tmp_path: Path, small_scenario, monkeypatch) -> Config:
    monkeypatch.setattr(topology_cache, "LEAST_BYTES", 0)
    (file := tmp_path / "topology.json").write_text(topology_of(small_scenario).model_dump_json())
    return Config.model_construct(topology=file, state_dir=tmp_path / "state")


def rename(config: Config, old: str, new: str) -> None:
    config.topology.write_text(config.topology.read_text().replace(f'"{old}"', f'"{new}"'))


def test_a_second_start_does_not_build_the_file_again(config, monkeypatch):
    built = topology_cache.load(config)
    monkeypatch.delattr(topology_cache, "load_fabric")
    assert topology_cache.load(config).fingerprint == built.fingerprint


def test_a_changed_file_a_damaged_copy_and_no_room_all_give_the_files_own(config):
    for number in range(4):
        rename(config, f"new{number - 1}" if number else "tor-0-0", f"new{number}")
        assert f"new{number}" in topology_cache.load(config).names
    kept = list(config.state_dir.glob("*/*"))
    assert len(kept) == topology_cache.KEPT
    for file in kept:
        file.write_bytes(file.read_bytes()[:-9])
    assert "new3" in topology_cache.load(config).names
    assert "new3" in topology_cache.load(config.model_copy(update={"state_dir": config.topology})).names


def test_a_file_that_changes_while_it_is_built_is_not_kept(config):
    built, keep = topology_cache.load(config), topology_cache.keeper(config)
    rename(config, "tor-0-0", "new")
    keep_new = topology_cache.keeper(config)
    rename(config, "new", "newer")
    keep(built), keep_new(built)
    rename(config, "newer", "new")
    assert "new" in topology_cache.load(config).names
