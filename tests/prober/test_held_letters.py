"""On a real interface, the kernel hands over replies some milliseconds after they came."""

from hopsight.messages import Sent, Traced
from hopsight.prober.process import HeldLetters


def test_a_look_waits_for_the_replies_that_came_before_it_and_nothing_else_does() -> None:
    flushes: list[list[bool]] = []

    def begin_flush():
        flushes.append(is_over := [False])
        return lambda: is_over[0]

    held, other = HeldLetters(begin_flush), ("analyzer-0", Sent(9))
    first, second = (("analyzer-0", Traced(number)) for number in (1, 2))
    assert held.release([first, other]) == [other]
    assert held.release([second]) == held.release([]) == [] and len(flushes) == 2
    flushes[0][0] = True
    assert held.release([]) == [first]
    flushes[1][0] = True
    assert (held.release([]), held.release([])) == ([second], [])
