"""How often what is said by the switches' own state is false, among faults, routine work and a feed in trouble.

    python benchmarks/gnmi_nights.py FIRST_SEED COUNT [--all]

Each seed is a simulated night: see hopsight_lab/answers/gnmi_night.py. Exits 1 if any statement is false.
"""

import argparse
import sys
from collections import Counter
from functools import partial
from itertools import chain
from pathlib import Path

import structlog

from hopsight_lab.answers.gnmi_night import statements_of
from hopsight_lab.sim.pool import in_parallel

BONDED = Path(__file__).parents[1] / "drills" / "topologies" / "mlag-one-ip.yaml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--all", action="store_true", help="print the true statements too")
    options = parser.parse_args()
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())  # the nodes' logs would bury the report
    seeds = range(options.first, options.first + options.count)
    found = sorted(chain(*in_parallel(partial(statements_of, bonded=BONDED), seeds)), key=lambda each: each[:4])
    for statement in (each for each in found if each.why_false or options.all):
        print(*statement, sep=" | ")
    false = Counter(each.what for each in found if each.why_false)
    for what, count in sorted(Counter(each.what for each in found).items()):
        print(f"{what:24} {count:5,} times, {false[what]:4,} false")
    sys.exit(bool(false))


if __name__ == "__main__":
    main()
