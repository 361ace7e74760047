"""Everything that production switches on, for a local cluster: tokens, TLS and an S3 archive."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from hopsight.base.config import LOOPBACK, Config, Tls
from hopsight.security import keys, tokens
from hopsight_lab.cluster.objects import ObjectStore

OPERATOR = tokens.Holder("drill", tokens.Role.operator)
FILE_SECONDS = 5  # so that even a short drill reads most of its outcomes back from the archive


class Lockdown:
    def __init__(self, folder: Path, take_port: Callable[[], int]) -> None:
        self._keys, self._tokens_file = folder / "keys", folder / "tokens.yaml"
        own = self._keys / LOOPBACK
        self._tls = Tls(certificate=own / keys.CERTIFICATE, key=own / keys.KEY, authority=own / keys.AUTHORITY)
        self.objects = ObjectStore(folder / "objects", take_port, self._tls)
        self.token = tokens.grant(self._tokens_file, OPERATOR)

    def secure(self, settings: dict[str, Any]) -> dict[str, Any]:
        """Makes the keys for a configuration, and returns one that uses them."""
        keys.make_keys(Config.model_validate(settings), self._keys)
        https, tls = self._tls.model_dump(mode="json"), self._tls.model_dump(mode="json")
        return settings | {
            "secret_file": str(self._keys / keys.SECRET),
            "security": {"tokens_file": str(self._tokens_file), "https": https, "tls": tls},
            "archive": {"url": self.objects.url, "file_seconds": FILE_SECONDS},
        }
