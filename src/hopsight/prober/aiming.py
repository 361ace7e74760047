"""What `rounds.aim` gives, for a block of runs at once. The loops are shaped so that their arithmetic runs on vectors
and their cache misses overlap."""

import numpy as np

from hopsight.base.jit import hot, inner, signed, step
from hopsight.base.memory import expect
from hopsight.plan.rounds import NICS, RACKS, aim, family_start, is_pinned, item_of, openness, rack_turn
from hopsight.topology.graph import LOWER, NONE, UPPER
from hopsight.topology.routes import bits_of, neighbour, ports_on
from hopsight.wire.octets import mix

EXACT_KEYS = 1 << 48  # derived: below this, `_divide_small` is exact
LOW_BITS = 24  # derived: splits 56 bits so that both parts are that small, for any rack


@step
def aim_runs(graph, is_open, is_usable, row, key, nics, routes, scratch):
    """Fills in the `nics` and `routes` of one run after another. Returns the length of each route.
    Boosts come a few probes at a time, and a call with the whole graph would cost them more than their aiming."""
    if row["kind"] == RACKS and row["stride"] == 1 and key < EXACT_KEYS:
        _aim_at_racks(graph.rack_start[row["first"] :], signed(row["span"]), key, nics[: len(routes)])
        return 0
    if row["kind"] == NICS and row["span"] == 1:
        for run in range(len(routes)):
            nics[run] = row["first"]
        return 0
    return _aim_others(graph, is_open, is_usable, row, key, nics, routes, scratch)


@hot
def _aim_others(graph, is_open, is_usable, row, key, nics, routes, scratch):
    are_zigzags = is_pinned(row) and row["visits"] > 0 and row["via"] == NONE
    level, hops = signed(graph.level[row["first"] * are_zigzags]), 0
    for run in range(len(routes) if row["stride"] else 1):
        if are_zigzags and row["stride"]:
            nics[run], routes[run, level], scratch[0, run] = NONE, item_of(graph, is_usable, row, key), bits_of(key)
        else:
            nics[run], hops = aim(graph, is_open, is_usable, row, key, routes[run])
        key += signed(row["stride"])
    if are_zigzags and row["stride"]:
        is_open = is_open[np.uint64(family_start(is_open, len(graph.peer), row)) :]
        return _walk_zigzags(graph, is_open, openness(row), level, signed(row["visits"]), routes, scratch)
    for run in range(1, 1 if row["stride"] else len(routes)):  # they all have one key
        nics[run] = nics[0]
        for hop in range(hops):
            routes[run, hop] = routes[0, hop]
    return hops


@inner
def _divide_small(number, by, inverse):
    """`divmod` by way of floats, since no processor divides vectors of integers."""
    quotient = signed((number + 0.5) * inverse)
    return quotient, number - quotient * by


@inner
def _nic_between(start, end, visit):
    """The NIC between `start` and `end` that gets this visit, as `rounds.nic_of` draws it."""
    size = signed(end) - signed(start)
    turn, place = _divide_small(visit, size, 1 / size)
    drawn = place + (mix(turn) >> 8)
    drawn = _divide_small(drawn >> LOW_BITS, size, 1 / size)[1] << LOW_BITS | drawn & (1 << LOW_BITS) - 1
    return start + _divide_small(drawn, size, 1 / size)[1]


@inner
def _aim_at_racks(rack_start, span, key, nics):
    """Chooses each run's NIC. The probes go to one rack, or to one after another, and then need `rack_turn` only twice
    a lap."""
    if span == 1:
        start, end = rack_start[0], rack_start[1]
        for run in range(len(nics)):
            nics[run] = _nic_between(start, end, key + run)
        return
    while len(nics):
        lap, item = rack_turn(key, span)
        count, starts, ends = min(len(nics), span - key % span, span - item), rack_start[item:], rack_start[item + 1 :]
        for run in range(count):
            nics[run] = _nic_between(starts[run], ends[run], lap + item + run)
        key, nics = key + count, nics[count:]


@inner
def _walk_zigzags(graph, is_open, least, level, visits, routes, scratch):
    """The routes that `walk` gives with no `via`, a hop of all of them at a time. Each has its first switch filled in,
    and its `bits_of` in the scratch. Returns their length."""
    last_visit, bits, ports = level + 2 * (visits - 1), scratch[0], scratch[1]
    for turn in range(1, last_visit + level + 1):
        hop, behind = (level - turn, level - turn + 1) if turn <= level else (turn, turn - 1)
        side = LOWER if level < turn <= last_visit and (turn - level) % 2 == 0 else UPPER
        draw = 1024 * (turn + (turn > level) * max(1, turn - last_visit))
        for run in range(len(routes)):
            ports[run] = mix(bits[run] + draw) & 0xFFFFFFFF
        for run in range(len(routes)):
            first, count = ports_on(graph, signed(routes[run, np.uint64(behind)]), side)
            ports[run] = port = first + (ports[run] * count >> 32)
            expect(is_open, port)
            expect(graph.peer, port)
        least_open = least
        for run in range(len(routes)):
            port = ports[run]
            routes[run, np.uint64(hop)] = graph.peer[np.uint64(port)]
            least_open = min(least_open, is_open[np.uint64(port)])
        for run in range(len(routes) if least_open < least else 0):
            if is_open[ports[run]] < least:
                here = signed(routes[run, behind])
                routes[run, hop] = neighbour(graph, is_open, least, here, side, NONE, bits[run] + draw)
    return last_visit + level + 1
