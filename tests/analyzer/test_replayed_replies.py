"""A reply's copies are not yet due while it seems to have only just been made, so a replay must not make it seem so."""

from collections import Counter

from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join
from hopsight.base.records import batch_id
from hopsight.plan.rounds import NICS, Plan, segment
from hopsight.wire.trains import pack, unpack
from hopsight_lab.network.model import Network

BATCH, ROWS = batch_id(2, 5), [segment(NICS, 3, 1, port=20000)]


def test_copies_that_come_again_later_leave_the_trace_as_it_was(site, small_scenario, write):
    network = Network(small_scenario, site.fabric)
    network.carry("prober-0", pack(write(ROWS, first=BATCH).packets), 1.0)
    copies = [copy for name, packets in network.due(1.5) if "analyzer" in name for copy in unpack(packets)]
    capture, join = Capture(site, Counter()), Join(site, Counter())
    traces, after = join.expect(BATCH, Plan.of(0, ROWS)), []
    for beat in (5, 11):
        join.beat = beat
        capture.read(pack(copies))
        join.add(capture.shuffle(["a"])[0][1])
        after.append(traces.tobytes())
    assert traces["reply_beat"].tolist() == [5] and after[0] == after[1]
