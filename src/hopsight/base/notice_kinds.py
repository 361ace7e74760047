"""The kinds of notice, which the configuration may name too."""

from typing import Literal, get_args

NoticeKind = Literal[
    "hosts_overloaded",
    "slow_replies",
    "host_port_silent",
    "hosts_silent",
    "hosts_off",
    "host_moved",
    "last_hop_loss",
    "unobserved_loss",
    "ambiguous_loss",
    "link_shut",
    "unreachable",
    "maintenance",
    "decap_limited",
    "prober_loss",
    "blind",
]
PAUSE, SLOW_RACK, STANDING_QUEUE = "pause", "slow_rack", "standing_queue"  # api nodes make these, from the delays


def checked_kind(word: str) -> str:
    """Checks an entry of `notify.muted_notices`."""
    kinds = sorted([*get_args(NoticeKind), PAUSE, SLOW_RACK, STANDING_QUEUE])
    if word not in ("*", *kinds):
        raise ValueError(f"{word!r} is no kind of notice; use * or any of {', '.join(kinds)}")
    return word
