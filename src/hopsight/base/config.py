"""The one configuration file. Every machine of a cluster reads the same one."""

import ipaddress
import os
import re
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Annotated, ClassVar, Self
from urllib.parse import parse_qs, urlsplit

from pydantic import AfterValidator, Field, HttpUrl, field_validator, model_validator

from hopsight.base.gnmi_settings import Gnmi
from hopsight.base.inputs import BadInput, Strict, read_model
from hopsight.base.notice_kinds import checked_kind
from hopsight.base.provable import LEAST_LOSS, SOUND_LOSS, least_seconds

LOOPBACK = "127.0.0.1"
MOST_LINKS = 40  # given: Linux follows no more in a row
HOME_VARIABLE = "HOPSIGHT_STARTED_IN"  # how a process that starts over for a new topology remembers `Config.home`
NODES = "probers", "analyzers", "stores", "apis"
HOST = re.compile(r"[\w.:*\[\]-]*", re.ASCII)
NODE_NAME = re.compile(r"[^./,=\0][^/,=\0]{0,49}")  # it names a folder, heads each message, and is in etcd's options
ARCHIVE_SCHEMES = "s3", "gs", "gcs", "abfs", "abfss", "hdfs", "viewfs", "file"  # those that Arrow can open
S3_OPTIONS = {
    *("region", "scheme", "endpoint_override", "smart_defaults"),
    *("allow_bucket_creation", "allow_bucket_deletion", "allow_delayed_open"),
    *("tls_ca_file_path", "tls_ca_dir_path", "tls_verify_certificates"),
}
MOST_RATE = 20_000_000  # derived: twice what a prober's batches can hold. It sets memory aside for 5 s of `max_rate`


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (HOST.fullmatch(host) and port.isdigit() and 0 < int(port) < 65536):
        raise ValueError("expected HOST:PORT, or a port alone for loopback")
    return host or LOOPBACK, int(port)


def is_loopback(address: str) -> bool:
    return is_loopback_host(split_address(address)[0])


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


Address = Annotated[int | str, AfterValidator(lambda value: "{}:{}".format(*split_address(str(value))))]
LabelName = Annotated[str, Field(pattern=r"^[a-zA-Z_][a-zA-Z0-9_]*$")]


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

    @property
    def local(self) -> str:
        """The address at which the service's own machine reaches it."""
        host, port = split_address(str(self.listen))
        return f"{LOOPBACK if host == '0.0.0.0' else host}:{port}"

    @property
    def is_exposed(self) -> bool:
        return not (is_loopback(str(self.listen)) and is_loopback(self.reach))


def services_of(node: Strict) -> dict[str, Service]:
    """A node's TCP ports, by their place in its section of the file."""
    listed = getattr(node, "more_localizers", None) or ()
    more = {f"more_localizers.{at}": service for at, service in enumerate(listed)}
    return {field: service for field, service in node if isinstance(service, Service)} | more


def localizer_name(analyzer: str, process: int) -> str:
    return f"{analyzer}/{process}" if process else analyzer


def _told_from_background(loss: float) -> float:
    if loss < LEAST_LOSS:
        raise ValueError(f"must be at least {LEAST_LOSS}, since a sound switch may lose {SOUND_LOSS:.5f}")
    return loss


class Promise(Strict):
    """One-way `loss` is alerted within `seconds`, but for `miss_chance`. Probe rates follow from it."""

    loss: float = Field(0.001, gt=0, lt=1)
    seconds: float = Field(10, ge=4, le=3600)
    miss_chance: float = Field(1e-4, ge=1e-12, le=0.5)

    _loss_stands_out = field_validator("loss")(_told_from_background)

    @model_validator(mode="after")
    def _can_be_proved_in_time(self) -> Self:
        if self.seconds < (least := least_seconds(self.loss, self.miss_chance)):
            raise ValueError(f"seconds: must be at least {least}, since so slight a `loss` takes that long to prove")
        return self


