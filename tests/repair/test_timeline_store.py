"""The timeline in a real ledger, while the topology changes."""

import numpy as np
import pytest

from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import put
from hopsight.ledger.repairs.stretch import REWIRED, SWITCH, Stretch
from hopsight.ledger.repairs.timeline import TimelineStore

START = 3600 * 10**6  # far ahead, so that no api node writes or expires it


@pytest.mark.cluster
def test_many_topologies_take_one_record_which_vouches_for_no_switch_before_it_was_so_wired(desk):
    store = TimelineStore(desk.ledger.etcd)
    for topology in range(1, 11):
        seen = [[START + topology, START + topology + 1]]
        minute, identities = Stretch(START, 60, topology, np.zeros(3, SWITCH), seen), [7, 8, 100 + topology]
        minute.switches["gaps"][1] = 4 * (topology == 2)
        order = np.roll(np.arange(3), topology - 10)
        minute.switches = minute.switches[order]
        store.add(minute, np.array(identities, "<u8")[order])
    (kept,) = store.stretches(START, START + 60, START + 60)
    assert kept.seen == [[START + 1, START + 11]] and len([*store.stretches(START, START + 3600, START + 60)]) == 1
    assert kept.switches[["gaps", "reasons"]].tolist() == [(0, 0), (4, 0), (0b1111111110, REWIRED)]


@pytest.mark.cluster
def test_a_second_question_decodes_only_the_stretch_that_has_changed(desk, monkeypatch):
    store, start, decoded, decode = TimelineStore(desk.ledger.etcd), START + 7200, [], Stretch.decode

    def add(minute: int, second: int) -> None:
        seen = [[start + 60 * minute + second, start + 60 * minute + second + 1]]
        store.add(Stretch(start + 60 * minute, 60, 1, np.zeros(1, SWITCH), seen), np.array([7], "<u8"))

    add(0, 0), add(1, 0)
    for stretch in store.stretches(start, start + 120, start + 120):
        stretch.renumber(None, np.arange(5, dtype="<u8"))  # which must not reach the next reader
    add(1, 1)
    monkeypatch.setattr(Stretch, "decode", lambda stored: decoded.append(decode(stored)) or decoded[-1])
    first, second = store.stretches(start, start + 120, start + 120)
    assert (len(first.switches), second.seen) == (1, [[start + 60, start + 62]])
    assert [stretch.start for stretch in decoded] == [start + 60]


@pytest.mark.cluster
@pytest.mark.parametrize(("anew", "reasons"), [([7, 8], [0, 0]), ([7, 9], [0, REWIRED]), (None, [0, REWIRED])])
def test_identities_that_an_earlier_release_stored_are_worked_out_anew(desk, anew, reasons):
    old = 1000 + sum(anew or ())
    start, etcd = START + 3600 * old, desk.ledger.etcd
    store = TimelineStore(etcd, {old: anew and np.array(anew, "<u8")}.get)
    as_stored = codec.pack(identities=np.array([7, 1234], "<u8").tobytes())
    etcd.txn((), [put(keys.numbered(keys.TIMELINE_SWITCHES, old), as_stored)])
    for second, topology in enumerate((old, old + 100)):
        seen = [[start + second, start + second + 1]]
        store.add(Stretch(start, 60, topology, np.zeros(2, SWITCH), seen), np.array([7, 8], "<u8"))
    (kept,) = store.stretches(start, start + 60, start + 60)
    assert kept.switches["reasons"].tolist() == reasons
