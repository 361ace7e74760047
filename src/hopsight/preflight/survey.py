"""Sends the test probes at a gentle pace, and files each answer and each mirror copy under its probe."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from itertools import product
from typing import Protocol

from hopsight.analyzer.decode import Decoder
from hopsight.base.config import Probing
from hopsight.preflight.entries import Entry, uncopied_entries, unshown_entries
from hopsight.preflight.probes import Probe, Sighting, Test, read_answer, source_port
from hopsight.topology.addresses import address_text, families_of, has_family
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import build_graph
from hopsight.topology.reach import reach_of
from hopsight.wire.layout import IPV6, LAYOUTS, layout_of
from hopsight.wire.probe import MTU

TRIES = 3  # chosen: so that a probe or a copy that is lost by chance shows nothing
ENTRY_TRIES = 12  # derived: a mirror that misses three copies in ten misses so many at one port in two million
BURST = 100  # chosen: probes back to back. It is four of hopsight's own runs, and 7 kB
LEAST_OF_BURST = 0.8  # chosen: with more of a burst than this, what is missing may be chance
LEAST_TO_RACK = 24  # chosen: marked probes of each class, so that the switches of a small fabric meet enough replies
AT_ONCE = 10
PORTS_AND_SEQUENCE, HEAD_BYTES = 8, 256  # the first bytes of TCP; and those of a copy among which they are
SETTLE_S = 1.5  # chosen: the wait for the last answers and copies


class Wire(Protocol):
    @property
    def now(self) -> float: ...

    def exchange(self, probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        """Sends the probes and waits. Returns what has come to the prober since the last call, and the copies."""


class Survey:
    def __init__(
        self,
        fabric: Fabric,
        probing: Probing,
        prober: str,
        only: Collection[str],
        first_token: int,
        family: int | None = None,
    ) -> None:
        """A survey tests the switches named in `only`, with their hosts and uplinks; or all, if that is empty. It sends
        only one `family`, by default the first that is probed, and only to what has an address in it."""
        self.family = family or families_of(fabric)[0]
        self._layout = LAYOUTS[self.family]
        number = fabric.prober_names.index(prober)
        reached = reach_of(build_graph(fabric)[0])[number]
        chosen = [switch for switch, name in enumerate(fabric.names) if name in only or not only]
        self.fabric, self.probing, self._reached, self._prober = fabric, probing, reached, prober
        self.switches = [switch for switch in chosen if reached[switch]]
        self.beyond = [fabric.names[switch] for switch in chosen if not reached[switch]]  # for other probers
        self.probes: list[Probe] = []  # in order of token
        self.erspan = defaultdict[str, Counter[int]](Counter)  # each switch's copies, by type
        self._switch_at: dict[bytes, str] = {}  # by the source address of its copies
        self._has_address, self._is_addressed = (
            has_family(fabric, keys, self.family) for keys in (fabric.address, fabric.target_address)
        )
        self._source, self._first_token = int(fabric.prober_address[number]), first_token
        self._decoder, self._planned = Decoder(probing.port, fabric), list(filter(self._can_send, self._plan()))

    def _can_send(self, probe: Probe) -> bool:
        return bool(self._has_address[list(probe.route)].all() if probe.nic is None else self._is_addressed[probe.nic])

    def address_of(self, key: int) -> str:
        return address_text(self.fabric, key, self.family)

    def has_address(self, switch: int) -> bool:
        return bool(self._has_address[switch])

    def reaches(self, switch: int) -> bool:
        return bool(self._reached[switch])

    def can_probe(self, nic: int) -> bool:
        return bool(self._is_addressed[nic])

    def most_probes(self) -> int:
        return len(self._planned) + BURST * len(self.switches)

    def run(self, wire: Wire, rate: float, progress: Callable[[int], None] = lambda sent: None) -> None:
        """Sends all the tests. The bursts come last, so that no policer is empty for another test."""
        self._wire, self._rate, self._progress = wire, rate, progress
        sent = self._send(self._planned, AT_ONCE)
        for _ in range(TRIES - 1):
            sent = self._send(
                [probe.again() for probe in sent if probe.test in (Test.host, Test.link) and not probe.answer], AT_ONCE
            )
        uncopied = self.uncopied_entries().values()
        self._send([tried[0].again() for _ in range(ENTRY_TRIES) for tried in uncopied], AT_ONCE)
        traffic = next(iter(self.probing.classes.values()))
        unwrapping = dict.fromkeys(probe.route for probe in self.probes if probe.test == Test.unwrap and probe.answer)
        bursts = (Probe(Test.burst, route, (traffic.mark, traffic.dscp)) for route in unwrapping for _ in range(BURST))
        self._send(list(bursts), BURST)

    def uncopied_entries(self) -> dict[Entry, list[Probe]]:
        """The ports at which probes entered uncopied, at switches that do send copies."""
        found = uncopied_entries(self.fabric, self._prober, self.probes)
        return {(switch, peer): tried for (switch, peer), tried in found.items() if switch in self.erspan}

    def untested_entries(self) -> list[Entry]:
        """The ports of switches that send copies, which are shown neither to be copied nor not to be."""
        copying = (switch for switch in self.switches if self.fabric.names[switch] in self.erspan)
        lacking = {entry for entry, tried in self.uncopied_entries().items() if len(tried) >= ENTRY_TRIES}
        return [it for it in unshown_entries(self.fabric, self._prober, self.probes, copying) if it not in lacking]

    def _plan(self) -> Iterator[Probe]:
        """One turn through everything after another, so that no switch or host gets two probes in a row."""
        fabric, traffic = self.fabric, next(iter(self.probing.classes.values()))
        for turn, switch in product(range(TRIES), self.switches):
            yield from (Probe(Test.unwrap, (switch,), (mark, mark), is_large=turn == 0) for mark in self.probing.marks)
            yield Probe(Test.dscp_mode, (switch,), (traffic.mark, traffic.dscp))
            for upper in filter(self._reached.__getitem__, fabric.above[switch]):
                yield Probe(Test.link, (upper, switch), (traffic.mark,) * 3)
        for switch in self.switches:
            uppers = filter(self._reached.__getitem__, fabric.above[switch])
            routes = [route for upper in uppers for route in ((upper, switch), (switch, upper))]
            yield from (Probe(Test.entry, route, (traffic.mark,) * 3) for route in routes)
            if fabric.level[switch] == 0:
                yield Probe(Test.entry, (switch,), (traffic.mark,) * 2)
        dscps = [each.dscp for each in self.probing.classes.values()]
        for dscp, switch in product((*dscps, *self.probing.marks), self.switches):
            for upper in filter(self._reached.__getitem__, fabric.above[switch]):
                yield Probe(Test.link, (upper, switch), (dscp,) * 3, is_large=True)
        nics_of = defaultdict[int, list[int]](list)
        for nic, switch in enumerate(fabric.target_switch.tolist()):
            nics_of[switch].append(nic)
        for nics in filter(None, map(nics_of.get, self.switches)):
            for _, mark, nic in product(range(math.ceil(LEAST_TO_RACK / len(nics))), self.probing.marks, nics):
                yield Probe(Test.host, (), (mark,), nic)
            yield from (Probe(Test.host, (), (dscp,), nic, is_large=True) for dscp, nic in product(dscps, nics))

    def send(self, probes: list[Probe]) -> list[Probe]:
        """More of them, after `run`. Each has its answer when this returns."""
        return self._send(probes, AT_ONCE)

    def _send(self, probes: list[Probe], at_once: int) -> list[Probe]:
        for start in range(0, len(probes), at_once):
            packets = self.packets_of(probes[start : start + at_once])
            self._file(*self._wire.exchange(packets, len(packets) / self._rate))
            self._progress(len(self.probes))
        if probes:
            self._file(*self._wire.exchange([], SETTLE_S))
        return probes

    def packets_of(self, probes: list[Probe]) -> list[bytes]:
        """The probes' packets, each with the next token."""
        token = self._first_token + len(self.probes)
        self.probes += probes
        return [
            probe.packet((token + at) % 2**32, self.fabric, self._layout, self._source, self.probing.port)
            for at, probe in enumerate(probes)
        ]

    def count_for(self, sent: bytes, answers: list[bytes], copies: list[bytes]) -> tuple[int, Counter[str]]:
        """Counts the answers, and the copies by switch, of a one-layer loopback that was sent many times. Decoding is
        slow, so they are known by their ports and sequence number, and each source's first copy is decoded."""
        mark, by_switch = sent[2 * self._layout.header_bytes :][:PORTS_AND_SEQUENCE], Counter[str]()
        for packet in (packet for packet in copies if mark in packet[:HEAD_BYTES]):
            source = packet[8:24] if layout_of(packet) == IPV6 else packet[12:16]
            if source not in self._switch_at and (copy := self._decoder.decode(0, packet)):
                self._switch_at[source] = copy.switch
            if source in self._switch_at:
                by_switch[self._switch_at[source]] += 1
        return sum(mark in packet[:HEAD_BYTES] for packet in answers), by_switch

    def _probe_of(self, token: int) -> Probe | None:
        number = (token - self._first_token) % 2**32
        return self.probes[number] if number < len(self.probes) else None

    def _file(self, answers: list[bytes], copies: list[bytes]) -> None:
        for tokens, port, flags, dscp in (read_answer(packet, self.probing.port) for packet in answers):
            for token in tokens:
                if port == source_port(token) and (probe := self._probe_of(token)):
                    probe.answer, probe.answer_dscp = flags, dscp
        for packet in copies:
            copy = self._decoder.decode(0, packet)
            if not copy or copy.token is None or not (probe := self._probe_of(copy.token)):
                continue
            target = self._source if probe.nic is None else self.fabric.target_address[probe.nic]
            if {copy.source, copy.destination} == {self.address_of(self._source), self.address_of(target)}:
                self.erspan[copy.switch][copy.erspan] += 1
                if probe.test == Test.burst and copy.switch != self.fabric.names[probe.route[0]]:
                    continue  # most copies are these, and only the tested switch's count
                unwrapped = self._layout.header_bytes * (len(probe.route) - copy.layers)
                is_reply, is_cut_short = copy.leg == "reply", probe.is_large and len(packet) < MTU - unwrapped
                place = copy.switch, is_reply, copy.layers, copy.ttl or 0
                probe.sightings.append(
                    Sighting(*place, bool(copy.egress), copy.source_mac, is_cut_short and not is_reply)
                )
