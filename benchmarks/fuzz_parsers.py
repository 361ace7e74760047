"""Gives every parser of network input spoilt packets, with each array access checked.

    python benchmarks/fuzz_parsers.py [--inputs 10000000] [--seed 1] [PARSER ...]

Each packet has an array to itself, so reading one byte past its end is an error, where in a receive buffer it would
only read a neighbour. A failure prints the input. The same seed gives the same inputs.
"""

import os

os.environ["NUMBA_BOUNDSCHECK"] = "1"  # read when Numba loads

import argparse
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random

import numpy as np

from hopsight.analyzer.analyzer import Analyzer
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join
from hopsight.base.config import Probing, Promise
from hopsight.base.jit import hot
from hopsight.base.records import batch_id
from hopsight.cluster import messages, transport
from hopsight.plan.rounds import NICS, SWITCHES, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight.wire import octets
from hopsight.wire.trains import TRAIN, Packets, pack, unpack
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Scenario, Shape

BATCH, ROUND = batch_id(3, 9), 1000  # after a round of inputs, the batch starts afresh
HEADER_BYTES = 128
TELLING_BYTES = bytes.fromhex("00 01 04 06 0f 10 20 2f 45 4f 7f 80 81 b0 c7 c9 dd ff")  # lengths, types and flags
SHAPE = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 4}


class Traffic:
    """What a small fabric makes of one batch of probes: the true packets, which the fuzzer spoils."""

    def __init__(self, erspan: int) -> None:
        scenario = Scenario(duration=1, fabric=Shape.model_validate(SHAPE | {"erspan": erspan}))
        self.site = Site.of(build_fabric(topology_of(scenario)), Promise(), Probing(max_rate=1000), b"the fuzzer's")
        rows = [
            segment(NICS, 1, 16),
            segment(NICS, 7, 4, run=4),
            segment(NICS, 20, 4, run=4, large=True),
            segment(SWITCHES, 0, 16),
        ]
        self.plan = Plan(0, Plan.of(0, rows).segments, SLICE_STEPS)
        self.plan.segments["dscp"] = self.site.probing.marks[0]
        network, self.copies, self.replies = Network(scenario, self.site.fabric), list[bytes](), list[bytes]()
        for packets in self.take_off()[1]:
            network.carry("prober-0", packets, 1.0)
        for receiver, packets in network.due(2.0):
            (self.replies if receiver in network.probers else self.copies).extend(unpack(packets))

    def take_off(self) -> tuple[Flights, list[Packets]]:
        flights = Flights(self.site, 0)
        sent = flights.claim(BATCH, self.plan)
        assert sent is not None
        lots = Writer(self.site, 0).slice([sent], 0, flights.ring.rows, 1.0)
        return flights, [Packets(lot.data.copy(), lot.trains.copy()) for lot, _ in lots]


def spoil(true: list[bytes], chance: Random) -> bytes:
    packet = bytearray(chance.choice(true))
    for _ in range(1 + chance.getrandbits(2)):
        at = int(chance.random() * (len(packet) if chance.getrandbits(2) == 0 else min(len(packet), HEADER_BYTES)))
        match chance.getrandbits(4):
            case 0:
                return chance.randbytes(chance.getrandbits(chance.choice((6, 11))))
            case 1 | 2 | 3:
                del packet[at:]
            case 4:
                del packet[at : at + chance.getrandbits(5)]
            case 5:
                packet[at:at] = packet[at : at + chance.choice((4, 8, 20))] * chance.getrandbits(6)
            case 6:
                packet[at:] = chance.choice(true)[chance.getrandbits(7) :]
            case 7 | 8 | 9:
                packet[at : at + 1] = chance.randbytes(1)
            case 10 | 11 if packet:
                packet[at] ^= 1 << chance.getrandbits(3)
            case _:
                packet[at : at + 1] = [chance.choice(TELLING_BYTES)]
    return bytes(packet)


@contextmanager
def showing(describe: Callable[[], str]) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        error.add_note(f"the input: {describe()}")
        raise


def feed(parse: Callable[[Packets], object], true: list[bytes], chance: Random) -> None:
    packet, trains = b"", np.zeros(1, TRAIN)
    with showing(lambda: packet.hex()):
        for number in range(ROUND):
            packet, count = spoil(true, chance), 1 if number % 16 else 3
            trains[0] = 0, len(packet), count, 0.0, 0, 0
            parse(Packets(np.frombuffer(bytearray(packet * count), np.uint8), trains))


def fuzz_capture(traffic: Traffic, chance: Random, tally: Counter[str]) -> Iterator[None]:
    capture, join = Capture(traffic.site, tally), Join(traffic.site, tally)
    join.expect(BATCH, traffic.plan)
    while True:
        feed(capture.read, traffic.copies, chance)
        for _, records in capture.shuffle(["a", "b", "c"]):
            join.add(records)
        yield


def fuzz_replies(traffic: Traffic, chance: Random, tally: Counter[str]) -> Iterator[None]:
    def hear(packets: Packets) -> None:
        tally["matched"] += flights.hear(packets, 1)[0]

    while True:
        flights, _ = traffic.take_off()
        feed(hear, traffic.replies, chance)
        yield


class Outbox:
    """An analyzer's Post and Clerk, which only keep what it says."""

    name = "analyzer-0"

    def __init__(self) -> None:
        self.said: list[tuple] = []

    def send(self, role: str, name: str, message: tuple) -> None:
        self.said.append(message)

    def live(self, role: str) -> list[str]:
        return [self.name]

    def ask(self, method: str, *args: object, then: Callable[[object], None], by: float = 0) -> None:
        pass


