"""What a stopped store asks of the others, if they have a quorum without it."""

import contextlib
from collections.abc import Collection

from hopsight.base.config import Config
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member, Message, rpc
from hopsight.ledger.etcd.channels import CallFailed, credentials

READ_S = 0.4
MOVE_S = 1.0


class Others:
    def __init__(self, config: Config, name: str) -> None:
        context = credentials(config.security.tls)
        others = {other: store for other, store in config.stores.items() if other != name}
        self.members = {other: Member(store.client.reach, context) for other, store in others.items()}
        self.database_bytes = 0  # of the one that we will copy

    def find_quorum(self) -> str | None:
        """The name of another store that a majority stands behind at this moment, or None."""
        for name in self.members:
            with contextlib.suppress(CallFailed):
                self._committed_term(name)
                return name
        return None

    def smallest_database_bytes(self) -> int:
        return min((status.dbSize for status in self._statuses().values()), default=0)

    def begin_new_term(self, through: str, sound: Collection[str]) -> int | None:
        """Returns once the others have committed in a term that began while our etcd was stopped. Raises CallFailed.

        From then on our disk may forget everything. A majority without us holds all that we ever confirmed, our
        votes were for terms that are over, and the new leader assumes nothing about our log. We copy from
        that leader, so it must be a sound one: with our copy, a damaged store would outvote the others.
        If one that is not known to be sound could take over, the result is the only term in which we may copy.
        """
        before, statuses = self._committed_term(through), self._statuses()
        leader = next((name for name, status in statuses.items() if status.leader == status.header.member_id), None)
        followers = [name for name in statuses if name != leader]
        if not leader or not followers:
            raise CallFailed("the leader and a follower do not both answer")
        heir = max(followers, key=lambda name: (name in sound, statuses[name].raftIndex))
        self.database_bytes = statuses[heir].dbSize
        move = rpc.MoveLeaderRequest(targetID=statuses[heir].header.member_id)
        self.members[leader].call("Maintenance/MoveLeader", move, MOVE_S)
        if (term := self._committed_term(through)) <= before:
            raise CallFailed("no new term has begun")
        if heir not in sound:
            raise CallFailed(f"{heir} leads for now, and its database is not known to be sound")
        if set(sound) == set(self.members):
            return None
        status = self.members[heir].call("Maintenance/Status", rpc.StatusRequest(), READ_S)
        if (status.leader, status.raftTerm) != (status.header.member_id, term):
            raise CallFailed(f"{heir} no longer leads")
        return term

    def _committed_term(self, name: str) -> int:
        """The term in which that store's leader has committed. A leader serves a read only once it has committed an
        entry of its own term."""
        return self.members[name].call("KV/Range", rpc.RangeRequest(key=keys.NOTHING), READ_S).header.raft_term

    def _statuses(self) -> dict[str, Message]:
        statuses = {}
        for name, member in self.members.items():
            with contextlib.suppress(CallFailed):
                statuses[name] = member.call("Maintenance/Status", rpc.StatusRequest(), READ_S)
        return statuses
