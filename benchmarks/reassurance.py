"""How often `safe`, `clear`, `passed` and `mitigated` are false, and how often the answer is `unknown`.

    python benchmarks/reassurance.py FIRST_SEED COUNT [--fleets | --mixed] [--out FILE]

Each seed is a simulated night of about 130 answers: see hopsight_lab/answers/. Exits 1 if any reassures falsely.
"""

import argparse
import json
import sys
from collections import Counter
from functools import partial
from itertools import chain
from pathlib import Path

import structlog

from hopsight_lab.answers.asking import REASSURING, answers_of
from hopsight_lab.answers.draw import draw, draw_fleet, draw_mixed
from hopsight_lab.sim.pool import in_parallel

TOPOLOGIES = Path(__file__).parents[1] / "drills" / "topologies"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--fleets", action="store_true", help="buildings, cores, underlays and IPv6, with dead links")
    parser.add_argument(
        "--mixed", action="store_true", help="every wiring, with sick gNMI, new topologies and the past"
    )
    parser.add_argument("--out", type=Path, help="for every answer, as lines of JSON")
    options = parser.parse_args()
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())  # the nodes' logs would bury the report
    seeds = range(options.first, options.first + options.count)
    pattern, drawing = ("fleets/*.yaml", draw_fleet) if options.fleets else ("*.yaml", draw)
    pattern, drawing = ("**/*.yaml", draw_mixed) if options.mixed else (pattern, drawing)
    asking = partial(answers_of, files=[*TOPOLOGIES.glob(pattern)], drawing=drawing)
    answers = sorted(chain(*in_parallel(asking, seeds)), key=lambda answer: answer[:6])
    if options.out:
        options.out.write_text("".join(json.dumps(answer._asdict()) + "\n" for answer in answers))
    for answer in (false := [answer for answer in answers if answer.why_false]):
        print(*answer, sep=" | ")
    for is_sound, question in sorted({(answer.is_sound, answer.question) for answer in answers}):
        own = [answer for answer in answers if (answer.is_sound, answer.question) == (is_sound, question)]
        verdicts, wrong = Counter(answer.verdict for answer in own), sum(bool(answer.why_false) for answer in own)
        print(
            f"{'sound' if is_sound else 'troubled':8} {question:15} {len(own):6,} answers, "
            f"{sum(verdicts[word] for word in REASSURING):5,} yes, {wrong:4,} false, "
            f"{verdicts['unknown'] / len(own):6.1%} unknown"
        )
    print(f"{len(false):,} of {len(answers):,} answers reassure falsely")
    sys.exit(bool(false))


if __name__ == "__main__":
    main()
