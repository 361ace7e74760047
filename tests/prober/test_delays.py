"""A rack's round trip is of its present replies."""

import numpy as np

from hopsight.prober.delays import BIN_ENDS_S, Delays
from hopsight.prober.flight import Flights


def test_a_rack_with_only_a_few_slow_replies_is_not_called_quick_by_its_earlier_ones(site):
    delays, p50_s = Delays(site, 0, Flights(site, 0)), []
    for replies, trip_s in ((5000, 0.001), (5000, 0.001), (10, 1), (10, 1)):
        delays._counts[0, 0, np.searchsorted(BIN_ENDS_S, trip_s)] += replies
        p50_s.append(delays.report(range(1), 0).p50_s[0, 0])
    assert p50_s[1] < 0.002 and not any(each < 1 for each in p50_s[2:])


def test_a_rack_that_has_just_slowed_down_is_not_called_quick_by_its_earlier_replies(site):
    delays = Delays(site, 0, Flights(site, 0))
    for replies, trip_s in ((5000, 0.001), (5000, 0.001), (80, 0.5)):
        delays._counts[0, 0, np.searchsorted(BIN_ENDS_S, trip_s)] += replies
        p50_s = delays.report(range(1), 0).p50_s[0, 0]
    assert p50_s >= 0.5
