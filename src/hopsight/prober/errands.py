"""A focus round from its sending to its conclusion: wait for its replies, then for its traces, then tell its leads."""

from dataclasses import dataclass

import numpy as np

from hopsight import messages
from hopsight.messages import ANALYZER, Post
from hopsight.plan import TRACER_TAG
from hopsight.prober.leads import Focus
from hopsight.prober.looks import LaterLooks
from hopsight.prober.pursuit import Pursuit
from hopsight.prober.rows import Round
from hopsight.prober.sender import QUICK_SLICE_S, Sender

TRACE_WAIT_S = 0.8  # then its leads go on without their paths


@dataclass
class Errand:
    focus: Focus
    due_at: float = np.inf  # when it should be back, if the network is prompt
    back_at: float = np.inf


class Errands:
    def __init__(self, pursuit: Pursuit, sender: Sender, later: LaterLooks, post: Post) -> None:
        self._pursuit, self._sender, self._later, self._post = pursuit, sender, later, post
        self._open: dict[int, Errand] = {}

    @property
    def awaiting_traces(self) -> bool:
        return any(errand.back_at < np.inf for errand in self._open.values())

    def due_after(self, now: float) -> list[float]:
        return [errand.due_at for errand in self._open.values() if errand.due_at > now]

    def begin(self, sent: Round, focus: Focus) -> None:
        self._open[sent.first] = Errand(focus)

    def note_sent(self, sent: Round) -> None:
        errand = self._open[sent.first]
        if not errand.focus.looks_s:
            errand.due_at = sent.ended_at + QUICK_SLICE_S

    def follow(self, sent: Round, now: float) -> bool:
        """Returns whether it is over without its owner's answer: none was needed, or none will come."""
        errand = self._open[sent.first]
        if now < sent.ended_at + min(errand.focus.looks_s, default=0.0):
            return False
        if errand.back_at == np.inf and self._sender.is_back(sent, 0, 1, QUICK_SLICE_S, now):
            errand.back_at = now
            self._later.keep(sent, errand.focus.looks_s[1:])
            if sent.plan.marked:
                self._post.send(ANALYZER, sent.owner, messages.Sent(sent.first))
        if errand.back_at == np.inf:
            return False
        if sent.plan.marked and sent.owner not in self._post.live(ANALYZER):
            self.repeat(sent, now)
        elif now < errand.back_at + (TRACE_WAIT_S if sent.plan.marked else 0.0):
            return False
        self.conclude(sent, [])
        return True

    def repeat(self, sent: Round, now: float) -> None:
        """Its evidence is of no use: its owner is gone, or the prober may have missed some of its replies."""
        if errand := self._open.get(sent.first):
            self._pursuit.repeat(errand.focus, now)

    def conclude(self, sent: Round, paths: list[list[int]]) -> None:
        """`paths` are its tracers', in their order."""
        if errand := self._open.pop(sent.first, None):
            bursts, leads, starts = errand.focus.bursts, errand.focus.leads, sent.plan.starts
            path_of = dict(zip((id(leads[at]) for at in sent.plan.tracers), paths, strict=False))
            for at, lead in leads.items():
                if lead.retraces:
                    self._pursuit.retraced(lead, path_of.get(id(lead)))
                elif bursts[at].tag != TRACER_TAG:
                    self._pursuit.learn(lead, sent.answered(starts[at], starts[at + 1]), path_of.get(id(lead)))

    def forget(self, sent: Round) -> None:
        self._open.pop(sent.first, None)
