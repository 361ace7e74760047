"""The API's bearer tokens. The file holds only their hashes, so reading it gives no access."""

import hashlib
import hmac
import secrets
from collections.abc import Callable
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Annotated, NamedTuple

import structlog
import yaml
from pydantic import Field

from hopsight.base.config import Config, read_secret
from hopsight.base.inputs import BadInput, Strict, read_model, validate
from hopsight.security.files import PUBLIC, changing, write_whole

log = structlog.get_logger()


def cluster_token(secret: bytes) -> str:
    """The `Authorization` header with which one of the cluster's own nodes calls an api node."""
    return f"Bearer {hmac.new(secret, b'hopsight relay', 'sha256').hexdigest()}"


class Role(StrEnum):
    viewer = "viewer"  # reads everything
    operator = "operator"  # and acknowledges, or changes anything else


class Holder(NamedTuple):
    name: str
    role: Role


class Grant(Strict):
    role: Role
    sha256: str = Field(pattern=r"^[0-9a-f]{64}$")


class TokensFile(Strict):
    tokens: dict[Annotated[str, Field(min_length=1, max_length=100)], Grant] = Field({}, description="by holder")


def _hash(token: str) -> str:
    """A token's hash. A token is 256 random bits, so it needs no salt or slow hash, and the time a look-up takes
    betrays nothing."""
    return hashlib.sha256(token.encode()).hexdigest()


def new_token() -> str:
    return f"hst_{secrets.token_urlsafe(32)}"


def grant(path: Path, holder: Holder, token: str | None = None) -> str:
    """A new token, or the one given, in place of any that the holder had."""
    token = token or new_token()
    with changing(path := path.resolve()):  # a link stays one, or those who read its target would miss the change
        known = read_model(path, TokensFile).tokens if path.exists() else {}
        _write(path, known | {holder.name: Grant(role=holder.role, sha256=_hash(token))})
    return token


def revoke(path: Path, name: str) -> None:
    with changing(path := path.resolve()):
        known = read_model(path, TokensFile).tokens
        if known.pop(name, None) is None:
            raise BadInput(f"{path}: tokens: has no {name}")
        _write(path, known)


def _write(path: Path, grants: dict[str, Grant]) -> None:
    checked = validate({"tokens": grants}, TokensFile, str(path))
    is_json = path.suffix.lower() == ".json"
    text = checked.model_dump_json(indent=2) if is_json else yaml.safe_dump(checked.model_dump(mode="json"))
    write_whole(path, text.encode(), PUBLIC)


class Roster:
    """Who holds which token. A change to the file counts from the next request on."""

    def __init__(self, path: Path, find_anew: Callable[[], Path | None] = lambda: None) -> None:
        self._path, self._find_anew = path, find_anew
        self._version, self._holders = self._file_version(), self._read()
        self._is_unreadable = False  # which may pass without a change to the file

    def holder_of(self, token: str) -> Holder | None:
        self._path = self._find_anew() or self._path
        is_changed = self._version != (version := self._file_version())
        if is_changed or self._is_unreadable:
            self._version, self._holders, self._is_unreadable = version, {}, False
            try:
                self._holders = self._read()
            except BadInput as error:  # the broken edit may have been meant to revoke someone
                self._is_unreadable = isinstance(error.__cause__, OSError)
                if is_changed:
                    log.error("refusing every token", reason=str(error))
        return self._holders.get(_hash(token))

    def _read(self) -> dict[str, Holder]:
        return {
            each.sha256: Holder(name, each.role) for name, each in read_model(self._path, TokensFile).tokens.items()
        }

    def _file_version(self) -> tuple[int, ...]:
        try:
            status = self._path.stat()
        except OSError:
            return ()
        return status.st_ino, status.st_size, status.st_ctime_ns


def bearer(token_file: Path | None) -> dict[str, str]:
    return {"authorization": f"Bearer {read_secret(token_file, 'token_file').decode()}"} if token_file else {}


def token_of(config: Config) -> str:
    """The cluster's own token; empty on a machine that lacks the secret. Its api node then serves no other node, and
    asks none."""
    with suppress(BadInput):
        return cluster_token(config.secret())
    return ""
