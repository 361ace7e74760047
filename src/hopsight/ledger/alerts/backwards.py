"""Finds the open alerts in a feed that has no summaries yet, as after an upgrade from a release that wrote none.

The ledger has each switch's last event. So only the alerts that those leave open are looked for, from the end back.
"""

import re
from collections.abc import Iterable

from pydantic_core import to_json

from hopsight.base.records import AlertEvent
from hopsight.ledger import codec

Positions = dict[str, list[int]]  # of each switch's events, ascending


def open_before(tail: list[AlertEvent], latest: list[AlertEvent], earlier: Iterable[tuple[int, bytes]]) -> Positions:
    """The alerts that were open before the `tail`, with which the feed ends, each from its firing on. `earlier` gives
    the stored events before that with their positions, the newest first, and is read no further than is needed."""
    wanted = {event.switch: event.state != "resolved" for event in latest}
    wanted |= {event.switch: event.state != "firing" for event in reversed(tail)}
    found: Positions = {switch: [] for switch, is_wanted in wanted.items() if is_wanted}
    names, unfinished = re.compile(rb'"switch":\s*("(?:[^"\\]|\\.)*")'), {to_json(switch) for switch in found}
    for position, stored in earlier if unfinished else ():
        if unfinished.isdisjoint(names.findall(codec.json_of(stored))):  # decoding costs many times as much
            continue
        if (name := to_json((event := codec.decode_alert(stored)).switch)) in unfinished:
            found[event.switch].insert(0, position)
            unfinished -= {name} if event.state == "firing" else set()
        if not unfinished:
            break
    return found
