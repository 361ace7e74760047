"""Changing a store's place in a cluster that has a quorum without it. Each step may be repeated."""

import contextlib

from hopsight.config import Config
from hopsight.ledger import keys
from hopsight.ledger.etcd import Member, rpc
from hopsight.ledger.store.node import peer_urls
from hopsight.ledger.transport import CallFailed, credentials

READ_S = 0.4
CHANGE_S = 2.0


class Membership:
    def __init__(self, config: Config, name: str) -> None:
        self._url = peer_urls(config)[name]
        self._names = {url: store for store, url in peer_urls(config).items()}
        context = credentials(config.security.tls)
        others = {other: store for other, store in config.stores.items() if other != name}
        self._others = {other: Member(store.client.reach, context) for other, store in others.items()}

    def find_quorum(self) -> str | None:
        """Another store that a majority stands behind at this moment."""
        for name, member in self._others.items():
            with contextlib.suppress(CallFailed):
                member.call("KV/Range", rpc.RangeRequest(key=keys.EPOCH_COUNTER), READ_S)
                return name
        return None

    def replace_self(self, other: str) -> dict[str, str]:
        """Gives up the old identity for that of a new learner, and returns all members' peer URLs.

        The others commit this without us, so from then on they hold everything that our disk ever confirmed.
        Raises CallFailed.
        """
        through = self._others[other]
        for member in through.call("Cluster/MemberList", rpc.MemberListRequest(), READ_S).members:
            if self._url in member.peerURLs:
                through.call("Cluster/MemberRemove", rpc.MemberRemoveRequest(ID=member.ID), CHANGE_S)
        added = through.call("Cluster/MemberAdd", rpc.MemberAddRequest(peerURLs=[self._url], isLearner=True), CHANGE_S)
        return {self._names.get(member.peerURLs[0], member.name): member.peerURLs[0] for member in added.members}

    @staticmethod
    def is_only_voter(own: Member) -> bool:
        """Raises CallFailed."""
        members = own.call("Cluster/MemberList", rpc.MemberListRequest(), READ_S).members
        return sum(not member.isLearner for member in members) == 1

    def promote(self, member_id: int) -> None:
        """Asks once. A promotion can time out and still apply, so only the member's own status tells."""
        if other := self.find_quorum():
            with contextlib.suppress(CallFailed):
                self._others[other].call("Cluster/MemberPromote", rpc.MemberPromoteRequest(ID=member_id), CHANGE_S)