class Alerting(Strict):
    """Loss from `critical` up pages. Loss under `warning` is a switch's ordinary background, and raises no alert."""

    critical: float = Field(0.001, ge=1e-9, lt=1)
    warning: float = Field(0.0001, ge=1e-9, lt=1)
    congestion: float = Field(0.001, ge=1e-9, lt=1, description="a switch's mean loss to full queues that warns")

    _critical_stands_out = field_validator("critical")(_told_from_background)

    @model_validator(mode="after")
    def _critical_loss_is_alerted(self) -> Self:
        if self.warning > 2 * self.critical:
            raise ValueError("warning: is over twice `critical`, and no loss under half of it raises any alert")
        return self


class TrafficClass(Strict):
    """Two DSCP values that the switches put in the same queue."""

    dscp: int = Field(ge=0, lt=64)
    mark: int = Field(gt=0, lt=64, description="switches mirror this one, from or to a prober's address")
    lossless: bool = Field(False, description="the switches pause this queue (PFC); warn for where a pause begins")
    family: ClassVar[int] = 4


class Ipv6Class(TrafficClass):
    """The same in IPv6. No file lists one: see `Probing.in_families`."""

    family: ClassVar[int] = 6


class Probing(Strict):
    classes: dict[str, TrafficClass] = Field(
        {"default": TrafficClass(dscp=0, mark=1)}, min_length=1, max_length=4, description="each is held to the promise"
    )
    nic_cap: int = Field(2000, gt=0, le=MOST_RATE, description="cap on the probes that any one NIC gets in any second")
    port: int = Field(47011, gt=0, lt=65536, description="a TCP port that is closed on every host")
    headroom: float = Field(2.5, ge=1, le=1000, description="probe so many times faster than is needed")
    census: float = Field(3, ge=0.001, le=MOST_RATE, description="marked probes a second for each NIC")
    # Gains a bound on the whole fleet's probe traffic; what that saves was not measured. Off because the rates follow
    # from the promise, and fewer probes break it: at 150, six of eight ToRs that lost 5% were not alerted in 10 s. Set
    # it only where the network cannot carry the planned rate. journal/caps.md, journal/bugs/N94.md
    budget: float | None = Field(None, ge=0.001, description="cap on probes a second for each NIC, fleet average")
    max_gbit: float = Field(50, gt=0, le=10_000, description="cap on one prober's large probes")
    max_rate: int = Field(6_500_000, gt=0, le=MOST_RATE, description="hard cap on one prober's probes a second")
    delay_samples: int = Field(20_000, ge=0, le=200_000, description="replies a second that each prober times")
    cell_size: int | None = Field(2000, ge=1, description="divide the fabric into cells of so many switches at most")

    @field_validator("classes")
    @classmethod
    def _marks_stand_out(cls, classes: dict[str, TrafficClass]) -> dict[str, TrafficClass]:
        """Refuses a mark that is also a `dscp` or another mark: switches would mirror every unmarked probe, or put two
        classes in one queue."""
        taken = {traffic.dscp: f"the dscp of {name}" for name, traffic in classes.items()}
        for name, traffic in classes.items():
            if traffic.mark in taken:
                raise ValueError(f"the mark of {name} is also {taken[traffic.mark]}, and must be a value of its own")
            taken[traffic.mark] = f"the mark of {name}"
        return classes

    @model_validator(mode="after")
    def _pauses_can_be_found(self) -> Self:
        if all(traffic.lossless for traffic in self.classes.values()):
            raise ValueError("classes: one must not be lossless, since the others' delay is compared with it")
        if self.has_lossless and not self.delay_samples:
            raise ValueError("delay_samples: 0 turns off the timing that a lossless class needs")
        return self

    @property
    def has_lossless(self) -> bool:
        return any(traffic.lossless for traffic in self.classes.values())

    @property
    def marks(self) -> list[int]:
        """The DSCP values that switches are asked to mirror."""
        return [*dict.fromkeys(traffic.mark for traffic in self.classes.values())]

    def in_families(self, families: tuple[int, ...]) -> Self:
        """These settings with each class once for each family that is probed, which is how the roles see them. With two
        families they take turns, and are called `storage/IPv4` and `storage/IPv6`; or just `IPv4` and `IPv6` if there
        was one."""
        if 6 not in families or any(traffic.family == 6 for traffic in self.classes.values()):
            return self
        classes = {}
        for (name, traffic), family in product(self.classes.items(), families):
            parts = [name] * (len(self.classes) > 1 or len(families) == 1) + [f"IPv{family}"] * (len(families) > 1)
            classes["/".join(parts)] = (Ipv6Class if family == 6 else TrafficClass)(**traffic.model_dump())
        return self.model_copy(update={"classes": classes})


