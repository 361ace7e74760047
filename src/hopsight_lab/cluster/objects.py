"""A real S3-compatible server for a local cluster's archive: SeaweedFS, on loopback, with TLS and an access key."""

import json
import os
import secrets
import shutil
import sysconfig
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode

import pyarrow.fs

from hopsight.base.config import LOOPBACK, Tls
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.security.files import PRIVATE, write_whole

BUCKET = "hopsight"
PORTS = [f"{server}.port{kind}" for server in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
FLAGS = {
    "ip": LOOPBACK,
    "s3": "true",
    "s3.port.iceberg": 0,
    "s3.port.lance": 0,
    "master.telemetry": "false",
    "master.raftHashicorp": "true",  # elects itself sooner
    "master.volumeSizeLimitMB": 1024,
    "volume.max": 32,
}
START_S, POLL_S = 60.0, 0.2


class ObjectStore:
    """`url` is for the configuration's archive, and `environment` holds the access key."""

    def __init__(self, folder: Path, take_port: Callable[[], int], tls: Tls) -> None:
        # Here and in the nodes, Amazon's library would otherwise call 169.254.169.254 to ask where it is running.
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        self._folder, self._tls = folder, tls
        self._ports = {flag: take_port() for flag in PORTS}
        self._server: ProcessGroup | None = None
        self.endpoint = {
            "endpoint_override": f"{LOOPBACK}:{self._ports['s3.port']}",
            "region": "us-east-1",
            "tls_ca_file_path": str(tls.authority),
        }
        self._access_key, self._secret_key = secrets.token_hex(10), secrets.token_hex(20)
        self.url = f"s3://{BUCKET}/archive?{urlencode(self.endpoint)}"
        self.environment = {"AWS_ACCESS_KEY_ID": self._access_key, "AWS_SECRET_ACCESS_KEY": self._secret_key}

    def start(self, log: Path) -> None:
        """Returns once the bucket takes files. What an earlier start stored is still there."""
        program = shutil.which("weed") or shutil.which("weed", path=sysconfig.get_path("scripts"))
        if program is None:
            raise OSError("weed: not found; `make setup` installs SeaweedFS")
        key = {"accessKey": self._access_key, "secretKey": self._secret_key}
        identities = {"identities": [{"name": "hopsight", "credentials": [key], "actions": ["Admin"]}]}
        write_whole(self._folder / "identities.json", json.dumps(identities).encode(), PRIVATE)
        own = {
            "dir": self._folder,
            "s3.config": self._folder / "identities.json",
            "s3.cert.file": self._tls.certificate,
            "s3.key.file": self._tls.key,
        }
        flags = [f"-{name}={value}" for name, value in (FLAGS | self._ports | own).items()]
        self._server = ProcessGroup([program, "-logtostderr", "server", *flags], log)
        self._await_bucket(log)

    def stop(self) -> None:
        if self._server:
            self._server.kill()
            self._server = None
            # It leaves these behind, and then no other account could start one on the same ports.
            for port in self._ports.values():
                for left in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                    with suppress(OSError):
                        left.unlink()

    def files(self) -> pyarrow.fs.S3FileSystem:
        return pyarrow.fs.S3FileSystem(
            access_key=self._access_key,
            secret_key=self._secret_key,
            allow_bucket_creation=True,
            retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(max_attempts=1),
            **self.endpoint,
        )

    def _await_bucket(self, log: Path) -> None:
        files, give_up_at = self.files(), time.monotonic() + START_S
        while True:
            try:
                files.create_dir(BUCKET)
                with files.open_output_stream(f"{BUCKET}/ready") as stream:
                    stream.write(bytes(4096))
                return
            except OSError as error:
                if time.monotonic() > give_up_at or self._server is None or self._server.has_exited():
                    raise OSError(f"{log}: the S3 server did not come up: {error}") from error
                time.sleep(POLL_S)
