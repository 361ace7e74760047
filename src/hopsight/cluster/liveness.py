"""Which peers a node can talk to, and which of their messages it believes. It has no socket or clock.

Every message carries the sender's clock reading and echoes the last one it had from the receiver. A receiver
so tells a message's age by its own clock alone, drops what sat in a buffer through a pause or a partition, and
calls a peer live only while messages pass both ways. It also drops one that repeats or was overtaken, so the roles
need only cope with messages that are lost or up to STALE_S late. And it tells how late: by the sender's
clock reading, against that of the quickest of its recent messages.

A prober or a localizer is of no use without the ledger, so a node that can reach the ledger does not count one that
says it cannot. Nor one that stands aside for a larger group, or because it keeps being paused. Nor does any node count
a prober that gets no batches while another steadily does, with or without the ledger.

Heartbeats go with the square of the nodes. So among many, a pair *relaxes* if nothing urgent waits for the silence of
either, and both say so. Their reports then do for heartbeats, and a silence must last longer.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER

HEARTBEAT_S, LIVE_S, STALE_S = 0.25, 1.2, 3.0
MANY_PEERS = 32  # measured: with fewer, all heartbeats together take under a tenth of a core
RELAXED_S = 0.6  # derived: just over the time between two `Holding` or `MirrorHealth`
RELAXED_LIVE_S = LIVE_S + 2 * (RELAXED_S - HEARTBEAT_S)  # derived: it leaves as much room for a pause
STRANDED_S, IN_TOUCH_S, STEADY_S = 2.5, 1.5, 3.0
AWAITED_S = 10.0  # chosen: longer than it takes to connect again, or to find that the ledger is out of reach too
HUNG_UP_S = 2 * LIVE_S  # derived: ZeroMQ itself closes a connection only after 3 s of silence
DRIFT = 0.001  # derived: NTP slews each of two clocks by at most 500 ppm


class Supply(IntEnum):
    """Whether a prober gets its batches: see prober/supply.py."""

    UNKNOWN, STALLED, STEADY = range(3)


class Header(NamedTuple):
    """A heartbeat is a header alone."""

    label: str  # the sender's, as role/name
    stamp: float
    echo: float
    number: int  # counts the sender's messages since it started
    stranded: bool
    relaxes: bool = False
    supply: int = Supply.UNKNOWN.value


@dataclass
class LedgerContact:
    """When the ledger fails for all, nobody is `steady` by the time that anybody is `stranded`, so no work moves."""

    answered_at: float = -math.inf
    failed_at: float = -math.inf
    is_outnumbered: bool = False  # the ledger shows another group at work: see cluster/split.py
    is_resting: bool = False  # see analyzer/stutter.py
    supply: Supply = Supply.UNKNOWN

    def stranded(self, now: float) -> bool:
        return self.failed_at > self.answered_at and now - self.answered_at > STRANDED_S

    def steady(self, now: float) -> bool:
        return now - self.answered_at < IN_TOUCH_S and now - self.failed_at > STEADY_S


@dataclass
class Peer:
    stamp: float = -math.inf  # its clock, as last heard
    echo: float = -math.inf  # our clock, as it last heard it
    number: int = 0  # of the last message believed
    written_at: float = -math.inf
    stranded: bool = False
    supply: int = Supply.UNKNOWN
    refusing: bool = False  # a killed process's connections close at once, long before its silence would show
    lead_s: float = math.inf  # of our clock over its own, and the shortest that a message has lately taken
    heard_at: float = -math.inf
    awaited_s: float = 0.0  # for how much longer it may only seem to be gone: see `Liveness.awaits`
    may_relax: bool = False  # by its role and this node's
    is_relaxed: bool = False

    def is_answering(self, now: float) -> bool:
        return 0 <= now - self.echo <= (RELAXED_LIVE_S if self.is_relaxed else LIVE_S)


class Liveness:
    def __init__(self, label: str) -> None:
        self.label, self.ledger = label, LedgerContact()
        self._peers: dict[str, Peer] = {}
        self._live: dict[str, list[str]] = {}
        self._is_any_supplied = False  # some prober steadily gets its batches
        self._sent, self._beat_at, self._counted_at = 0, -math.inf, -math.inf

    def meet(self, label: str) -> None:
        """Starts tracking a peer that is new or has moved. Only a localizer relaxes, and not with a prober, whose racks
        move by its word. A cell's holders watch each other more closely: see localizer/cells/leadership.py."""
        roles = {each.partition("/")[0] for each in (label, self.label)}
        self._peers[label], self._beat_at = Peer(may_relax=LOCALIZER in roles and PROBER not in roles), -math.inf

    def live(self, role: str) -> list[str]:
        return self._live.get(role, [])

    def awaits(self, role: str, now: float) -> bool:
        """Whether a node of that role may still be there, live or not. One that hangs up is gone. One that falls silent
        is gone only once this node has run for a while in touch with the ledger: after its own pause, or a cut, all
        seem dead."""
        peers = (peer for label, peer in self._peers.items() if label.partition("/")[0] == role)
        return any(peer.awaited_s > 0 and not self._passed_over(peer, now) for peer in peers)

    def note_gone(self, label: str) -> None:
        if peer := self._peers.get(label):
            peer.awaited_s = 0.0

    def header_for(self, label: str, now: float) -> Header:
        peer, self._sent = self._peers[label], self._sent + 1
        peer.written_at = now
        stranded = self.ledger.stranded(now) and not self.label.startswith(ANALYZER)  # its batches have a standby
        stands_aside = self.ledger.is_outnumbered or self.ledger.is_resting
        said = stranded or stands_aside, self._relaxes(peer), self.ledger.supply.value
        return Header(self.label, now, peer.stamp, self._sent, *said)

    def _relaxes(self, peer: Peer) -> bool:
        return peer.may_relax and len(self._peers) > MANY_PEERS

    def note_sent(self, label: str, accepted: bool) -> None:
        peer = self._peers[label]
        if not accepted and not peer.refusing:
            self._beat_at = -math.inf
        peer.refusing = not accepted

    def believes(self, header: Header, now: float) -> bool:
        """Takes in a header, and says whether to act on the message that came with it."""
        if not (peer := self._peers.get(header.label)):
            return False
        # While a peer is live, only what is believed shows its clock. An earlier connection may still deliver old
        # heartbeats, and a second process under its name has another clock, whose echo would leave the first deaf.
        if not peer.is_answering(now):
            peer.stamp = header.stamp
        # A peer that restarts numbers its messages from 1 again, but soon echoes a later reading than ever before.
        if not 0 <= now - header.echo <= STALE_S or (header.echo, header.number) <= (peer.echo, peer.number):
            return False
        peer.stamp, peer.echo, peer.number, peer.stranded = header.stamp, header.echo, header.number, header.stranded
        peer.lead_s, peer.heard_at = min(peer.lead_s + DRIFT * (now - peer.heard_at), now - header.stamp), now
        peer.awaited_s, peer.is_relaxed = AWAITED_S, header.relaxes and self._relaxes(peer)
        peer.supply = header.supply
        # It was not sent before the reading that it echoes. So a restarted machine's new clock is soon allowed for.
        peer.lead_s = max(peer.lead_s, header.echo - header.stamp)
        # A localizer that is passed over may still take itself to be in charge.
        return not (header.label.startswith(LOCALIZER) and self._passed_over(peer, now))

    def delay_s(self, header: Header, now: float) -> float:
        """How long a message that has just been believed was on its way."""
        return max(0.0, now - header.stamp - self._peers[header.label].lead_s)

    def beat(self, now: float, send_heartbeat: Callable[[str], None]) -> bool:
        """Sends the heartbeats that are due and works out who is live, if it is time. Returns whether it was."""
        if now < self._beat_at:
            return False
        self._beat_at, self._live = now + HEARTBEAT_S / 4, {}
        self._is_any_supplied = self.ledger.supply == Supply.STEADY or any(
            peer.supply == Supply.STEADY and peer.is_answering(now) for peer in self._peers.values()
        )
        for label in sorted([self.label, *self._peers]):
            peer = self._peers.get(label)
            is_answering = peer and peer.is_answering(now)
            if peer and now - peer.written_at >= (RELAXED_S if is_answering and peer.is_relaxed else HEARTBEAT_S):
                send_heartbeat(label)
            if not peer or (is_answering and not peer.refusing and not self._passed_over(peer, now)):
                role, _, name = label.partition("/")
                self._live.setdefault(role, []).append(name)
        self._count_silence(now)
        return True

    def _count_silence(self, now: float) -> None:
        ran_s, self._counted_at = min(now - self._counted_at, HEARTBEAT_S), now
        is_stranded = self.ledger.stranded(now)
        for peer in self._peers.values():
            if peer.refusing and now - peer.echo < HUNG_UP_S:
                peer.awaited_s = 0.0
            elif peer.awaited_s > 0:
                peer.awaited_s = AWAITED_S if is_stranded else peer.awaited_s - ran_s

    def _passed_over(self, peer: Peer, now: float) -> bool:
        return (peer.stranded and self.ledger.steady(now)) or (peer.supply == Supply.STALLED and self._is_any_supplied)
