"""The scenario file: a fabric, its noise, and what happens when. Only the lab and the drill runner read it."""

import fnmatch
import itertools
import math
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, Self

import yaml
from pydantic import AfterValidator, Field, RootModel, ValidationInfo, field_validator, model_validator

from hopsight.base.config import Probing, TrafficClass
from hopsight.base.inputs import Strict, read_data, validate
from hopsight.cluster.holders import SWITCHES_PER_LOCALIZER, localizers_each
from hopsight_lab.scenario.conditions import (
    Chance,
    ChipDesign,
    Condition,
    Congestion,
    Family,
    InBandCopies,
    LinkDown,
    MirrorMtu,
    OnHosts,
    PfcStorm,
    PlannedWork,
    ProberLoss,
    ProbingRule,
    ProcessorLimit,
    Queue,
    RackExcluded,
    RealGear,
    Rebalance,
    SwitchLimit,
    SwitchOff,
    Timed,
    UniformDscp,
)
from hopsight_lab.scenario.fabric_file import FabricFile

CLASSES = {"default": TrafficClass(dscp=0, mark=1), "storage": TrafficClass(dscp=26, mark=27)}


def _rising(pair: tuple[float, float]) -> tuple[float, float]:
    if not 0 <= pair[0] <= pair[1]:
        raise ValueError("expected [low, high] with 0 <= low <= high")
    return pair


Count = Annotated[int, Field(ge=1, le=4096)]
Delay = Annotated[float, Field(le=120_000)]
Range = Annotated[tuple[Delay, Delay], AfterValidator(_rising)]


class Shape(Strict):
    """A Clos: prober - border - spine - leaf - ToR - host."""

    pods: Count
    tors_per_pod: Count
    leaves_per_pod: Count
    spines_per_plane: Count
    borders: Count
    hosts_per_tor: tuple[Count, Count] = Field(description="a uniform draw for each rack; one number for both ends")
    nics_per_host: Count = 1
    spine_chips: int = Field(1, ge=1, le=64)
    erspan: Literal[1, 2, 3] = 3
    mirror_egress: bool = True
    unmirrored: list[str] = []
    levels: Literal[2, 4] = Field(4, description="with 2 there are no spines or leaves: each ToR links to each border")
    parallel_links: int = Field(1, ge=1, le=16, description="in the bundle between two linked switches")
    families: list[Literal[4, 6]] = Field([4], min_length=1, description="in which everything has an address")
    ipv4_only: list[str] = Field([], description="globs of the switches, hosts and probers that have only that")
    ipv6_only: list[str] = []

    @field_validator("hosts_per_tor", mode="before")
    @classmethod
    def _one_number(cls, value: object) -> object:
        return (value, value) if isinstance(value, int) else value

    @field_validator("hosts_per_tor")
    @classmethod
    def _ordered(cls, value: tuple[int, int]) -> tuple[int, int]:
        _rising(value)
        return value

    @model_validator(mode="after")
    def _bundles_on_one_chip(self) -> Self:
        if self.parallel_links > 1 and self.spine_chips > 1:
            raise ValueError("parallel_links: only with `spine_chips: 1`, since a bundle is one link to the lab")
        return self

    @property
    def is_regular(self) -> bool:
        """Whether the lab can work out its routes from a switch's place alone."""
        return (self.levels, self.parallel_links) == (4, 1) and 4 in self.families and not self.ipv6_only

    def families_of(self, name: str) -> Sequence[int]:
        """The address families of a switch, a host or a prober."""
        for family, globs in ((4, self.ipv4_only), (6, self.ipv6_only)):
            if globs and any(fnmatch.fnmatchcase(name, glob) for glob in globs):
                return [family]
        return self.families

    def grid(self) -> dict[str, tuple[int, ...]]:
        """How far each number in a switch's name runs, tier by tier from the probers down."""
        middle = {"spine": (self.leaves_per_pod, self.spines_per_plane), "leaf": (self.pods, self.leaves_per_pod)}
        return {
            "border": (self.borders,),
            **(middle if self.levels == 4 else {}),
            "tor": (self.pods, self.tors_per_pod),
        }

    def switches(self) -> list[str]:
        return [
            "-".join(map(str, (tier, *place)))
            for tier, sizes in self.grid().items()
            for place in itertools.product(*map(range, sizes))
        ]

    def has(self, name: str) -> bool:
        """Whether a switch or host of that name can exist."""
        tier, *place = name.split("-")
        sizes = (self.grid() | {"host": (self.pods, self.tors_per_pod, self.hosts_per_tor[1])}).get(tier, ())
        if not sizes or len(place) != len(sizes) or not all(re.fullmatch(r"0|[1-9][0-9]*", n) for n in place):
            return False
        return all(int(n) < size for n, size in zip(place, sizes, strict=True))

    @staticmethod
    def tier_of(name: str) -> str:
        """A switch's tier; or `host` or `prober`."""
        return name.partition("-")[0]

    @staticmethod
    def racks_of(host: str) -> list[str]:
        return [host.replace("host", "tor").rpartition("-")[0]]

    @property
    def smallest_rack_nics(self) -> int:
        return self.hosts_per_tor[0] * self.nics_per_host

    def egress_copies(self, tier: str) -> int:
        """The egress copies of a probe to a host and its reply, at a switch of that tier."""
        return {"border": 1, "spine": 2, "leaf": 0, "tor": 1}[tier] * self.mirror_egress

    def members(self, switch: str, peer: str) -> int:
        """How many parallel links join two switches."""
        return self.parallel_links * (peer in self.linked(switch))

    def has_chip(self, switch: str, chip: int) -> bool:
        return chip < (self.spine_chips if self.tier_of(switch) == "spine" else 1)

    def linked(self, switch: str) -> list[str]:
        """The switches that it has a link to, those towards the probers first."""
        tier, *place = switch.split("-")
        if self.levels == 2:
            return [other for other in self.switches() if self.tier_of(other) != tier]
        first, last = place[0], place[-1]
        planes, spines = range(self.leaves_per_pod), range(self.spines_per_plane)
        if tier == "border":
            return [f"spine-{plane}-{spine}" for plane in planes for spine in spines]
        if tier == "spine":
            return [f"border-{n}" for n in range(self.borders)] + [f"leaf-{pod}-{first}" for pod in range(self.pods)]
        if tier == "leaf":
            return [f"spine-{last}-{n}" for n in spines] + [f"tor-{first}-{n}" for n in range(self.tors_per_pod)]
        return [f"leaf-{first}-{plane}" for plane in planes]

    def matching(self, glob: str) -> list[str]:
        """The switches that a name or a glob stands for."""
        if self.has(glob):
            return [] if glob.startswith("host") else [glob]
        return fnmatch.filter(self.switches(), glob)


