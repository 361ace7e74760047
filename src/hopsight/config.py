"""The one configuration file. Every machine of a cluster reads the same one."""

from pathlib import Path
from typing import Annotated, Self

from pydantic import AfterValidator, Field, model_validator

from hopsight.inputs import BadInput, Strict, read_model


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not port.isdigit() or not 0 < int(port) < 65536:
        raise ValueError("expected HOST:PORT, or a port alone for loopback")
    return host or "127.0.0.1", int(port)


Address = Annotated[int | str, AfterValidator(lambda value: "{}:{}".format(*split_address(str(value))))]


class Service(Strict):
    """A TCP port, and the address at which other machines reach it if that differs."""

    listen: Address
    advertise: Address | None = None

    @model_validator(mode="before")
    @classmethod
    def _shorthand(cls, value: object) -> object:
        return {"listen": value} if isinstance(value, int | str) else value

    @property
    def reach(self) -> str:
        return str(self.advertise or self.listen)


class Promise(Strict):
    """One-way `loss` is alerted within `seconds`, but for `miss_chance`. Probe rates follow from it."""

    loss: float = Field(0.001, gt=0, lt=1)
    seconds: float = Field(10, ge=4)
    miss_chance: float = Field(1e-4, gt=0, lt=1)


class Probing(Strict):
    port: int = Field(47011, gt=0, lt=65536, description="a TCP port that is closed on every host")
    dscp: int = Field(46, gt=0, lt=64, description="the mark that switches mirror")
    headroom: float = Field(2.0, ge=1, description="probe this many times faster than the promise needs")
    mark_all: bool = Field(False, description="mark and mirror scouts and tours too, at many times the cost")
    budget: float | None = Field(None, gt=0, description="cap on probes a second for each NIC, fleet average")
    max_rate: int = Field(8_000_000, gt=0, description="hard cap on one prober's probes a second")


class Prober(Strict):
    mailbox: Service
    replies: Address = Field(description="UDP port at which IP packets from the fabric arrive")
    gateway: Address = Field(description="UDP port that takes IP packets into the fabric")


class Analyzer(Strict):
    mailbox: Service
    localizer: Service
    capture: Address = Field(description="UDP port at which mirror copies arrive")
    health: Address = Field(description="UDP port that echoes while copies are being read")


class Store(Strict):
    client: Service
    peer: Service
    guard: Service


class Api(Strict):
    http: Service


class Archive(Strict):
    path: Path = Path("archive")
    url: str | None = Field(None, description="an S3-compatible store instead: s3://BUCKET/FOLDER?endpoint_override=…")
    retention_days: float = Field(7, gt=0)
    file_seconds: float = Field(30, gt=0, description="outcomes move from the ledger to the archive this often")
    backlog_mb: int = Field(1024, gt=0, description="probing stops while the ledger holds this much")
    backlog_seals: int = Field(100_000, gt=0, description="or while this many batches wait to be archived")
    min_free_mb: int = Field(256, ge=0, description="or while a store has less free disk than this")


class Config(Strict):
    topology: Path
    state_dir: Path = Field(Path("state"), description="each node keeps its disk in a folder of its name here")
    secret_file: Path = Field(description="at least 16 random bytes, the same on every machine; keys the tokens")
    promise: Promise = Promise()
    probing: Probing = Probing()
    probers: dict[str, Prober] = Field(min_length=1)
    analyzers: dict[str, Analyzer] = Field(min_length=1)
    stores: dict[str, Store] = Field({}, description="etcd nodes that hopsight runs and guards")
    etcd: list[Address] = Field([], description="or the client addresses of an existing etcd cluster")
    apis: dict[str, Api] = Field(min_length=1)
    archive: Archive = Archive()

    @model_validator(mode="after")
    def _one_ledger(self) -> Self:
        if bool(self.stores) == bool(self.etcd):
            raise ValueError("stores: give either `stores` or `etcd`")
        return self

    @property
    def etcd_endpoints(self) -> list[str]:
        return [str(address) for address in self.etcd] or [store.client.reach for store in self.stores.values()]

    def secret(self) -> bytes:
        try:
            secret = self.secret_file.read_bytes().strip()
        except OSError as error:
            raise BadInput(f"{self.secret_file}: secret_file: {error.strerror}") from error
        if len(secret) < 16:
            raise BadInput(f"{self.secret_file}: secret_file: needs at least 16 bytes")
        return secret


def load_config(path: Path) -> Config:
    """Relative paths in the file count from its folder."""
    config, folder = read_model(path, Config), path.resolve().parent
    config.topology = folder / config.topology
    config.state_dir = folder / config.state_dir
    config.secret_file = folder / config.secret_file
    config.archive.path = folder / config.archive.path
    return config
