"""The ground truth: what became of each probe. The system never sees it."""

import numpy as np

from hopsight.base.jit import inner
from hopsight_lab.network.dataplane.tables import ANSWERED, CORRUPTED_ANSWERED, CORRUPTED_DROPPED, NONE, SWITCH_DROPPED


@inner
def is_recorded(net, at):
    return net.settings[0].record_from <= at < net.settings[0].record_until


@inner
def start_probe(net, sent_at, marked):
    probe = net.probe[0]
    probe.sent_at, probe.marked = sent_at, marked
    probe.fate, probe.switch, probe.event, probe.leg = ANSWERED, NONE, NONE, NONE


@inner
def blame(net, fate, switch, event):
    probe = net.probe[0]
    if CORRUPTED_DROPPED <= probe.fate <= CORRUPTED_ANSWERED or net.current[0].is_damaged:
        net.overtaken[probe.event] += 1
    probe.fate, probe.switch, probe.event = fate, switch, event
    probe.leg = NONE if switch == NONE else net.current[0].leg


@inner
def is_sampled(net, probe_id):
    return np.uint64(probe_id) % net.settings[0].sample == 0


@inner
def keep(net, probe):
    tally = net.tally[0]
    if tally.truth_written - tally.truth_read < len(net.truth):
        net.truth[tally.truth_written % len(net.truth)] = probe
        tally.truth_written += 1
    else:
        tally.truth_lost += 1


@inner
def settle(net):
    """Records the probe's final fate. It is kept if it is in the sample, or if a switch or its prober's NIC harmed
    it."""
    probe, tally = net.probe[0], net.tally[0]
    if not is_recorded(net, probe.sent_at):
        return
    if probe.fate >= SWITCH_DROPPED or is_sampled(net, probe.probe_id):
        if probe.fate == ANSWERED:
            probe.event = NONE
        keep(net, probe)
    tally.recorded_fates += 1
