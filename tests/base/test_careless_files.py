"""Files that would be read as something else than they say, or that no node could run on, are refused in one line."""

import json
from pathlib import Path

import pytest

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput, read_data

SOUND = """\
topology: topology.yaml
secret_file: secret
probing:
  classes: {default: {dscp: 0, mark: 1}, storage: {dscp: 26, mark: 27}}
probers:
  prober-0: {mailbox: 1, replies: 2, gateway: 3}
analyzers:
  analyzer-0: {mailbox: 4, localizer: 5, health: 6, capture: 7}
stores:
  store-0: {client: 10, peer: 11, guard: 12}
  store-1: {client: 13, peer: 14, guard: 15}
  store-2: {client: 16, peer: 17, guard: 18}
apis: {api-0: {http: 8}}
"""


def refusal(folder: Path, text: str, name: str = "hopsight.yaml") -> str:
    (folder / name).write_text(text)
    with pytest.raises(BadInput) as refused:
        load_config(folder / name)
    (line,) = str(refused.value).removeprefix(f"{folder}/").splitlines()
    return line


def test_a_key_that_is_given_twice_is_refused(tmp_path: Path) -> None:
    """The first would stop probing the storage class, and the second leave a ledger that survives no failure."""
    assert refusal(tmp_path, SOUND + "probing:\n  max_rate: 200000\n").startswith("hopsight.yaml:14: probing ")
    assert refusal(tmp_path, SOUND.replace("store-2", "store-1")).startswith("hopsight.yaml:12: store-1 ")
    assert refusal(tmp_path, '{"stores": {"store-1": 1, "store-1": 2}}', "h.json").startswith("h.json: store-1 ")


def test_a_merged_mapping_may_still_be_overridden(tmp_path: Path) -> None:
    (file := tmp_path / "a.yaml").write_text("a: &a {x: 1, y: 1}\nb: &b {<<: *a, y: 2}\nc: {<<: *b, x: 3}\n")
    assert json.dumps(read_data(file), sort_keys=True).endswith('"c": {"x": 3, "y": 2}}')


@pytest.mark.parametrize(
    ("name", "text"),
    [("a.yaml", "[" * 1000), ("a.json", "[" * 100_000), ("a.yaml", "a: !!bool x"), ("a.yaml", "a: !!timestamp x")],
    ids=["deep YAML", "deep JSON", "bool", "timestamp"],
)
def test_no_file_ends_in_a_traceback(tmp_path: Path, name: str, text: str) -> None:
    assert refusal(tmp_path, text, name).startswith(name)


@pytest.mark.parametrize(
    ("text", "field"),
    [
        (SOUND + "promise: {seconds: .inf}", "promise.seconds"),
        (SOUND.replace("probing:", "probing:\n  headroom: .inf"), "probing.headroom"),
        (SOUND + "alerting: {warning: 0.01, critical: 0.05}", "alerting.warning"),
        (SOUND + "promise: {loss: 0.0004}\nalerting: {warning: 0.0005}", "alerting.warning"),
        (SOUND + "promise: {loss: 0.00008, seconds: 600}", "promise.loss"),
        (SOUND + "promise: {loss: 0.0001}", "promise: seconds"),
        (SOUND + "alerting: {critical: 0.00005}", "alerting.critical"),
        (SOUND + "alerting: {critical: 0.0002, warning: 0.0005}", "alerting: warning"),
        (SOUND.replace("analyzer-0", "prober-0"), "analyzers.prober-0"),
    ],
    ids=[
        *("no deadline", "endless headroom", "warning over the promise", "promise under the warning"),
        *("promise in the background", "no time for a proof", "pages for background", "no alert for a page"),
        "one name",
    ],
)
def test_settings_under_which_the_system_could_not_keep_its_word_are_refused(tmp_path: Path, text, field) -> None:
    assert refusal(tmp_path, text).startswith(f"hopsight.yaml: {field}: ")
