"""The message by which a prober learns that it loses probes."""

from typing import NamedTuple


class StandDown(NamedTuple):
    """Localizer to a prober that loses probes itself, with each order. It is to leave its racks to the others."""

    age_s: float = 0.0
