"""Is it mended? The verdict on a verification's counts. No I/O."""

from collections.abc import Sequence

import numpy as np

from hopsight.base.records import Loss
from hopsight.base.repairs import COUNTS, LOST, SENT, UNANSWERED, Leg, Verification
from hopsight.plan.classes import parts_of
from hopsight.prober.tuning import HEAVY_LOSS
from hopsight.repair.verify_doubts import Doubts
from hopsight.repair.verify_schema import LegReport, VerifyReport
from hopsight.status.wording import listed, percent
from hopsight.wire.probe import MTU

LEAST_LOST, MOST_LEGS = 8, 20  # chosen: a switch has a hundred legs, and chance must fail none of them
MOST = 0.5
UNTESTED = [
    "loss that comes and goes, outside this time",
    "loss of single flows or routes",
    "corruption that keeps the checksum",
    "packets of more than 1,500 bytes",
]


def judge(
    asked: Verification,
    tables: Sequence[np.ndarray],
    classes: Sequence[str],
    doubts: Doubts | None = None,
) -> VerifyReport:
    """A verification's report. It reads as still running until the `doubts` are given."""
    shape = len(asked.legs), len(classes), len(COUNTS)
    counts = sum((table for table in tables if table.shape == shape), np.zeros(shape, int))
    legs = [
        _leg(leg, name, counts[at, traffic], counts[[*leg.controls], traffic].sum(axis=0), asked.under)
        for at, leg in enumerate(asked.legs)
        for traffic, name in enumerate(classes)
        if leg.name and parts_of(name)[1] not in leg.idle
    ]
    if doubts:
        _spare_busy_servers(asked, legs, doubts)
    legs.sort(key=lambda leg: (leg.verdict != "failed", -(leg.loss.high if leg.loss else 1)))
    lost, of = (sum(getattr(leg.loss, name) for leg in legs if leg.loss) for name in ("lost", "of"))
    bound, measured = max(leg.loss.high if leg.loss else 1 for leg in legs), f"{lost:,} lost of {of:,} probes"
    verdict, answer = _verdict(asked, legs, measured, doubts) if doubts else ("running", f"So far, {measured}.")
    said = {"verdict": verdict, "answer": answer, "lost": lost, "of": of, "bound": bound, "legs": legs[:MOST_LEGS]}
    larger = [
        f"packets of more than {size:,} bytes {way}" for way, size in (doubts.sizes if doubts else ()) if size < MTU
    ]
    uncounted = ["loss on one cable of a bundle or bond that its switches do not count"] * bool(
        doubts and doubts.of_cables
    )
    return VerifyReport.model_validate(
        asked.model_dump(exclude={"legs"})
        | said
        | {"open_alerts": dict(doubts.open_alerts) if doubts and verdict == "passed" else {}}
        | {"untested": [*UNTESTED, *larger, *uncounted, *(doubts.left_out if doubts else ())]}
    )


def _leg(leg: Leg, traffic: str, own: np.ndarray, beside: np.ndarray, under: float) -> LegReport:
    """Judges one leg. It passes by all that got no answer, and fails only by what was surely lost."""
    loss = Loss.measured(own[LOST] + own[UNANSWERED], own[SENT]) if own[SENT] else None
    answerable = beside[SENT] - beside[UNANSWERED]
    control, verdict = Loss.measured(beside[LOST], answerable) if answerable else None, "unknown"
    elsewhere = control.high if control else float(bool(leg.controls))
    if loss and loss.high < under:
        verdict = "passed"
    elif own[LOST] >= LEAST_LOST and Loss.measured(own[LOST], own[SENT]).low > max(under, elsewhere, leg.excused):
        verdict = "failed"
    return LegReport.model_validate(
        {"name": leg.name, "traffic_class": traffic, "verdict": verdict, "loss": loss, "control": control}
    )


def _spare_busy_servers(asked: Verification, legs: list[LegReport], doubts: Doubts) -> None:
    """Turns failures that a busy server could explain into `unknown`. A server that is busy, or limits its resets,
    drops probes as its link would. So without an alert, such loss fails no ToR; and if it is as heavy as a limit makes
    it, no port either."""
    tor_of = {leg.name: leg.switch for leg in asked.legs if leg.kind == "nic"}
    for leg in legs:
        if leg.verdict == "failed" and leg.loss and (tor := tor_of.get(leg.name)):
            may_be_server = asked.part == tor or leg.loss.estimate > HEAVY_LOSS
            leg.verdict = "unknown" if may_be_server and doubts.alerted.isdisjoint([leg.name, tor]) else "failed"


def _verdict(asked: Verification, legs: list[LegReport], measured: str, doubts: Doubts) -> tuple[str, str]:
    worst = legs[0]
    where = worst.name + f" in the {worst.traffic_class} class" * (len({leg.traffic_class for leg in legs}) > 1)
    if doubts.void:
        return "unknown", f"hopsight cannot say: {doubts.void}."
    if not (loss := worst.loss):
        return "unknown", f"hopsight cannot say: no probe was counted on {where}. See `hopsight probing show`."
    beside = f" Its control lost {worst.control.lost:,} of {worst.control.of:,}." if worst.control else ""
    is_looped = any(leg.name == worst.name and leg.kind != "nic" for leg in asked.legs)
    if worst.verdict == "failed" and is_looped and loss.estimate > MOST and not doubts.is_alerted:
        return "unknown", (
            f"hopsight cannot say: {where} lost {loss.lost:,} of {loss.of:,} probes, but has no alert. It is broken, "
            "or a switch on it lets next to no IP-in-IP through."
        )
    if worst.verdict == "failed":
        whose = "" if is_looped else " The cause may be the port, its cable or the server itself."
        twice = " twice" * any(leg.name == worst.name and leg.crosses_twice for leg in asked.legs)
        rate = f"between {percent(loss.low)} and {percent(loss.high)} there and back{twice}"
        return (
            "failed",
            f"Failed: {where} lost {loss.lost:,} of {loss.of:,} probes, so {rate}.{beside}{whose}",
        )
    if worst.verdict == "unknown":
        causes = "A policer, a host that is busy or off, or loss elsewhere or that comes and goes may be the cause"
        advice = causes if loss.low > asked.under else "Try for longer"
        return "unknown", (
            f"hopsight cannot say: on {where}, {loss.lost:,} of {loss.of:,} probes got no answer, which bounds its "
            f"loss only to {percent(loss.high)}, not to {percent(asked.under)}.{beside} {advice}."
        )
    if reasons := [*asked.doubts, *doubts.unproved]:
        return "unknown", f"hopsight cannot say that it is mended: {measured}, but {'; and '.join(reasons)}."
    which = "each of its links loses" if len({leg.name for leg in legs}) > 1 else "it loses"
    answer = f"Passed: {measured}, so {which} under {percent(loss.high)}, at 95% confidence."
    if doubts.of_cables:
        answer += f" {doubts.of_cables}"
    if sizes := ", ".join(f"{size:,} bytes {way}" for way, size in doubts.sizes):
        answer += f" That holds only for packets of up to {sizes}; larger ones were not tested."
    if doubts.left_out:
        answer += f" It did not test {', or '.join(doubts.left_out)}."
    if doubts.unused:
        answer += f" Routing sends no traffic over {listed([*doubts.unused])}: check on the switch that it is up."
    return "passed", answer
