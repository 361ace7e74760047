"""A node's calls on a slow ledger."""

import os
import subprocess
import sys
import threading
import time
from types import SimpleNamespace

from hopsight.cluster.liveness import LedgerContact
from hopsight.cluster.node import ThreadLedgerClient


def answers_to(ledger: SimpleNamespace, *methods: str) -> list[object]:
    answers, wake = [], os.eventfd(0)
    client, give_up_at = ThreadLedgerClient(ledger, wake, LedgerContact()), time.monotonic() + 20
    for number, method in enumerate(methods):
        client.ask(method, number, then=answers.append)
    while len(answers) < len(methods) and time.monotonic() < give_up_at:
        os.eventfd_read(wake)
        client.deliver()
    return answers


def test_seals_share_their_commits_and_are_answered_in_order():
    commit = threading.Barrier(4, timeout=5)

    def seal(number: int) -> int:
        commit.wait()
        time.sleep(0.05 * (4 - number))
        return number

    assert answers_to(SimpleNamespace(seal=seal), *["seal"] * 4) == [0, 1, 2, 3]


def test_a_reading_that_is_asked_for_after_an_alert_begins_after_it():
    written = []
    ledger = SimpleNamespace(
        append_alert=lambda _: time.sleep(0.2) or written.append(1), latest_alerts=lambda _: len(written)
    )
    assert answers_to(ledger, "append_alert", "latest_alerts") == [None, 1]


AT_THE_EXIT = """
import atexit, os, time, types
from hopsight.cluster.liveness import LedgerContact
from hopsight.cluster.node import ThreadLedgerClient
client = ThreadLedgerClient(types.SimpleNamespace(seal=int), os.eventfd(0), LedgerContact())
atexit.register(lambda: (client.ask("seal", then=print), time.sleep(0.5)))
"""


def test_a_call_that_is_still_waiting_as_the_node_exits_raises_nothing():
    assert subprocess.run([sys.executable, "-c", AT_THE_EXIT], capture_output=True, text=True).stderr == ""