class Machines(Strict):
    probers: int = Field(2, ge=1, le=200)
    analyzers: int = Field(3, ge=1, le=200)
    stores: int = Field(3, ge=1)
    apis: int = Field(2, ge=1)
    localizers: int | None = Field(None, ge=1, le=64, description="beside each analyzer; by default, as many as needed")

    def names(self) -> list[str]:
        machines = self.model_dump(exclude={"localizers"})
        return [f"{role[:-1]}-{number}" for role, count in machines.items() for number in range(count)]


class Noise(Strict):
    loss: Chance | tuple[Chance, Chance] = Field(0, description="or a range, from which each switch draws its own")
    mirror_loss: Chance = 0
    mirror_delay_ms: Range = Field((0, 0), description="median and 99.9th percentile")
    mirror_duplicate: Chance = 0
    clock_skew_ms: float = Field(0, ge=0)
    busy_hosts: float = Field(0, ge=0, lt=1)

    @field_validator("loss")
    @classmethod
    def _log_uniform(cls, loss: float | tuple[float, float]) -> float | tuple[float, float]:
        if isinstance(loss, tuple) and not 0 < loss[0] <= loss[1]:
            raise ValueError("expected [low, high] with 0 < low <= high")
        return loss

    @property
    def loss_range(self) -> tuple[float, float]:
        return self.loss if isinstance(self.loss, tuple) else (self.loss, self.loss)

    @property
    def mean_loss(self) -> float:
        low, high = self.loss_range
        return low if low == high else (high - low) / math.log(high / low)


