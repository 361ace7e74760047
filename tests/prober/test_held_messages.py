"""On a real interface, the kernel hands over replies some milliseconds after they came."""

from unittest.mock import MagicMock

from hopsight.cluster.messages import Sent, Traced
from hopsight.prober import process
from hopsight.prober.process import HeldMessages, InterfaceWire


def test_a_look_waits_for_the_replies_that_came_before_it_and_nothing_else_does() -> None:
    flushes: list[list[bool]] = []

    def begin_flush():
        flushes.append(is_over := [False])
        return lambda: is_over[0]

    held, other = HeldMessages(begin_flush), ("analyzer-0", Sent(9))
    first, second = (("analyzer-0", Traced(number)) for number in (1, 2))
    assert held.release([first, other]) == [other]
    assert held.release([second]) == held.release([]) == [] and len(flushes) == 2
    flushes[0][0] = True
    assert held.release([]) == [first]
    flushes[1][0] = True
    assert (held.release([]), held.release([])) == ([second], [])


def test_the_prober_has_its_ticks_while_the_kernel_takes_its_time(monkeypatch) -> None:
    answers, (node, prober) = iter([False, False, True]), (MagicMock(), MagicMock())

    def open_wire(wire: InterfaceWire, *_: object) -> None:
        wire.sockets, wire.begin_flush = [], lambda: lambda: next(answers)

    monkeypatch.setattr(InterfaceWire, "__init__", open_wire)
    monkeypatch.setattr(InterfaceWire, "follow", MagicMock())
    monkeypatch.setattr(process.sys, "setswitchinterval", lambda _: None)
    stand_ins = {"Node": node, "Prober": prober, "sending_threads": 0, "check_prober": None, "wake_punctually": None}
    stand_ins |= {"Ledger": MagicMock(), "topologies": None}
    for name, result in stand_ins.items():
        monkeypatch.setattr(process, name, MagicMock(return_value=result))
    process.run(MagicMock(), "prober-0")
    tick, traced = node.serve.call_args.args[0], ("analyzer-0", Traced(1))
    for received in ([traced], [], []):
        tick(received)
    assert [call.args[0] for call in prober.tick.call_args_list] == [[], [], [traced]]