class Prober(Strict):
    mailbox: Service
    uplinks: dict[str, str] = Field({}, description="for each switch that it links to, the network interface")
    replies: Address | None = Field(None, description="or the UDP port at which IP packets from the lab arrive")
    gateway: Address | None = Field(None, description="and the UDP port that takes IP packets into the lab")

    @model_validator(mode="after")
    def _one_wire(self) -> Self:
        if not bool(self.replies) == bool(self.gateway) != bool(self.uplinks):
            raise ValueError("give either `uplinks`, or `replies` and `gateway`")
        return self


class Analyzer(Strict):
    mailbox: Service
    localizer: Service
    more_localizers: list[Service] | None = Field(
        None, max_length=63, description="a port for each further localizer; by default as many as the fabric needs"
    )
    interface: str | None = Field(None, description="where the switches' GRE arrives; analyzers may share one")
    capture: Address | None = Field(None, description="or the UDP port at which the lab's mirror copies arrive")
    health: Address = Field(description="UDP port that echoes while copies are being read")

    @model_validator(mode="after")
    def _one_wire(self) -> Self:
        if bool(self.interface) == bool(self.capture):
            raise ValueError("give either `interface` or `capture`")
        return self

    @property
    def localizers(self) -> list[Service]:
        return [self.localizer, *(self.more_localizers or ())]


class Store(Strict):
    client: Service
    peer: Service
    guard: Service


class Api(Strict):
    http: Service


class Archive(Strict):
    path: Path = Path("archive")
    # Gains an archive that the api nodes share without a shared folder; its speed against a folder was not measured.
    # Off because it needs a bucket and a key, and has been run against SeaweedFS only. Set it when the api nodes are on
    # machines that share no folder. journal/archive.md
    url: str | None = Field(None, description="an S3-compatible store instead: s3://BUCKET/FOLDER?endpoint_override=…")
    retention_days: float = Field(7, gt=0)
    file_seconds: float = Field(30, gt=0, le=3600, description="outcomes move to the archive this often")
    # At most half of the stores' quota, at which etcd refuses every write for good.
    backlog_mb: int = Field(3072, gt=0, le=4096, description="probing stops while the ledger holds this much")
    backlog_seals: int = Field(1_000_000, gt=0, description="or while this many batches wait to be archived")
    min_free_mb: int = Field(256, ge=0, description="or while most stores have less free disk than this")

    @field_validator("url")
    @classmethod
    def _holds_no_key(cls, url: str | None) -> str | None:
        if url and "@" in urlsplit(url).netloc:  # the URL shows in logs and in the API's status
            raise ValueError("give the access key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, not in the URL")
        return url

    @field_validator("url")
    @classmethod
    def _names_a_bucket(cls, url: str | None) -> str | None:
        parts = urlsplit(url or "")
        if url and (parts.scheme not in ARCHIVE_SCHEMES or not (parts.netloc or parts.scheme == "file")):
            raise ValueError("expected s3://BUCKET/FOLDER, with ?endpoint_override=HOST:PORT for a store of your own")
        if parts.scheme == "s3" and (unknown := sorted(parse_qs(parts.query, True).keys() - S3_OPTIONS)):
            raise ValueError(f"has no option {unknown[0]}, only {', '.join(sorted(S3_OPTIONS))}")
        return url


class Https(Strict):
    """PEM files. Every machine keeps its own certificate and key under the same paths."""

    certificate: Path
    key: Path
    authority: Path | None = Field(None, description="for our clients, if the system does not trust the certificate")


class Tls(Https):
    authority: Path = Field(description="whoever it has certified may read and write the ledger")


