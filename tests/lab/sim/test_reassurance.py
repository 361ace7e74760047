"""No reassuring answer is false by the lab's truth. benchmarks/reassurance.py is the long form."""

from pathlib import Path

import pytest

from hopsight_lab.answers.asking import answers_of
from hopsight_lab.answers.draw import draw_fleet, draw_mixed

TOPOLOGIES = Path(__file__).parents[3] / "drills" / "topologies"
FILES, FLEETS = ([*folder.glob("*.yaml")] for folder in (TOPOLOGIES, TOPOLOGIES / "fleets"))


@pytest.mark.parametrize("seed", [*range(16), 54, 66])
def test_no_answer_reassures_falsely_and_a_sound_fabric_gets_its_yeses(seed):
    answers = answers_of(seed, FILES)
    assert len(answers) > 100 and not [answer for answer in answers if answer.why_false]
    if answers[0].is_sound:
        assert {"safe", "clear", "passed"} <= {answer.verdict for answer in answers}
        assert not [answer for answer in answers if "seen" in answer.text and answer.question == "drain-check"]


@pytest.mark.parametrize("seed", range(1, 8))
def test_no_answer_reassures_falsely_beside_a_dead_part_of_a_fleet(seed):
    answers = answers_of(seed, FLEETS, draw_fleet)
    assert len(answers) > 50 and not [answer for answer in answers if answer.why_false]


@pytest.mark.parametrize("seed", [106, 114, 145], ids=["a switch's gNMI is frozen", "new topologies", "border leaves"])
def test_no_answer_reassures_falsely_with_gnmi_or_about_the_past(seed):
    answers = answers_of(seed, [*FILES, *FLEETS], draw_mixed)
    assert len(answers) > 100 and not [answer for answer in answers if answer.why_false]
