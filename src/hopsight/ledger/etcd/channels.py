"""gRPC connections to etcd, which go straight to the address that they are given and ask nobody else anything."""

import ipaddress
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeAlias

import grpc

from hopsight.base.config import Tls, split_address
from hopsight.security import tls

Credentials: TypeAlias = grpc.ChannelCredentials | None

_OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.service_config_disable_resolution", 1),
    ("grpc.enable_retries", 0),  # the caller moves on to another member
    ("grpc.use_local_subchannel_pool", 1),  # or a new connection would inherit a failed one's back-off
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 8 * 2**20),  # a fixed window in place of those pings
    ("grpc.enable_channelz", 0),
    ("grpc.max_receive_message_length", -1),
)
# A store or a proxy that hangs still acknowledges what it is sent, since its kernel does that. Across a cut nothing
# does, and TCP would wait ever longer to send again, where a new connection works as soon as the cut has healed.
UNACKNOWLEDGED_MS = 500
_ENDS_AT_A_CUT = (
    ("grpc.keepalive_timeout_ms", UNACKNOWLEDGED_MS),  # gRPC makes this the socket's TCP_USER_TIMEOUT,
    ("grpc.keepalive_time_ms", 2**31 - 2),  # but only if its pings are on. So they are, 25 days apart
)
_TOO_LARGE = "etcdserver: request is too large", "etcdserver: too many operations", "message larger than max"
_HEADERS = (("hasleader", "true"),)  # an etcd member without a leader then refuses at once, instead of queueing


class CallFailed(Exception):
    """The call may or may not have had its effect."""


class CallTimedOut(CallFailed):
    pass


class CallRefused(CallFailed):
    """etcd itself answered, with an error. So the connection works."""


class CallTooLarge(CallRefused):
    """Every member would refuse it, every time."""


class CallExpired(CallRefused):
    """Its lease has run out. It takes a commit to find that, and would at every repeat."""


class CallDenied(CallRefused):
    """Our user's role does not allow it."""


def credentials(files: Tls | None) -> Credentials:
    """The client's side of mutual TLS."""
    if files is None:
        return None
    tls.calling(files)  # which says what is wrong with a file; gRPC would only fail to connect
    paths = files.authority, files.key, files.certificate
    return grpc.ssl_channel_credentials(*(path.read_bytes() for path in paths))


def _target(address: str) -> str:
    try:
        return f"ipv{ipaddress.ip_address(split_address(address)[0].strip('[]')).version}:{address}"
    except ValueError:
        return f"dns:///{address}"


class Connection:
    """A connection to one member. Thread-safe. Its calls raise CallFailed; unless that is a refusal or a timeout, it is
    then of no more use."""

    def __init__(self, address: str, tls: Credentials, *, ends_at_a_cut: bool = False) -> None:
        self._address, target = address, _target(address)
        options = (*_OPTIONS, *_ENDS_AT_A_CUT) if ends_at_a_cut else _OPTIONS
        self._channel = grpc.secure_channel(target, tls, options) if tls else grpc.insecure_channel(target, options)

    def close(self) -> None:
        """Closes the connection, which also ends a call that another thread is waiting on."""
        self._channel.close()

    def reply(self, path: str, request: bytes, timeout_s: float) -> bytes:
        with self._failures(timeout_s):
            return self._channel.unary_unary(path)(request, timeout_s, _HEADERS)

    def replies(self, path: str, request: bytes, timeout_s: float) -> Iterator[bytes]:
        """Each message that the server answers with, until it ends the call."""
        with self._failures(timeout_s):
            yield from self._channel.unary_stream(path)(request, timeout_s, _HEADERS)

    @contextmanager
    def _failures(self, timeout_s: float) -> Iterator[None]:
        try:
            yield
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                raise CallTimedOut(f"{self._address}: no answer in {timeout_s:.2g} s") from error
            if any(words in (error.details() or "") for words in _TOO_LARGE):
                raise CallTooLarge(error.details()) from error
            if error.details() == "etcdserver: permission denied":
                raise CallDenied(f"{self._address}: {error.details()}") from error
            if error.details() == "etcdserver: requested lease not found":
                raise CallExpired(f"{self._address}: {error.details()}") from error
            failure = CallRefused if (error.details() or "").startswith("etcdserver:") else CallFailed
            raise failure(f"{self._address}: {error.details()}") from error
        except ValueError as error:  # it was closed
            raise CallFailed(f"{self._address}: {error}") from error
