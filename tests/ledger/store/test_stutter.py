"""A store that runs, or is reached, for only a fifth of the time."""

import threading

import pytest

from hopsight.ledger.store.stutter import Timing, stuttering_leader


@pytest.mark.cluster
@pytest.mark.parametrize("failure", ["pause", "cut"])
def test_a_leader_that_stutters_too_briefly_for_an_election_loses_the_lead(start_stores, failure):
    stores, done = start_stores(cuttable=True), threading.Event()
    leader = stores.leader()
    follower = next(name for name in stores.names if name != leader)
    leader_id = stores.eventually(lambda: stores.status(leader).header.member_id)
    fail, mend = {"pause": (stores.supervisor.pause, stores.supervisor.resume)}.get(
        failure, (stores.relay.cut, stores.relay.heal)
    )

    def stutter() -> None:
        while not done.wait(0.06):
            fail(leader)
            done.wait(0.24)
            mend(leader)

    stutters = threading.Thread(target=stutter)
    stutters.start()
    try:
        stores.eventually(lambda: stores.status(follower).leader != leader_id)
    finally:
        done.set()
        stutters.join()


@pytest.mark.parametrize(
    ("own", "leader", "third", "is_deposed"),
    [
        (0.0, 0.8, 0.1, True),
        (0.0, 0.2, 0.0, False),  # it is only busy
        (0.8, 0.8, 0.8, False),  # we stutter, or all are starved
        (0.0, 0.8, 0.8, False),  # our network stutters
        (0.8, 0.8, 0.0, False),  # we would be no better
        (0.0, 0.8, None, False),  # every write needs the leader's disk anyway
    ],
)
def test_a_follower_takes_the_lead_only_if_the_trouble_is_the_leaders(own, leader, third, is_deposed):
    others = {"leader": Timing(2, leader), "third": None if third is None else Timing(3, third)}
    assert stuttering_leader(2, Timing(1, own), others) == ("leader" if is_deposed else None)
