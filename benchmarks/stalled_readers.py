"""Whether ten readers of the outcomes catch up after a stall of 30 s, at the rate of 12,000 switches.

    python benchmarks/stalled_readers.py [--seconds 60] [CHECKOUT ...]

etcd, one api node and the readers are real. This program writes the seals. The api node runs the code of each checkout
in turn. See journal/bugs/FEED1.md.
"""

import argparse
import runpy
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import put
from hopsight.ledger.lineage import position_in

Desk = runpy.run_path(str(Path(__file__).parents[1] / "tests/api/conftest.py"))["Desk"]

SEALS_PER_S, PROBES_PER_SEAL, UNANSWERED, SAMPLE = 25, 1_700_000, 0.015, 4999
READERS, STALL_S, KEEPING_UP_S = 10, 30, 3


def seal(desk, stopped: threading.Event, written: list[int]) -> None:
    draws, began_at = np.random.default_rng(0), time.monotonic()
    lost = np.flatnonzero(draws.random(PROBES_PER_SEAL) < UNANSWERED).astype(np.uint32)
    epoch, outcomes = desk.ledger.new_epoch("prober-0"), np.full(len(lost), Outcome.host_timeout, np.uint8)
    while not stopped.wait(began_at + len(written) / SEALS_PER_S - time.monotonic()):
        intent = Intent(batch_id(epoch, len(written)), PROBES_PER_SEAL, draws.bytes(3000))
        desk.ledger.etcd.write(put(keys.numbered(keys.OPEN, intent.batch), codec.encode_intent(intent)))
        desk.ledger.seal(Seal(intent, Outcome.answered, lost, outcomes, draws.bytes(50_000)))
        written.append(intent.batch)


def read(desk, stopped: threading.Event, reached: list[int], number: int) -> None:
    with Client(desk.addresses[:1]) as client:
        for page in client.follow_outcomes(stop=stopped, sample=SAMPLE):
            reached[number] = position_in(page.cursor)


def measure(desk, seconds: float, stack: ExitStack) -> str:
    stopped, written, reached = threading.Event(), list[int](), [0] * READERS
    (sealer := threading.Thread(target=seal, args=(desk, stopped, written))).start()
    stack.callback(sealer.join)
    stack.callback(stopped.set)
    time.sleep(STALL_S)
    began_at, before_s, caught_up_s, slowest_s = time.monotonic(), desk.supervisor.cpu_seconds()["api"], None, 0.0
    for number in range(READERS):
        threading.Thread(target=read, args=(desk, stopped, reached, number), daemon=True).start()
    with Client(desk.addresses[:1], patient=True) as client:
        while not stopped.wait(0.5) and (asked_at := time.monotonic()) < began_at + seconds:
            with suppress(ApiUnavailable):
                client.switches()
            slowest_s = max(slowest_s, time.monotonic() - asked_at)
            if caught_up_s is None and len(written) - min(reached) < KEEPING_UP_S * SEALS_PER_S:
                caught_up_s = round(asked_at - began_at)
    cores = (desk.supervisor.cpu_seconds()["api"] - before_s) / seconds
    return (
        f"all caught up after {caught_up_s} s; the last ends {(len(written) - min(reached)) / SEALS_PER_S:.0f} s "
        f"behind; {cores:.2f} cores; the slowest /switches took {slowest_s:.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("checkouts", nargs="*", type=Path, default=[None])
    parser.add_argument("--seconds", type=float, default=60)
    given = parser.parse_args()
    for checkout in given.checkouts:
        with ExitStack() as stack:
            desk = Desk(Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
            desk.supervisor.kill("api-0", "api-1")
            desk.supervisor.checkout = checkout
            desk.await_ready()
            print(f"{checkout or 'this tree'}: {measure(desk, given.seconds, stack)}", flush=True)


if __name__ == "__main__":
    main()
