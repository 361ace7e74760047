"""gNMI's messages: the subscriptions that hopsight makes, and the leaves that it finds in the answers. No I/O."""

import json
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.base.gnmi_settings import INTERFACE, Gnmi, steps_of

OPER, ADMIN, DISTRIBUTING = "oper-status", "admin-status", "distributing"
STATUS = {
    OPER: f"{INTERFACE}/state/{OPER}",
    ADMIN: f"{INTERFACE}/state/{ADMIN}",
    DISTRIBUTING: f"/lacp/interfaces/interface[name=*]/members/member[interface=*]/state/{DISTRIBUTING}",
}
LIST_KEYS = "name", "interface", "interface-id", "priority"  # by which an entry of a list in JSON is known
MOST_DEPTH = 12  # of JSON; no path that is asked for is longer

Names = tuple[str, ...]


class Leaf(NamedTuple):
    what: str  # a key of STATUS, or a field of `CounterPaths`
    keys: Names  # the interface first; for a member, its bundle and then itself
    value: object


def path_of(text: str, interface: str = "*") -> Any:
    """A gNMI path, with that interface for its first key."""
    steps = steps_of(text)
    for keys in [keys for _, keys in steps if keys][:1]:
        keys.update({name: interface for name, value in keys.items() if value == "*"})
    return pb.Path(elem=[pb.PathElem(name=name, key=keys) for name, keys in steps])


class Protocol:
    def __init__(self, settings: Gnmi) -> None:
        self._settings = settings
        self._status = {what: path for what, path in STATUS.items() if settings.lacp or what != DISTRIBUTING}
        self._counters: dict[str, str] = {what: path for what, path in settings.counters if path}
        steps = {what: steps_of(path) for what, path in (self._status | self._counters).items()}
        self._what = {tuple(_bare(name) for name, _ in own): what for what, own in steps.items()}
        self.asks_for_lacp = settings.lacp
        self.container_of = {what: names[:-1] for names, what in self._what.items()}
        self._key_counts = {what: sum(len(keys) for _, keys in own) for what, own in steps.items()}

    def changes(self) -> Any:
        """A subscription to only what changes from now on. It passes on each sample as a change, and would repeat old
        ones if sampled."""
        life = pb.Subscription(path=path_of(self._settings.sign_of_life), mode=pb.ON_CHANGE)
        if not self._settings.gnmic:
            life.mode, life.sample_interval = pb.SAMPLE, round(1e9 * self._settings.sample_s)
        status = [pb.Subscription(path=path_of(path), mode=pb.ON_CHANGE) for path in self._status.values()]
        return self._request("*", [*status, life], mode=pb.SubscriptionList.STREAM, updates_only=True)

    def status(self, target: str) -> Any:
        return self._once(target, map(path_of, self._status.values()))

    def counters(self, target: str, interfaces: Iterable[str]) -> Any:
        return self._once(target, (path_of(path, name) for name in interfaces for path in self._counters.values()))

    def _once(self, target: str, paths: Iterable[Any]) -> Any:
        return self._request(target, [pb.Subscription(path=path) for path in paths], mode=pb.SubscriptionList.ONCE)

    def _request(self, target: str, subscriptions: list[Any], **how: Any) -> Any:
        """A subscription's request. A switch itself is given no target, which some take for the name of a database."""
        prefix = pb.Path(origin=self._settings.origin, target=target if self._settings.gnmic else "")
        encoding = pb.Encoding.Value(self._settings.encoding.upper())
        return pb.SubscribeRequest(
            subscribe=pb.SubscriptionList(prefix=prefix, subscription=subscriptions, encoding=encoding, **how)
        )

    def leaves(self, notification: Any) -> Iterator[Leaf]:
        """The leaves that were asked for. One whose value cannot be read has None, so that it voids the value
        before."""
        prefix = notification.prefix.elem
        for update in notification.update:
            for names, keys, value in _flattened(*_split([*prefix, *update.path.elem]), _value_of(update.val)):
                if (what := self._what.get(names)) and len(keys) == self._key_counts[what]:
                    yield Leaf(what, keys, value)

    def deleted(self, notification: Any) -> Iterator[tuple[str, Names]]:
        """The kinds of leaf that are gone, each with the keys that such leaves begin with."""
        for path in notification.delete:
            names, keys = _split([*notification.prefix.elem, *path.elem])
            keys = keys[: keys.index("*")] if "*" in keys else keys
            names = names[: names.index("*")] if "*" in names else names
            yield from ((what, keys) for own, what in self._what.items() if own[: len(names)] == names)


def truth_of(value: object) -> bool | None:
    """A boolean, in any form that switches send it; None for anything else."""
    return {"true": True, "1": True, "false": False, "0": False}.get(str(value).lower())


def _bare(name: str) -> str:
    """A name without the YANG module that JSON_IETF puts before it."""
    return name.rpartition(":")[2]


def _split(elements: list[Any]) -> tuple[Names, Names]:
    keys = (element.key[name] for element in elements if element.key for name in sorted(element.key))
    return tuple([_bare(element.name) for element in elements]), tuple(keys)


def _value_of(typed: Any) -> object:
    kind = typed.WhichOneof("value")
    if kind not in ("json_val", "json_ietf_val"):
        return getattr(typed, kind) if kind in ("string_val", "ascii_val", "int_val", "uint_val", "bool_val") else None
    try:
        return json.loads(getattr(typed, kind))
    except (ValueError, RecursionError):
        return None


def _flattened(names: Names, keys: Names, value: object) -> Iterator[tuple[Names, Names, object]]:
    """The leaves in a value, each with its path and keys. A switch may send a whole container as JSON, and some wrap
    even a leaf in its own name."""
    if len(names) > MOST_DEPTH:
        return
    if isinstance(value, list):
        for entry in (entry for entry in value if isinstance(entry, dict)):
            yield from _flattened(names, (*keys, *[str(entry[it]) for it in LIST_KEYS if it in entry][:1]), entry)
    elif isinstance(value, dict):
        for name, inner in value.items():
            is_own_name = len(value) == 1 and names[-1:] == (_bare(name),)
            yield from _flattened(names if is_own_name else (*names, _bare(name)), keys, inner)
    else:
        yield names, keys, value
