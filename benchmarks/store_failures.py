"""Fails real stores at chosen moments of one another's recovery, under a writer and a reader of each store.

With no plan given, it runs all the pairs of failures, and random triples. `hopsight_lab.stores.plans` has the notation.
It exits 1 if a confirmed write is lost of which a copy survived, a read is stale, or the stores do not recover in time.
"""

import argparse
import dataclasses
import json
import multiprocessing
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from hopsight_lab.stores import plans, trial

TRIALS_PER_CORE = 2  # a trial mostly waits


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plans", nargs="*", help="run only these, and print the stores' logs")
    parser.add_argument("--no-pairs", action="store_true")
    parser.add_argument("--triples", type=int, default=1250, help="about one in seven never gets to its last moment")
    parser.add_argument("--seed", type=int, default=0, help="of the first triple")
    parser.add_argument("--part", default="1/1", help="2/3 runs the second of every three plans")
    parser.add_argument("--workers", type=int, default=round(TRIALS_PER_CORE * len(os.sched_getaffinity(0))))
    parser.add_argument("--out", type=Path, default=Path("out/store-failures.jsonl"), help="a line for each trial")
    asked = parser.parse_args()
    part, parts = map(int, asked.part.split("/"))
    texts = asked.plans or ([] if asked.no_pairs else plans.pairs()) + plans.triples(asked.triples, asked.seed)
    asked.out.parent.mkdir(parents=True, exist_ok=True)
    context, results = multiprocessing.get_context("forkserver"), []
    context.set_forkserver_preload([trial.__name__])
    with ProcessPoolExecutor(asked.workers, context, max_tasks_per_child=1) as pool, asked.out.open("w") as out:
        running = [pool.submit(trial.run, text, bool(asked.plans)) for text in texts[part - 1 :: parts]]
        for finished in as_completed(running):
            results.append(result := finished.result())
            print(json.dumps(dataclasses.asdict(result)), file=out, flush=True)
            if asked.plans or result.verdict != "ok":
                print(*result.log * bool(asked.plans), sep="\n", end="\n" * bool(asked.plans))
                print(f"{result.verdict:8} {result.plan}: down {result.down_s} s. {result.detail}", flush=True)
    summarize(results)
    return int(any(result.verdict != "ok" for result in results))


def summarize(results: list[trial.Result]) -> None:
    verdicts = ", ".join(f"{count} {verdict}" for verdict, count in Counter(r.verdict for r in results).most_common())
    print(f"{len(results)} plans: {verdicts}; {sum(r.confirmed for r in results):,} confirmed writes")
    print(f"{sum(r.moments_missed > 0 for r in results)} recovered without passing the moment of their last failure")
    print(f"{sum(r.needed_operator for r in results)} emptied two disks, and needed the commands that the guards named")
    destroyed = [result for result in results if result.beyond_saving]
    print(
        f"{len(destroyed)} destroyed every copy of some writes; {sum(r.loss_said for r in destroyed)} of them said so"
    )
    for emptied in (False, True):
        if down := sorted(result.down_s for result in results if ("empty" in result.plan) == emptied):
            which = "a" if emptied else "no"
            print(f"with {which} disk emptied, writes resumed in {down[len(down) // 2]} s; at worst, {down[-1]} s")


if __name__ == "__main__":
    sys.exit(main())
