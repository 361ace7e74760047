"""An inventory's export, as spreadsheets save it."""

from pathlib import Path

import pytest

from hopsight.base.inputs import BadInput
from hopsight.cli.label_tables import read_table

CLEAN = "host,team,job\ngpu01,web search,4711\ngpu02,ads,4711\n"
SAVED = {
    "clean": CLEAN,
    "windows": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "blank lines": "  \n" + CLEAN.replace("\n", "\n \n"),
    "an empty last column": CLEAN.replace("\n", ",\n"),
    "Excel's first line": "sep=;\r\n" + CLEAN.replace(",", ";"),
    "a column that is no key": CLEAN.replace("job\n", "job,IP Address\n").replace("4711\n", "4711,10.2.0.1/24\n"),
    "hosts in the middle": "Team,Name,Job\nweb search,gpu01,4711\nads,gpu02,4711\n",
}


@pytest.mark.parametrize("form", SAVED)
def test_a_spreadsheets_export_reads_as_a_clean_table_does(tmp_path: Path, form: str) -> None:
    (file := tmp_path / "hosts.csv").write_bytes(SAVED[form].encode())
    labels = {"team=web search": ["gpu01"], "team=ads": ["gpu02"], "job=4711": ["gpu01", "gpu02"]}
    assert read_table(file) == (["team", "job"], labels)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("Hosts by team\n" + CLEAN, "hosts.csv:1: no column is called `host` or `name`"),
        ("host,team\n", "a row for each host"),
        ("team,host\nads\n", "hosts.csv:2: expected a host"),
        (CLEAN + "gpu03,ads,1,2\n", "hosts.csv:4: expected a host and at most 2 more"),
        (CLEAN + "gpu03,ADS,1\n", "hosts.csv:4: team=ADS is spelt team=ads further up"),
        (CLEAN + "gpu03,ads.,1\n", "hosts.csv:4: team=ads. is spelt team=ads further up"),
        (CLEAN + '"gpu\t03",ads,1\n', "hosts.csv:4: .* is not a host's name"),
        ('host,team,a note\ngpu01,ads,"19 inch\ngpu02,ads,\n', "hosts.csv:2: a quotation mark is never closed"),
    ],
)
def test_a_refusal_names_its_cause(tmp_path: Path, text: str, cause: str) -> None:
    (file := tmp_path / "hosts.csv").write_text(text)
    with pytest.raises(BadInput, match=cause):
        read_table(file)


def test_two_encodings_of_one_accent_are_one_team(tmp_path: Path) -> None:
    (file := tmp_path / "hosts.csv").write_bytes("host,team\na,caf\u00e9\nb,cafe\u0301\nc,\n".encode())
    assert read_table(file)[1] == {"team=caf\u00e9": ["a", "b"], "team=": ["c"]}
