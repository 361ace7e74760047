"""A node that reaches its peers but not the ledger hands its work over, unless the ledger has failed for all."""

import time
from contextlib import closing
from pathlib import Path

import pytest

from hopsight.cluster.liveness import HEARTBEAT_S, LIVE_S
from hopsight.cluster.messages import PROBER
from hopsight.cluster.transport import Transport
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.fleet.growth import grown_scenario
from hopsight_lab.fleet.plan import FleetPlan


@pytest.mark.parametrize(("others_reach_it", "live"), [(True, ["prober-1"]), (False, ["prober-0", "prober-1"])])
def test_who_is_live_when_a_prober_loses_the_ledger(tmp_path: Path, others_reach_it: bool, live: list[str]) -> None:
    with closing(Ports()) as ports:
        machines = {"edges": ["127.9.0.1", "127.9.0.2"], "stores": ["127.9.1.1"] * 3, "api": "127.9.2.1"}
        fields = {"scenario": grown_scenario(2, 1, 20, 30, 2, 15, 1), "zero": 0, "secret": "s" * 16, "token": "t"}
        plan = FleetPlan.model_validate(fields | machines | {"first_port": ports.take()})
        config = plan.write_config(tmp_path, "127.9.0.1")
        with (
            closing(Transport(config, PROBER, "prober-0")) as cut,
            closing(Transport(config, PROBER, "prober-1")) as other,
        ):
            until = time.monotonic() + 2 * LIVE_S
            while (now := time.monotonic()) < until:
                cut.ledger.failed_at = now
                setattr(other.ledger, "answered_at" if others_reach_it else "failed_at", now)
                cut.collect(), other.collect()
                time.sleep(HEARTBEAT_S / 10)
            assert other.live(PROBER) == live
            assert cut.live(PROBER) == ["prober-0", "prober-1"]