class Record(Strict):
    sample: int = Field(1, ge=1)

    @field_validator("sample")
    @classmethod
    def _prime(cls, sample: int) -> int:
        if any(sample % divisor == 0 for divisor in range(2, math.isqrt(sample) + 1)):
            raise ValueError("must be 1 or a prime")
        return sample


class HostsSwapped(Strict):
    """The system's topology file has each of two hosts under the other's ToR."""

    kind: Literal["hosts_swapped"]
    name: str
    other: str


class Churn(Strict):
    """The system is given a changed topology every so many seconds: see network/churn.py."""

    host_every: float | None = Field(None, gt=0, description="a host is removed, added or moved")
    switch_every: float | None = Field(None, gt=0, description="a switch or a link is removed or added")


class SwitchFault(Timed):
    kind: Literal["loss", "blackhole", "corruption", "switch_down"]
    switch: str
    rate: Chance = 1
    keeps_checksum: bool = False
    direction: Literal["any", "down", "up", "across"] = "any"
    stage: Literal["ingress", "egress"] = "ingress"
    chip: int | None = Field(None, ge=0)
    peer: str | None = None
    member: int | None = Field(None, ge=0, description="of the bundle to `peer`; `rate` is then that member's own")
    min_bytes: int = Field(0, ge=0, le=65535)
    queue: Queue = "any"
    family: Family = None
    per_bytes: int | None = Field(None, gt=0, description="bit errors: `rate` holds for IP packets this long")
    burst_ms: float | None = Field(None, gt=0, description="all is lost for this long at a time; `rate` is the mean")
    eats_mirror: bool = False
    every: float | None = Field(None, gt=0)
    active: float | None = Field(None, gt=0)
    expect: Literal["alert", "either", "not_healthy"] = "alert"
    within: float = Field(10, gt=0)

    @model_validator(mode="after")
    def _complete(self) -> Self:
        if self.kind != "switch_down" and "rate" not in self.model_fields_set:
            raise ValueError(f"rate: {self.kind} needs one")
        if self.family and self.kind == "switch_down":
            raise ValueError("family: a switch that is down forwards neither")
        if self.member is not None and self.peer is None:
            raise ValueError("member: needs the `peer` at the bundle's far end")
        if (self.every is None) != (self.active is None):
            raise ValueError("every: give both `every` and `active`, or neither")
        return self

    @property
    def is_in_every_class(self) -> bool:
        return self.queue == "any" and not self.family


class HostTrouble(OnHosts):
    kind: Literal["host_stall", "host_down"]
    delay_ms: Range = (0, 0)
    drop: Chance = 0


class MirrorTrouble(Timed):
    kind: Literal["mirror_loss", "mirror_delay", "mirror_off"]
    switch: str
    rate: Chance = 1
    delay_ms: Range = (0, 0)
    family: Family = None

    @model_validator(mode="after")
    def _complete(self) -> Self:
        needed = {"mirror_loss": "rate", "mirror_delay": "delay_ms"}.get(self.kind)
        if needed and needed not in self.model_fields_set:
            raise ValueError(f"{needed}: {self.kind} needs one")
        return self


class Garbage(Timed):
    kind: Literal["garbage"]
    per_second: float = Field(gt=0)


class ProcessFailure(Timed):
    """The drill runner carries these out, not the lab. Only the simulator has `flaky`, `only` and `peers`."""

    kind: Literal["kill", "pause", "cut", "flaky"]
    process: str
    disk: Literal["kept", "empty", "old"] = "kept"
    only: Literal["sent", "received"] | None = Field(None, description="for a link that fails one way")
    peers: str = Field("*", description="a glob of the processes, and `lab`, with which its links fail")
    rate: Chance = Field(0.1, description="for `flaky`: the share of messages that are lost, late or repeated")
    every: float | None = Field(None, ge=0.01, description="for a `pause` that stutters")
    active: float | None = Field(None, gt=0, description="it is paused for the first so many seconds of `every`")

    @model_validator(mode="after")
    def _stutters_sensibly(self) -> Self:
        stutters = self.kind == "pause" and self.every and self.active and self.active < self.every
        if (self.every or self.active) and not stutters:
            raise ValueError("every: only for a `pause`, and with an `active` that is shorter")
        return self

    def spells(self, duration: float) -> list[tuple[float, float]]:
        """When the process is failed, from and until."""
        end = self.ends_at(duration)
        if not (self.every and self.active):
            return [(self.at, end)]
        starts = (self.at + turn * self.every for turn in range(math.ceil((end - self.at) / self.every - 1e-9)))
        return [(start, min(start + self.active, end)) for start in starts]

    @property
    def is_total(self) -> bool:
        """Whether the process can do none of its work meanwhile."""
        return self.kind != "flaky" and self.peers == "*"

    @property
    def needs_simulator(self) -> bool:
        return self.only is not None or not self.is_total


