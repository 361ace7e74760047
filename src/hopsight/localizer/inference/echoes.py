"""The rule for missing copies: a loss is placed by one only if far more are lost so than the mirror's misses explain.

A probe that is lost at one place, and whose last copy goes missing, seems lost one mirror point sooner. That is an
echo. Beside a loud fault or overloaded hosts, echoes look like a quiet fault of the switch before. A weighing allows
for them only as far as it has the loud cause right. This counts them from the log, whatever that cause is.
A mirror that was not measured at the time, with probes of that size, is taken to miss many.
"""

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import LARGE, SCATTERED
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.tuning import COPIES_KEPT, COPY_MARGIN, LARGE_SHARE, LOSSY_MIRROR, SILENT_S
from hopsight.topology.fabric import mirrors_egress
from hopsight.topology.graph import NONE, WAYS

ECHO_MARGIN = 2.0  # chosen: with COPY_MARGIN, losses must be three times the echoes that are expected
# What must go missing for a loss to have an echo: one copy, amid others of its run that came; one alone; or several.
AMID_RUN, ALONE, SEVERAL, SHAPES = range(4)


@inner
def _shape_of(loss):
    if loss["together"] > 1:
        return SEVERAL
    return AMID_RUN if loss["flags"] & SCATTERED and loss["arrived"] > 1 else ALONE


@inner
def _key(row, at, has_left, ahead, shape):
    """A number that is the same for losses with the same copies: the last at that hop, on the way to `ahead`."""
    hop = row["path"][at]
    place = ((signed(hop["node"]) << 24) + signed(ahead) + 1) * WAYS + signed(hop["way"])
    return ((2 * place + has_left) * 2 + (row["loss"]["nic"] < 0)) * SHAPES + shape


@inner
def _own_key(row):
    at, loss = signed(row["seen_at"]), row["loss"]
    return _key(row, at, int(at > 0 and loss["last"] & 1 == 1), row["path"][at + 1]["node"], _shape_of(loss))


@inner
def _odds_of_missing(shares, is_measured, shape):
    """The odds that a loss of that shape lacks its last copy. `shares` are of that mirror and size."""
    share = max(shares[LONE_COPY if shape == AMID_RUN else ANY_COPY], 0.0 if is_measured else LOSSY_MIRROR)
    missing = COPY_MARGIN * share + 1 / COPIES_KEPT
    missing = min(missing, LARGE_SHARE) ** (1 + (shape == SEVERAL))
    return missing / (1 - missing)


@inner
def _add(keys, excess, key, count):
    """Adds the count to that key's `excess`, if it is among the sorted `keys`."""
    at, stop = 0, len(keys)
    while at < stop:
        middle = (at + stop) >> 1
        at, stop = (middle + 1, stop) if keys[middle] < key else (at, middle)
    if at < len(keys) and keys[at] == key:
        excess[at] += count


@inner
def _take_off_echoes(egress, partner, shares, measured_at, row, keys, excess):
    """Takes the echoes that such a loss is expected to have off `excess`. Each probe that a host drops can have one."""
    loss, at = row["loss"], signed(row["seen_at"]) - 1 + (row["loss"]["last"] & 1)
    last, has_left = row["path"][row["seen_at"]], 0
    if 0 < at < row["seen_at"]:
        mode = egress[row["path"][at]["node"]]
        has_left = int(mirrors_egress(mode, at - 1, signed(loss["outward_hops"]), signed(loss["hops"])))
    node, size = last["node"], last["cell"] & LARGE
    is_measured = measured_at[node, size] > row["sent_by"] - SILENT_S
    for shape in range(SHAPES):
        count = loss["probes"] / loss["together"] * (shape == _shape_of(loss))
        count = loss["probes"] if last["weights"][HOST] > 0.5 and shape != SEVERAL else count
        echoes = count * _odds_of_missing(shares[node, size], is_measured, shape)
        ahead = signed(row["path"][at + 1]["node"])
        # Without that copy the next hop may not be known, or be taken for the other ToR of a pair.
        guessed = signed(partner[ahead]) if 0 <= ahead < len(partner) and loss["nic"] >= 0 else ahead
        for turn, seeming in enumerate((ahead, signed(NONE), guessed)):
            if not turn or seeming != ahead:
                _add(keys, excess, _key(row, at, has_left, seeming, shape), -ECHO_MARGIN * echoes)


@kernel
def may_be_echoes(egress, partner, shares, measured_at, suspect, rows, logged):
    """For each of the `rows`: whether the losses that have left just such copies, since the first of them, are too few
    to be told from echoes. A ToR's numbering, or damage, places a loss by itself. The suspect's own hosts are left to
    `located.py`, which can tell them apart."""
    own = np.array([_own_key(row) for row in rows])
    keys, excess = np.sort(own), np.zeros(len(rows))
    is_last = np.zeros(len(shares) + 1, np.bool_)  # for each node, and then NONE: it made one of their last copies
    for row in rows:
        is_last[row["path"][row["seen_at"]]["node"]] = True
    for row in logged[np.searchsorted(logged["at"], rows[0]["at"]) :]:
        loss, last = row["loss"], row["path"][row["seen_at"]]
        if not (is_last[last["node"]] or is_last[row["path"][row["seen_at"] - 1]["node"]]):
            continue
        _add(keys, excess, _own_key(row), loss["probes"] / loss["together"])
        is_at_its_hosts = last["node"] == suspect and last["weights"][HOST] > 0.5
        if loss["last"] >= 0 and loss["limit"] == 2 * loss["hops"] and not is_at_its_hosts:
            _take_off_echoes(egress, partner, shares, measured_at, row, keys, excess)
    is_so = excess[np.searchsorted(keys, own)] < 0
    for number, row in enumerate(rows):
        is_so[number] &= row["loss"]["limit"] == 2 * row["loss"]["hops"]
    return is_so
