"""The keeper's facts, as `Evidence` uses and shows them. See `keeper.Observer`."""

import numpy as np

from hopsight.ledger.remembered import Fact
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.keeper import has, put
from hopsight.localizer.tuning import SILENT_S


class Facts:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._fabric = evidence, evidence.site.fabric
        self._looped_at = np.full(len(self._fabric), -np.inf)  # when loopbacks were last thought to get to each

    def recall(self, facts: np.ndarray, began_at: float) -> None:
        evidence, fabric = self._evidence, self._fabric
        evidence.mirrors.take_over(has(facts, Fact.mirrored), began_at)
        evidence.starved.were_reached[: len(fabric)] = has(facts, Fact.reached)
        evidence.links.had_forwarded[: len(fabric)] = has(facts, Fact.forwarded)
        evidence.links.take_over(np.flatnonzero(has(facts, Fact.off)[: fabric.first_tor]).tolist())
        evidence.were_unlooped[: len(fabric)] = has(facts, Fact.unlooped)
        evidence.gaps.were_dead = {*np.flatnonzero(has(facts, Fact.dead)).tolist()}

    def note(self, facts: np.ndarray, now: float) -> bool:
        evidence, count = self._evidence, len(self._fabric)
        if np.isinf(evidence.mirrors.copied_at.max()):  # no mirror has stopped until the first copies come
            evidence.mirrors.take_over(has(facts, Fact.mirrored), now)
        is_passing = evidence.mirrors.passed_at[:count] > now - SILENT_S
        put(facts, Fact.mirrored, evidence.would_show_death()[:count], slice(None))
        put(facts, Fact.reached, True, np.isfinite(evidence.links.reached_at[:count]))
        put(facts, Fact.dead, True, [*evidence.gaps.dead])
        away = [node for node in evidence.unreachable if node < self._fabric.first_tor and evidence.is_away(node, now)]
        put(facts, Fact.off, True, [node for node in away if evidence.is_shown_off(node, now)])
        put(facts, Fact.off, False, evidence.is_dead(now)[:count])
        put(facts, Fact.off, False, evidence.forward_uncopied)
        put(facts, Fact.off | Fact.dead, False, is_passing)
        evidence.links.note_forwarding(evidence.can_loop)
        put(facts, Fact.forwarded, evidence.links.had_forwarded[:count], slice(None))
        self._looped_at[evidence.can_loop[:count]] = now
        put(facts, Fact.unlooped, False, is_passing & evidence.can_loop[:count])
        put(facts, Fact.unlooped, True, evidence.mirrors.passed_at[:count] > self._looped_at)
        evidence.were_unlooped[:count] = has(facts, Fact.unlooped)
        return bool(is_passing.any())
