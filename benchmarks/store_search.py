"""Searches the guard's rules, as a model, over every order of failures and steps of recovery. See `lab.stores.model`.

It exits 1 if it finds a lost write or a needless standstill, or misses one with a known bug put back.
"""

import argparse
import gc
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from hopsight_lab.stores.model.bugs import BUGS
from hopsight_lab.stores.model.search import search
from hopsight_lab.stores.model.state import beginnings
from hopsight_lab.stores.model.steps import Model


def run(bug: str | None, beginning: str, failures: int) -> tuple[bool, str]:
    """Whether it went as it should, and the lines to print."""
    gc.disable()  # millions of states, and no cycle among them
    began_at = time.monotonic()
    found = search(BUGS[bug]() if bug else Model(), beginnings(failures)[beginning])
    title = f"with the bug `{bug}`" if bug else f"from {beginning}"
    summary = (
        f"{title}: {found.problem or 'nothing found'} ({found.states:,} states, {time.monotonic() - began_at:.0f} s)"
    )
    return bool(found.problem) == bool(bug), "\n    ".join([summary, *found.way_there])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--failures", type=int, default=3)
    failures = parser.parse_args().failures
    searches = [(None, beginning) for beginning in beginnings(failures)] + [(bug, "a serving ledger") for bug in BUGS]
    with ProcessPoolExecutor(len(searches)) as pool:
        running = [pool.submit(run, bug, beginning, failures) for bug, beginning in searches]
        for each in running:
            print(each.result()[1], flush=True)
    return int(not all(each.result()[0] for each in running))


if __name__ == "__main__":
    sys.exit(main())