class Security(Strict):
    # These three gain a name for each caller, and encryption. Off because they name files that `hopsight keys` must
    # make first; with all three and an S3 archive a small cluster took 0.84 and 0.87 cores, against 0.74 and 0.77. Set
    # them for any port that is not on loopback, where the file is refused without them. journal/security.md
    tokens_file: Path | None = Field(None, description="who may use the API; `hopsight keys grant` writes it")
    https: Https | None = Field(None, description="TLS for the API")
    tls: Tls | None = Field(None, description="mutual TLS for etcd's clients and peers, and for the stores' guards")
    # Gains a cluster on several machines without certificates, and etcd's TLS is about half of that 0.1 core; this
    # switch alone was not measured. Off because anyone on the network could then read tokens and write the ledger. Turn
    # it on only where nobody but hopsight and its users can reach or overhear these ports. journal/security.md
    trusted_network: bool = Field(False, description="do without those two off loopback; tokens are still needed")

    def anchor(self, folder: Path) -> None:
        self.tokens_file = self.tokens_file and folder / self.tokens_file
        for files in filter(None, (self.https, self.tls)):
            files.certificate, files.key = folder / files.certificate, folder / files.key
            files.authority = files.authority and folder / files.authority


HeaderName = Annotated[str, Field(pattern=r"^[A-Za-z0-9_-]+$")]
HeaderValue = Annotated[str, Field(pattern=r"^[!-~]([ -~]*[!-~])?$", coerce_numbers_to_str=True)]


class Receiver(Strict):
    url: HttpUrl
    ca_file: Path | None = Field(None, description="trust this authority instead of the system's")
    headers: dict[HeaderName, HeaderValue] = Field({}, description="sent with each request, such as X-Scope-OrgID")


class Alertmanager(Receiver):
    peer_timeout_s: float = Field(15.0, ge=0, le=60, description="its `--cluster.peer-timeout`, if it is in a cluster")
    token_file: Path | None = Field(None, description="sent as a bearer token; for basic auth, use the URL")


class Webhook(Receiver):
    secret_file: Path = Field(description="`whsec_` and 24 to 64 random bytes in base64")


class Notify(Strict):
    # Receivers gain pages and tickets: 22 ms from an alert's commit to Alertmanager's receiver and 17 ms to a webhook,
    # at the median, for 0.008 of a core with three of them. Off because only the site knows their addresses. Name them
    # in production, or an alert reaches only those who are looking. journal/notifications.md
    alertmanagers: dict[str, Alertmanager] = Field({}, description="every peer, never a load balancer before them")
    labels: dict[LabelName, str] = Field({}, description="added to what Alertmanager is sent")
    host_labels: list[LabelName] = Field(["team"], description="those of the servers behind an alert, to route it on")
    muted_notices: list[Annotated[str, AfterValidator(checked_kind)]] = Field(
        [], description="kinds of notice that Alertmanager is not sent; `*` for all"
    )
    console_url: HttpUrl | None = Field(None, description="where people reach the console, for links")
    webhooks: dict[str, Webhook] = Field({}, description="the ledger keeps each one's progress under its name")

    def anchor(self, folder: Path) -> None:
        for receiver in (*self.alertmanagers.values(), *self.webhooks.values()):
            for field, value in receiver:
                if isinstance(value, Path):
                    setattr(receiver, field, folder / value)


_OPENCONFIG = "interfaces_interface_state"


class PortQueries(Strict):
    """PromQL, in which `$ports` stands for the matchers of some ports. These fit gnmic's names for OpenConfig."""

    link_down: str = f'{_OPENCONFIG}_oper_status{{$ports,oper_status!="UP",oper_status!=""}}'
    link_up: str = f'{_OPENCONFIG}_oper_status{{$ports,oper_status="UP"}}'
    shut: str = f'{_OPENCONFIG}_admin_status{{$ports,admin_status="DOWN"}}'
    received: str = f"{_OPENCONFIG}_counters_in_unicast_pkts{{$ports}}"  # a plain selector, which shows a live exporter
    discards: str = f"rate({_OPENCONFIG}_counters_out_discards{{$ports}}[2m])"
    fcs_errors: str = f"rate({_OPENCONFIG}_counters_in_fcs_errors{{$ports}}[2m])"

    @field_validator("*")
    @classmethod
    def _names_ports(cls, query: str) -> str:
        if "$ports" not in query:
            raise ValueError("needs `$ports` among its matchers")
        return query


class PortCounters(Receiver):
    token_file: Path | None = Field(None, description="sent as a bearer token; for basic auth, use the URL")
    switch_label: LabelName = Field("source", description="has the switch's name, perhaps with a domain or a port")
    interface_label: LabelName = "interface_name"
    queries: PortQueries = PortQueries()


