"""No reassuring answer is false by the lab's truth. benchmarks/reassurance.py is the long form."""

from pathlib import Path

import pytest

from hopsight_lab.answers.asking import answers_of

FILES = [*(Path(__file__).parents[3] / "drills" / "topologies").glob("*.yaml")]


@pytest.mark.parametrize("seed", [*range(16), 54, 66])
def test_no_answer_reassures_falsely_and_a_sound_fabric_gets_its_yeses(seed):
    answers = answers_of(seed, FILES)
    assert len(answers) > 100 and not [answer for answer in answers if answer.why_false]
    if answers[0].is_sound:
        assert {"safe", "clear", "passed"} <= {answer.verdict for answer in answers}
        assert not [answer for answer in answers if "seen" in answer.text and answer.question == "drain-check"]
