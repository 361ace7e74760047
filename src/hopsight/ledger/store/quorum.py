"""What a stopped store asks of the others, if they have a quorum without it."""

import contextlib
import secrets
from collections.abc import Collection

from hopsight.config import Config
from hopsight.ledger import keys
from hopsight.ledger.etcd import Member, Message, rpc
from hopsight.ledger.store import contents
from hopsight.ledger.store.upkeep import LIVE_BYTES
from hopsight.ledger.transport import CallFailed, credentials

READ_S = 0.4
MOVE_S = 1.0


class Others:
    def __init__(self, config: Config, name: str) -> None:
        context = credentials(config.security.tls)
        others = {other: store for other, store in config.stores.items() if other != name}
        self._members = {other: Member(store.client.reach, context) for other, store in others.items()}

    def find_quorum(self) -> str | None:
        """Another store that a majority stands behind at this moment."""
        for name in self._members:
            with contextlib.suppress(CallFailed):
                self._committed_term(name)
                return name
        return None

    def damaged(self, through: str) -> set[str]:
        """Those that we must not copy from: with our copy, one of them would outvote a sound store.

        If they differ and no checksum says which is sound, that is all of them. Raises CallFailed.
        """
        statuses, occasion = self._statuses(), secrets.token_hex(8)
        if any(status.dbSizeInUse >= LIVE_BYTES for status in statuses.values()):
            return set()  # a backlog would take too long to read
        members = {name: self._members[name] for name in statuses}
        contents.call_comparison(self._members[through], keys.COMPARED, occasion)
        calls = {name: contents.last_comparison(member, keys.COMPARED) for name, member in members.items()}
        if len({called for called, _ in calls.values()}) > 1:
            raise CallFailed("another comparison came between")
        if len({contents.digest(members[name], revision) for name, (_, revision) in calls.items()}) <= 1:
            return set()
        damaged = {name for name, (_, at) in calls.items() if contents.has_damaged_record(members[name], at)}
        return damaged or set(members)

    def begin_new_term(self, through: str, not_led_by: Collection[str] = ()) -> None:
        """Returns once the others have committed in a term that began while our etcd was stopped. Raises CallFailed.

        From then on our disk may forget everything. A majority without us holds all that we ever confirmed, our
        votes were for terms that are over, and the new leader assumes nothing about our log.
        """
        before, statuses = self._committed_term(through), self._statuses()
        leader = next((name for name, status in statuses.items() if status.leader == status.header.member_id), None)
        followers = [name for name in statuses if name != leader]
        if not leader or not followers:
            raise CallFailed("the leader and a follower do not both answer")
        heir = max(followers, key=lambda name: (name not in not_led_by, statuses[name].raftIndex))
        move = rpc.MoveLeaderRequest(targetID=statuses[heir].header.member_id)
        self._members[leader].call("Maintenance/MoveLeader", move, MOVE_S)
        if self._committed_term(through) <= before:
            raise CallFailed("no new term has begun")
        if heir in not_led_by:
            raise CallFailed(f"{heir} leads for now, and its database is damaged")

    def _committed_term(self, name: str) -> int:
        """A leader serves a read only once it has committed an entry of its own term."""
        return self._members[name].call("KV/Range", rpc.RangeRequest(key=keys.NOTHING), READ_S).header.raft_term

    def _statuses(self) -> dict[str, Message]:
        statuses = {}
        for name, member in self._members.items():
            with contextlib.suppress(CallFailed):
                statuses[name] = member.call("Maintenance/Status", rpc.StatusRequest(), READ_S)
        return statuses
