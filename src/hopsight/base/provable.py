"""Which promises the search can keep. Its marked probes are bounded by what mirrors copy, whatever the baseline sends.

The numbers follow from the localizer's, which a test compares them with. journal/lower-promises.md has the working.
"""

import math

SOUND_LOSS = 2e-5  # derived: the most that a sound switch is taken to lose
LEAST_LOSS = 1e-4  # derived: a fifth of a promised or critical loss counts as harmless, and must cover SOUND_LOSS
PROOF_ODDS = 15.0  # derived: against SOUND_LOSS, for an alert among twenty switches
PROOF_RATE = 48_000  # derived: marked probes a second, for a suspect that has lost some
WAITS_S = 2.0  # derived: from a missing reply to a durable alert


def least_seconds(loss: float, miss_chance: float) -> int:
    """The shortest time in which that loss can be promised an alert. Half of it is for suspecting the switch, and half
    for the marked probes that lose enough for a proof, but for that chance."""
    ratio = loss / SOUND_LOSS
    losses = PROOF_ODDS / (math.log(ratio) - 1 + 1 / ratio)
    expected = (math.sqrt(losses) + math.sqrt(-math.log(miss_chance) / 2)) ** 2
    return math.ceil(WAITS_S + 2 * expected / loss / PROOF_RATE)
