"""The search shares out its probes so that no suspect waits on another."""

from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import FULL_RATE
from hopsight.plan import RACKS
from hopsight.topology.graph import DOWN

NEW = "tor-3-3"


def test_old_suspects_that_drag_on_leave_room_for_a_new_one(new_bench):
    """Every ToR of three pods loses probes that its leaves could have lost as well, so no trial can end."""
    bench = new_bench(searching=True)
    trials, watch, routes = bench.watch.trials, bench.watch, bench.to_hosts("tor-[012]-*")
    bench.drop("tor-[012]-*", 0.003, behind="leaf-*", eats_copy=True)
    for name in {route[3] for route in routes} | {route[2] for route in routes}:
        trials.count_afresh(Trial(bench.number[name], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    for _ in bench.rounds(2):
        bench.send(routes, 1000)
        watch.dispatcher.orders([], bench.now)
    old = [trial for trial in trials.values() if trial.stage is Stage.suspect and trial.is_promising]
    assert len(old) * 2 * FULL_RATE > bench.site.rates.marked, "they want more than the whole allowance"

    for _ in bench.rounds(0.25):
        bench.lose_unmarked(bench.to_hosts(NEW), 3)
    assert trials[bench.number[NEW]].stage is Stage.suspect
    streams = watch.dispatcher.orders([], bench.now).streams
    own = streams[(streams["kind"] == RACKS) & (streams["first"] == bench.number[NEW] - bench.site.fabric.first_tor)]
    enough = 10 / bench.site.promise.loss / (bench.site.promise.seconds / 2)  # to lose ten in half the promised time
    assert own["runs"] @ own["run"] >= enough
    assert streams["runs"] @ streams["run"] <= 1.05 * bench.site.rates.marked