OtherGear = UniformDscp | InBandCopies | ProcessorLimit
LabEvent = SwitchFault | HostTrouble | MirrorTrouble | Condition | RealGear | OtherGear | PfcStorm | Garbage
Event = Annotated[LabEvent | ProcessFailure | ProbingRule, Field(discriminator="kind")]


class Scenario(Strict):
    name: str = "unnamed"
    seed: int = Field(0, ge=0)
    duration: float = Field(gt=0)
    fabric: Shape | FabricFile
    cluster: Machines = Machines()
    probe_budget: float | None = Field(None, gt=0)
    nic_cap: int = Field(Probing().nic_cap, gt=0)
    classes: list[Literal["default", "storage"]] = Field(["default"], min_length=1)
    lossless: bool = Field(False, description="whether the system is told that the class `storage` is lossless")
    topology_mistakes: list[HostsSwapped] = []
    states_limits: bool = Field(False, description="whether the topology gives the limit of each `mirror_limit` event")
    topology_churn: Churn | None = None
    probing: Probing = Field(Probing(), description="the system's own settings, for experiments; no drill needs it")
    settings: dict[str, Any] = Field(
        {}, description="more sections for a real cluster's configuration, such as `notify`"
    )
    noise: Noise = Noise()
    record: Record = Record()
    events: list[Event] = []

    @property
    def system_probing(self) -> Probing:
        classes = {name: CLASSES[name] for name in self.classes}
        if self.lossless:
            classes["storage"] = classes["storage"].model_copy(update={"lossless": True})
        return self.probing.model_copy(
            update={"budget": self.probe_budget, "nic_cap": self.nic_cap, "classes": classes}
        )

    @property
    def localizers_each(self) -> int:
        """The localizer processes beside each analyzer."""
        needed = localizers_each(len(self.fabric.switches()), self.probing.cell_size, self.cluster.analyzers)
        return self.cluster.localizers or needed

    @property
    def lists_localizers(self) -> bool:
        """Whether a real cluster's configuration needs `more_localizers`, so that each process can be metered."""
        return bool(self.cluster.localizers) or len(self.fabric.switches()) > SWITCHES_PER_LOCALIZER

    @model_validator(mode="before")
    @classmethod
    def _null_means_default(cls, value: object) -> object:
        return {key: item for key, item in value.items() if item is not None} if isinstance(value, dict) else value

    @field_validator("fabric", mode="before")
    @classmethod
    def _shape_or_file(cls, fabric: object, info: ValidationInfo) -> object:
        """Picks the kind of fabric first, so that a mistake is told in terms of the one that was meant."""
        if isinstance(fabric, dict) and fabric.keys() & FabricFile.model_fields:
            given = FabricFile.model_validate(fabric)
            return FabricFile(file=((info.context or Path()) / given.file).absolute()) if given.file else given
        return fabric if isinstance(fabric, FabricFile) else Shape.model_validate(fabric)

    @model_validator(mode="after")
    def _probers_of_the_file(self) -> Self:
        if isinstance(self.fabric, FabricFile):
            probers = len(self.fabric.topology.probers)
            if "probers" in self.cluster.model_fields_set and self.cluster.probers != probers:
                raise ValueError(f"cluster.probers: the topology has {probers}")
            self.cluster = self.cluster.model_copy(update={"probers": probers})
        return self

    @model_validator(mode="after")
    def _has_both_classes(self) -> Self:
        if self.lossless and {*self.classes} != {*CLASSES}:
            raise ValueError("lossless: needs `classes: [default, storage]`")
        return self

    @model_validator(mode="after")
    def _names_exist(self) -> Self:
        for glob in self.fabric.unmirrored:
            if not self.fabric.matching(glob):
                raise ValueError(f"fabric.unmirrored: no switch {glob}")
        if self.topology_churn and not isinstance(self.fabric, Shape):
            raise ValueError("topology_churn: needs a fabric that is given by its shape, not by a file")
        for index, mistake in enumerate(self.topology_mistakes):
            for field, host in (("name", mistake.name), ("other", mistake.other)):
                if not (self.fabric.tier_of(host) == "host" and self.fabric.has(host)):
                    raise ValueError(f"topology_mistakes.{index}.{field}: no host {host}")
        for index, event in enumerate(self.events):
            if problem := self.problem_with(event):
                raise ValueError(f"events.{index}.{problem}")
            if event.at >= self.duration:
                raise ValueError(f"events.{index}.at: the drill is over by then")
        return self

    def as_yaml(self) -> str:
        """The scenario with only the fields that were given, and each event on one line."""
        fields = self.model_dump(mode="json", exclude_unset=True)
        events = fields.pop("events", [])
        lines = (
            f"  - {yaml.safe_dump(event, default_flow_style=True, sort_keys=False, width=999)}" for event in events
        )
        head = yaml.safe_dump(fields, default_flow_style=None, sort_keys=False, width=999)
        return head + "events:\n" + "".join(lines)

    def problem_with(self, event: Event) -> str | None:
        """What an event names that this fabric or cluster does not have, as `field: problem`."""
        shape, processes = self.fabric, self.cluster.names()
        match event:
            case SwitchFault() | LinkDown() | SwitchOff() | PlannedWork() | PfcStorm() if shape.matching(
                event.switch
            ) != [event.switch]:
                return f"switch: no switch {event.switch}"
            case PfcStorm(peer=peer) if peer not in shape.linked(event.switch) and not (
                shape.has(peer) and shape.tier_of(peer) == "host" and event.switch in shape.racks_of(peer)
            ):
                return f"peer: {event.switch} has no link to a switch or host {peer}"
            case SwitchFault(peer=str(peer)) if not shape.has(peer) and peer not in processes[: self.cluster.probers]:
                return f"peer: no switch, host or prober {peer}"
            case SwitchFault(direction="down", stage="egress") | SwitchFault(direction="up", stage="ingress") if (
                isinstance(shape, FabricFile) and event.switch in shape.empty_racks
            ):
                return f"stage: {event.switch} has no port that faces down, so no packet would meet this fault"
            case SwitchFault(chip=int(chip)) if not shape.has_chip(event.switch, chip):
                return f"chip: {event.switch} has no chip {chip}"
            case SwitchFault(member=int(member), peer=str(peer)) if member >= shape.members(event.switch, peer):
                return f"member: {event.switch} has {shape.members(event.switch, peer)} links to {peer}, counted from 0"
            case LinkDown() if event.peer not in shape.linked(event.switch):
                return f"peer: {event.switch} has no link to a switch {event.peer}"
            case RackExcluded() if not (shape.has(event.switch) and shape.tier_of(event.switch) == "tor"):
                return f"switch: no ToR {event.switch}"
            case ProberLoss() if event.prober not in processes[: self.cluster.probers]:
                return f"prober: no prober {event.prober}"
            case OnHosts(rack=str(rack)) if not any(shape.tier_of(name) == "tor" for name in shape.matching(rack)):
                return f"rack: no ToR {rack}"
            case OnHosts(host=str(host)) if not (shape.tier_of(host) == "host" and shape.has(host)):
                return f"host: no host {host}"
            case (
                MirrorTrouble()
                | Congestion()
                | Rebalance()
                | SwitchLimit()
                | ProcessorLimit()
                | MirrorMtu()
                | ChipDesign()
                | UniformDscp()
                | InBandCopies()
            ) if not shape.matching(event.switch):
                return f"switch: no switch {event.switch}"
            case ProcessFailure() if event.process not in (*processes, "store-leader", "all"):
                return f"process: no process {event.process}"
        return None


def load_scenario(path: Path) -> Scenario:
    return validate(read_data(path), Scenario, str(path), folder=path.parent)


def parse_event(fields: object, source: str) -> Event:
    """One event by itself, with the fields that it would have in a scenario."""
    return validate(fields, RootModel[Event], source).root
