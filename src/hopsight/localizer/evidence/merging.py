"""Joins the messages of one tick that can be read as one. Much of a message's cost is the same whatever its size.

The further a localizer falls behind, the more messages a tick has, and the less each of them costs.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import TALLIES, Boosted, Evidence
from hopsight.localizer.budget import crowding_of
from hopsight.plan.rounds import join
from hopsight.plan.site import Site

TOGETHER_S = 0.08  # chosen: looks at rounds that began within two follow-up rounds are read as one, in a crowded fleet

Letters = list[tuple[str, tuple]]


class Merger:
    def __init__(self, site: Site) -> None:
        self._together_s = TOGETHER_S * site.batching * crowding_of(site.scope.fleet_nodes)
        self._row_of = np.zeros(site.nodes * TALLIES, np.int32)  # scratch: all 0 between calls

    def merged(self, received: Letters) -> Letters:
        """The messages, with those of one kind joined. Each joined message stands in the place of its first part."""
        if not self._together_s or len(received) < 2:
            return received
        groups = defaultdict[object, list](list)
        for number, (sender, message) in enumerate(received):
            key: object = Boosted if isinstance(message, Boosted) else number
            if isinstance(message, Evidence) and message.seconds <= self._together_s:
                key = Evidence, message.age_s // self._together_s
            groups[key].append((sender, message))
        return [(group[0][0], self.joined([message for _, message in group])) for group in groups.values()]

    def joined(self, parts: Sequence[tuple]) -> tuple:
        """One message with the contents of several. A joined look runs from the first round's start to the last one's
        end."""
        if len(parts) == 1:
            return parts[0]
        if isinstance(parts[0], Boosted):
            return Boosted(join([crossings for (crossings,) in parts]))
        *tables, ages_s, seconds, carried, uncopied = map(list, zip(*parts, strict=True))
        losses, crossings, looped, tallies = map(join, tables)
        ended_s = min(age_s - length_s for age_s, length_s in zip(ages_s, seconds, strict=True))
        tallies = _summed(tallies, self._row_of)
        ports = join(carried), join(uncopied)
        return Evidence(losses, crossings, looped, tallies, max(ages_s), max(ages_s) - ended_s, *ports)


@kernel
def _summed(tallies, row_of):
    """Sums the tallies into one row for each key."""
    found, filled = np.empty_like(tallies), 0
    for tally in tallies:
        if not 0 <= tally["key"] < len(row_of):
            continue
        if row_of[tally["key"]]:
            found[row_of[tally["key"]] - 1]["probes"] += tally["probes"]
        else:
            found[filled], row_of[tally["key"]], filled = tally, filled + 1, filled + 1
    for tally in found[:filled]:
        row_of[tally["key"]] = 0
    return found[:filled]
