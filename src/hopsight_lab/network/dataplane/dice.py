"""The data plane's random draws."""

import math

from hopsight.base.jit import inner
from hopsight.wire.octets import mix, wrapping_product

GOLDEN_STEP = 0x278DDE6E5FD29F05  # 2**62 over the golden ratio
NEVER = 1 << 62


@inner
def later(dice, rolls):
    return (dice + (wrapping_product(rolls, GOLDEN_STEP) & (NEVER - 1))) & (NEVER - 1)


@inner
def roll(net):
    """63 random bits."""
    current = net.current[0]
    current.dice = later(current.dice, 1)
    return mix(current.dice)


@inner
def roll_many(net, draws, count):
    """Makes `count` rolls at once, which the processor works out side by side."""
    dice = net.current[0].dice
    for number in range(count):
        draws[number] = mix(later(dice, number + 1))
    net.current[0].dice = later(dice, count)


@inner
def fraction(bits):
    """63 random bits as a number from 0 up to, but never, 1."""
    return (bits >> 10) * 2.0**-53


@inner
def happens(net, chance):
    return fraction(roll(net)) < chance


@inner
def between(net, low, high):
    return low + (high - low) * fraction(roll(net))


@inner
def is_in_spell(spells_per_s, rate, seed, at):
    """Whether that moment falls in a burst. Time is cut into spells, from a start that the seed sets. A share `rate` of
    them, at random, are bursts."""
    spell = int(at * spells_per_s + fraction(seed))
    return fraction(mix(later(seed & (NEVER - 1), spell))) < rate


@inner
def is_in_burst(event, seed, at):
    return is_in_spell(event.spells_per_s, event.rate, seed, at)


@inner
def tries_until(net, chance):
    """How many tries there are until the next success. One draw in place of one for each try, for things that hardly
    ever happen."""
    if chance <= 0:
        return NEVER
    return 1 + int(min(math.log1p(-fraction(roll(net))) / math.log1p(-chance), 1e18))
