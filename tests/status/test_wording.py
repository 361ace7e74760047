"""An alert's summary leaves out none of its parts, and gives no more digits than were measured."""

import pytest

from hopsight.base.records import AlertEvent, Arm, Cause, Either, Loss, Part
from hopsight.status.wording import describe_fault


def alert_of(*parts: Part) -> AlertEvent:
    heading = {"switch": "tor-0", "seq": 1, "state": "firing", "at": 0}
    return AlertEvent(**heading, **parts[0].part_fields(), parts=[*parts] if len(parts) > 1 else [])


def test_a_link_is_still_named_once_its_tor_loses_for_one_of_two_causes() -> None:
    cause = Cause(kind="fault", switches=["tor-0"], text="the fault is in tor-0")
    whole = Part(kind="loss", either=Either(seen="packets are lost at tor-0 or on its bundles", causes=[cause]))
    link = Part(kind="loss", peer="leaf-0", loss=Loss.measured(40, 2000))
    assert describe_fault(alert_of(whole, link)) == (
        "packets are lost at tor-0 or on its bundles: the fault is in tor-0; "
        "and tor-0 drops 2% of packets, on its link with leaf-0"
    )


@pytest.mark.parametrize(("lost", "share"), [(4, "0.11% to 1%"), (40, "0.4%")])
def test_a_rate_from_a_few_losses_is_told_as_its_interval(lost: int, share: str) -> None:
    arm = Arm(compares="rate", probes="among all", lost=lost, of=250 * lost)
    part = Part(kind="loss", loss=Loss.measured(arm.lost, arm.of), arms=[arm])
    assert describe_fault(alert_of(part)) == f"tor-0 drops {share} of packets"
