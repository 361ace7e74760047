"""Whether a finding adds anything to what a switch's open alert has said."""

from hopsight.records import AlertEvent

GRAVE_SHARE = 0.03  # a black hole is no worse than such loss, and loss of nearly everything may be measured this low


def is_news(firing: AlertEvent, said: AlertEvent) -> bool:
    """Whether it is worth firing again on a switch whose alert is open, and perhaps acknowledged. Only if it cannot be
    the same fault seen another way: it is of another kind, or away from the link or the chip that was named.
    Or if it is surely of one link, and so may be the fault of a neighbour that has not been named."""
    harmed = 1.0 if said.kind == "blackhole" else said.loss.high if said.loss else 0.0
    worse = firing.kind == "down" or (firing.kind == "blackhole" and harmed < GRAVE_SHARE)
    other_chip = None not in (firing.chip, said.chip) and firing.chip != said.chip
    beside = (probe.path[max(0, probe.last_point // 2 - 1) : probe.last_point // 2 + 3] for probe in firing.evidence)
    link_only = said.peer not in (None, firing.peer) and not said.maybe_wider
    off_link = link_only and any(not {said.peer, None} & {*near} for near in beside)
    corrupts = firing.kind == "corruption" != said.kind  # not the other way round: a spoilt checksum looks like loss
    on_the_wire = all(firing.peer in (probe.last_seen, probe.next) for probe in firing.evidence)
    is_narrow = not firing.maybe_wider or firing.chip not in (None, said.chip)  # the link, or at most its chip
    is_new_link = firing.peer not in (None, said.peer) and is_narrow and on_the_wire
    new_suspect = is_new_link and (said.peer is None or said.maybe_wider)
    return new_suspect or (said.kind != "down" and (worse or other_chip or off_link or corrupts))