class Repair(Strict):
    least_paths: float = Field(
        0.5, gt=0, le=1, description="a drain is safe if each rack keeps this share of its paths"
    )
    # Gains both ends' link state, discards and FCS errors on an alert; there is no figure to measure. Off because only
    # the site knows its Prometheus. Name it wherever that has the switches' counters. journal/port-counters.md
    prometheus: PortCounters | None = None

    def anchor(self, folder: Path) -> None:
        if source := self.prometheus:
            source.token_file = source.token_file and folder / source.token_file
            source.ca_file = source.ca_file and folder / source.ca_file


class Config(Strict):
    path: Path = Field(Path(), exclude=True, description="where this was read from; `load_config` sets it")
    home: Path = Field(Path(), exclude=True, description="that file's folder when the process started, links resolved")
    _as_written: tuple[Path, Path | None] | None = None  # `topology` and `security.tokens_file`
    topology: Path
    state_dir: Path = Field(Path("state"), description="each node keeps its disk in a folder of its name here")
    secret_file: Path = Field(description="at least 16 random bytes, the same on every machine; keys the tokens")
    promise: Promise = Promise()
    alerting: Alerting = Alerting()
    probing: Probing = Probing()
    probers: dict[str, Prober] = Field(min_length=1)
    analyzers: dict[str, Analyzer] = Field(min_length=1)
    stores: dict[str, Store] = Field({}, description="etcd nodes that hopsight runs and guards")
    # Gains a ledger without stores of hopsight's own; what that saves was not measured. Off because hopsight then
    # cannot guard the stores against old, empty or damaged disks, nor compact them. Set it only if someone else runs an
    # etcd and does both. journal/store-guard.md, journal/archive.md
    etcd: list[Address] = Field([], description="or the client addresses of an existing etcd cluster")
    apis: dict[str, Api] = Field(min_length=1)
    archive: Archive = Archive()
    security: Security = Security()
    notify: Notify = Notify()
    repair: Repair = Repair()
    # Gains one cause where a page lists two, no page for a switch that is off, and repairs on bundles and bonds, for
    # 0.7 of a core beside each api node at 12,000 switches. Off because only the site knows where its switches or
    # its gnmic are. Set it wherever they speak OpenConfig. journal/gnmi.md
    gnmi: Gnmi | None = None
    # Gains the console's controls for injecting faults; there is no figure to measure. Off because a real network has
    # no lab. `hopsight demo` and `up` set it, and nobody else needs to. No journal entry weighs it; the console's is
    # journal/console.md
    lab: Path | None = Field(None, description="a running lab's folder; the console can then inject faults into it")
    xdp: bool = Field(True, description="use AF_XDP on real interfaces where it can be had; otherwise packet sockets")
    # Gains probes at a third of their cost over UDP (journal/packet-rings.md). Off because it needs a lab on the same
    # machine. Every drill sets it, as `demo` and `up` do.
    rings: Path | None = Field(None, description="that lab's folder; its packets then pass in shared memory, not UDP")

    @model_validator(mode="after")
    def _one_ledger(self) -> Self:
        if bool(self.stores) == bool(self.etcd):
            raise ValueError("stores: give either `stores` or `etcd`")
        return self

    @model_validator(mode="after")
    def _promised_loss_is_alerted(self) -> Self:
        if self.alerting.warning > self.promise.loss:
            raise ValueError("alerting.warning: is above promise.loss, which could then go without an alert")
        return self

    @model_validator(mode="after")
    def _a_name_for_each_node(self) -> Self:
        """Refuses a bad or repeated name. Status, the counters, the disks and the logs all go by name alone."""
        section_of: dict[str, str] = {}
        for section in NODES:
            for name in getattr(self, section):
                if not NODE_NAME.fullmatch(name):
                    raise ValueError(f"{section}.{name}: give 1 to 50 characters, with no / , or =, and no dot first")
                if section_of.setdefault(name, section) != section:
                    raise ValueError(f"{section}.{name}: one of the {section_of[name]} has that name too")
        return self

    @model_validator(mode="after")
    def _nothing_open_off_loopback(self) -> Self:
        exposed = [field for field, service in self.services().items() if service.is_exposed]
        exposed += [f"etcd.{at}" for at, address in enumerate(self.etcd) if not is_loopback(str(address))]
        for field in exposed:
            section = field.partition(".")[0]
            if section == "apis" and not self.security.tokens_file:
                raise ValueError(f"security.tokens_file: is needed, since {field} is not on loopback")
            needed = {"apis": "https", "stores": "tls", "etcd": "tls"}.get(section)  # transports always use CURVE
            if needed and not (getattr(self.security, needed) or self.security.trusted_network):
                raise ValueError(f"security.{needed}: is needed, since {field} is not on loopback (or trusted_network)")
        return self

    @model_validator(mode="after")
    def _no_open_gnmi_off_loopback(self) -> Self:
        is_open = self.gnmi and self.gnmi.insecure and not self.security.trusted_network
        for address in self.gnmi.addresses if self.gnmi and is_open else ():
            if not is_loopback_host(address.rpartition(":")[0].strip("[]")):
                raise ValueError(f"gnmi.insecure: needs security.trusted_network, since {address} is not on loopback")
        return self

    @model_validator(mode="after")
    def _one_archive_for_all(self) -> Self:
        """Refuses the default archive for api nodes on different machines. The default is a folder on each machine's
        own disk, and nothing is archived until two nodes share one."""
        hosts = {split_address(api.http.reach)[0] for api in self.apis.values() if not is_loopback(api.http.reach)}
        if len(hosts) == len(self.apis) > 1 and not (self.archive.url or "path" in self.archive.model_fields_set):
            raise ValueError("archive: the api nodes are on different machines, so give a `url`, or a shared `path`")
        return self

    def services(self) -> dict[str, Service]:
        """Every TCP port, by its place in the file."""
        return {
            f"{section}.{name}.{field}": service
            for section in NODES
            for name, node in getattr(self, section).items()
            for field, service in services_of(node).items()
        }

    @property
    def localizers(self) -> dict[str, Service]:
        return {
            localizer_name(name, process): service
            for name, analyzer in self.analyzers.items()
            for process, service in enumerate(analyzer.localizers)
        }

    @property
    def api_urls(self) -> list[str]:
        return [f"{'https' if self.security.https else 'http'}://{api.http.reach}" for api in self.apis.values()]

    @property
    def etcd_endpoints(self) -> list[str]:
        return [str(address) for address in self.etcd] or [store.client.reach for store in self.stores.values()]

    def follow_link(self) -> None:
        """Finds the two files that a running node watches anew, since `path` may be a link that has been switched."""
        if self._as_written:
            folder, (topology, tokens_file) = _current_folder(self.path), self._as_written
            self.topology, self.security.tokens_file = folder / topology, tokens_file and folder / tokens_file

    def find_tokens_file(self) -> Path | None:
        self.follow_link()
        return self.security.tokens_file

    def secret(self) -> bytes:
        return read_secret(self.secret_file, "secret_file")


