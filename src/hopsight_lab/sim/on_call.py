"""What an engineer does during a simulation."""

from hopsight.base.controls import Change, Place
from hopsight_lab.scenario.conditions import ProbingRule, RackExcluded
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.quorum import Quorum

LOOKS_EVERY_S = 0.7


def changes_for(rule: ProbingRule, start: float, end: float) -> list[Change]:
    """What puts the rule in force, and what ends it."""
    places = (Place(scope="rack", name=rule.switch),) if isinstance(rule, RackExcluded) else ()
    actions = {"exclude": start, "lift": end} if places else {"pause": start, "resume": end}
    return [Change(action=action, places=places, by="on-call", at=at) for action, at in actions.items()]


class OnCall:
    """Acknowledges every alert, as a drill's runner does, and so races the localizers for its `seq`."""

    def __init__(self, agenda: Agenda, ledger: MemoryLedger, quorum: Quorum) -> None:
        self._agenda, self._ledger, self._quorum = agenda, ledger, quorum
        self._seen = 0
        self.acks: list[tuple[str, int]] = []

    def look(self) -> None:
        """Acknowledges the new pages, now and at intervals from then on."""
        self._agenda.at(self._agenda.now + LOOKS_EVERY_S, self.look)
        if self._agenda.now < self._quorum.answers_at:
            return
        news = self._ledger.alerts[self._seen :]
        fired = dict.fromkeys(event.switch for _, event in news if event.state == "firing" or event.grew)
        self._seen = len(self._ledger.alerts)
        for last in (self._ledger.latest_alerts()[switch] for switch in fired):
            taken = last.acknowledged(last.seq + 1, last.at, "on-call")
            if last.state != "resolved" and self._ledger.append_alert(taken):
                self.acks.append((last.switch, last.seq + 1))