def true_records(traffic: Traffic) -> np.ndarray:
    capture = Capture(traffic.site, Counter())
    capture.read(pack(traffic.copies))
    return capture.shuffle(["owner"])[0][1].copy()


def converse(traffic: Traffic, records: np.ndarray, missing: np.ndarray, tally: Counter[str]) -> list[tuple]:
    """A batch's whole life at its owner, so that whatever the join let in also meets the loops after it."""
    outbox, plan = Outbox(), traffic.plan.encode()
    analyzer = Analyzer(traffic.site, lambda: None, outbox, outbox)
    states = np.full(traffic.plan.marked, messages.PROMPT, np.uint8)
    states[missing] = messages.OVERDUE + missing % 2
    received = [
        messages.Expect(BATCH, plan),
        messages.Copies(records),
        messages.Sent(BATCH),
        messages.Heard(BATCH, states, 0.1, False),
        messages.Report(BATCH, [messages.RoundReport(BATCH, plan, missing, missing[:0], True, True)], False),
    ]
    for second, letter in enumerate(received):  # a second apart, so that each finds the last one dealt with
        analyzer.tick([("prober-0", letter)], second)
        analyzer.tick([], second + 0.9)
    tally.update({name: analyzer.counters[name] for name in ("copies_joined", "copies_unmatched")})
    return received + outbox.said


def fuzz_join(traffic: Traffic, chance: Random, tally: Counter[str]) -> Iterator[None]:
    true, dice = true_records(traffic), np.random.default_rng(chance.getrandbits(64))
    records = true
    with showing(lambda: records.tobytes().hex()):
        while True:
            records = dice.choice(true, ROUND)
            records["switch"] = np.where(
                dice.random(ROUND) < 0.5, dice.choice(true["switch"], ROUND), records["switch"]
            )
            raw = records.view(np.uint8).reshape(ROUND, -1)
            raw[np.arange(ROUND), dice.integers(raw.shape[1], size=ROUND)] ^= dice.integers(1, 256, ROUND, np.uint8)
            converse(traffic, records, np.flatnonzero(dice.random(traffic.plan.count) < 0.3).astype(np.uint32), tally)
            yield


def nest(letter: bytes, depth: int) -> bytes:
    """The message inside so many tuples of one."""
    for _ in range(depth):
        letter = b"\xc9" + (len(letter) + 1).to_bytes(4) + b"\x00\x91" + letter
    return letter


def fuzz_messages(traffic: Traffic, chance: Random, tally: Counter[str]) -> Iterator[None]:
    said = converse(traffic, true_records(traffic)[:8], np.arange(3, dtype=np.uint32), Counter())
    true, letter = [transport.encode(message) for message in said], b""
    with showing(lambda: letter.hex()):
        while True:
            for number in range(ROUND):
                letter = nest(spoil(true, chance), 0 if number else chance.getrandbits(10))
                try:
                    transport.decode(letter)
                    tally["decoded"] += 1
                except transport.MALFORMED:
                    tally["malformed"] += 1
            yield


FUZZERS = {"capture": fuzz_capture, "join": fuzz_join, "replies": fuzz_replies, "letters": fuzz_messages}


def prove_bounds_are_checked() -> None:
    """Every accessor takes the last place that fits, and refuses the next one and the one before the first."""
    data, room = np.zeros(16, np.uint8), np.zeros(64, np.uint8)
    for accessor, width in enumerate((1, 2, 4, 8, 4, 8, 1, 2, 4, 8, 8, 5, 5)):
        _touch(data, room, accessor, len(data) - width)
        for at in (len(data) - width + 1, -1):
            try:
                _touch(data, room, accessor, at)
            except IndexError:
                continue
            raise AssertionError(f"accessor {accessor} went unchecked at offset {at}")


@hot
def _touch(data, room, accessor, at):
    if accessor == 0:
        return octets.get8(data, at)
    if accessor == 1:
        return octets.get16(data, at)
    if accessor == 2:
        return octets.get32(data, at)
    if accessor == 3:
        return octets.get64(data, at)
    if accessor == 4:
        return octets.raw32(data, at)
    if accessor == 5:
        return octets.raw64(data, at)
    if accessor == 6:
        octets.put8(data, at, 0)
    elif accessor == 7:
        octets.put16(data, at, 0)
    elif accessor == 8:
        octets.put32(data, at, 0)
    elif accessor == 9:
        octets.put64(data, at, 0)
    elif accessor == 10:
        octets.put_raw64(data, at, 0)
    elif accessor == 11:
        octets.copy_bytes(data, at, room, 0, 5)
    else:
        octets.copy_bytes(room, 0, data, at, 5)
    return 0


def main() -> None:
    arguments = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    arguments.add_argument("parsers", nargs="*", default=list(FUZZERS), help=", ".join(FUZZERS))
    arguments.add_argument("--inputs", type=int, default=10_000_000, help="for each parser")
    arguments.add_argument("--seed", type=int, default=1)
    options = arguments.parse_args()
    prove_bounds_are_checked()
    traffics = [Traffic(erspan) for erspan in (1, 2, 3)]
    for name in options.parsers:
        chance, tally, started_at = Random(options.seed), Counter[str](), time.monotonic()
        fuzzers, rounds = [FUZZERS[name](traffic, chance, tally) for traffic in traffics], options.inputs // ROUND
        for number in range(rounds):
            next(fuzzers[number % len(fuzzers)])
        fates = ", ".join(f"{fate} {count:,}" for fate, count in sorted(tally.items()))
        print(
            f"{name} survived {rounds * ROUND:,} inputs in {time.monotonic() - started_at:.0f} s: {fates}", flush=True
        )


if __name__ == "__main__":
    main()
