"""A probe in the end of a run that a policer cut would have been lost there, wherever its last copy came from."""

from hopsight.cluster.messages import TAIL

TOR = "tor-0-0"


def test_missing_copies_make_no_lone_losses_further_up_of_what_a_policer_took(bench):
    bench.drop(TOR, 1, shape="tail")
    bench.missing["*"] = 0.1
    bench.probe(bench.loopbacks(TOR))
    rows = bench.evidence.log.since(0)
    is_above = rows["seen_at"] < 3  # last seen at a spine or before
    assert (rows["loss"]["flags"] & TAIL).any()
    assert rows["loss"]["probes"][is_above].sum() < 1e-3 * rows["loss"]["probes"].sum()
