"""The network between the system's own machines, as the scenario's `cut` and `flaky` events leave it."""

from fnmatch import fnmatchcase
from random import Random

from hopsight_lab.scenario.schema import ProcessFailure

LAB = "lab"  # the fabric and the management path, as the far end of a link
MESSAGE_S = 0.001
LATE_S = (0.01, 8.0)  # from a retransmission to well beyond the age at which a message is no longer believed


class Links:
    def __init__(self, random: Random) -> None:
        self.random = random
        self._troubles: list[tuple[str, ProcessFailure]] = []

    def begin(self, machine: str, event: ProcessFailure) -> None:
        self._troubles.append((machine, event))

    def end(self, machine: str, event: ProcessFailure) -> None:
        self._troubles.remove((machine, event))

    def is_open(self, sender: str, receiver: str) -> bool:
        return not self._troubles or not self._on(sender, receiver, "cut")

    def mishap(self, sender: str, receiver: str) -> bool:
        """Draws whether a flaky link mishandles one message."""
        return bool(self._troubles) and any(self.random.random() < e.rate for e in self._on(sender, receiver, "flaky"))

    def delays_s(self, sender: str, receiver: str) -> list[float]:
        """One for each copy of a message that arrives. A late one is overtaken by those sent after it."""
        if not self.mishap(sender, receiver):
            return [MESSAGE_S]
        late_s = LATE_S[0] * (LATE_S[1] / LATE_S[0]) ** self.random.random()
        return self.random.choice([[], [late_s], [MESSAGE_S, MESSAGE_S], [MESSAGE_S, late_s]])

    def _on(self, sender: str, receiver: str, kind: str) -> list[ProcessFailure]:
        return [
            event
            for machine, event in self._troubles
            if event.kind == kind and sender != receiver
            if (machine == sender and event.only != "received" and fnmatchcase(receiver, event.peers))
            or (machine == receiver and event.only != "sent" and fnmatchcase(sender, event.peers))
        ]