def read_secret(path: Path, field: str) -> bytes:
    try:
        secret = path.read_bytes().strip()
    except OSError as error:
        raise BadInput(f"{path}: {field}: {error.strerror}") from error
    if len(secret) < 16:
        raise BadInput(f"{path}: {field}: needs at least 16 bytes")
    return secret


def _current_folder(path: Path) -> Path:
    """The folder of files that are read again. It may be a link, which is switched to each new release of the
    configuration."""
    path = path.absolute()
    with suppress(OSError):  # raised for the first that is no link
        for _ in range(MOST_LINKS):
            path = path.parent / path.readlink()
    return path.parent


def load_config(path: Path) -> Config:
    """Reads the configuration. Relative paths in the file count from its folder."""
    config, folder = read_model(path, Config), path.resolve().parent
    config.path, config.home = path.absolute(), Path(os.environ.get(HOME_VARIABLE, folder))
    config._as_written = config.topology, config.security.tokens_file
    config.state_dir = config.home / config.state_dir
    config.secret_file = folder / config.secret_file
    config.archive.path = config.home / config.archive.path
    config.security.anchor(_current_folder(path))
    config.follow_link()
    config.notify.anchor(folder)
    config.repair.anchor(folder)
    if config.gnmi:
        config.gnmi.anchor(folder)
    config.lab = config.lab and folder / config.lab
    config.rings = config.rings and folder / config.rings
    return config
