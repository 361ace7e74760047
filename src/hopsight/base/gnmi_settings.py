"""The configuration's `gnmi` section."""

import re
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import AfterValidator, Field, model_validator

from hopsight.base.inputs import Strict

STEP = re.compile(r"/([\w:.-]+)((?:\[[\w:.-]+=[^\[\]]+\])*)")
KEY = re.compile(r"\[([^=]+)=([^\]]+)\]")
INTERFACE = "/interfaces/interface[name=*]"


def steps_of(path: str) -> list[tuple[str, dict[str, str]]]:
    """Each element of a path such as /interfaces/interface[name=*]/state, with its keys."""
    if not re.fullmatch(f"(?:{STEP.pattern})+", path):
        raise ValueError("expected a path such as /interfaces/interface[name=*]/state/counters/out-discards")
    return [(name, dict(KEY.findall(keys))) for name, keys in STEP.findall(path)]


def _checked(path: str) -> str:
    steps_of(path)
    return path


def _of_each_interface(path: str) -> str:
    if next(([*keys.values()] for _, keys in steps_of(path) if keys), None) != ["*"]:
        raise ValueError("its first key must be the interface, given as `*`")
    return path


def _with_port(address: str) -> str:
    found = re.fullmatch(r"(?:[\w.-]+|\[[0-9a-fA-F:.]+\]):(\d{1,5})", address, re.ASCII)
    if not (found and 0 < int(found[1]) < 65536):
        raise ValueError("expected HOST:PORT")
    return address


CounterPath = Annotated[str, AfterValidator(_of_each_interface)]
HostPort = Annotated[str, AfterValidator(_with_port)]


class CounterPaths(Strict):
    """The gNMI paths of a port's counters. Any may be null, for switches that lack it. The values under further keys,
    such as priorities, are added up."""

    received: CounterPath | None = f"{INTERFACE}/state/counters/in-unicast-pkts"
    fcs_errors: CounterPath | None = f"{INTERFACE}/state/counters/in-fcs-errors"
    discards: CounterPath | None = f"{INTERFACE}/state/counters/out-discards"
    pauses: CounterPath | None = f"{INTERFACE}/ethernet/state/counters/in-mac-pause-frames"


class Gnmi(Strict):
    gnmic: list[HostPort] = Field([], description="gnmic's gNMI servers; without any, each switch is asked itself")
    target: str = Field("{name}", description="gnmic's name for a switch, or its HOST:PORT; from {name} or {address}")
    targets: dict[str, str] = Field({}, description="the same for the switches that do not follow that pattern")
    ca_file: Path | None = Field(None, description="trust this authority instead of the system's")
    certificate: Path | None = None
    key: Path | None = None
    username: str | None = Field(None, pattern=r"^[!-~]+$")
    password_file: Path | None = None
    # Gains a feed without certificates; there is no figure to measure. Off because anyone on the way could then read
    # the password and forge link states. Turn it on for a gnmic on loopback, or a trusted network. journal/gnmi.md
    insecure: bool = Field(False, description="do without TLS")
    # Gains no page for a switch that is off, and one cause for a dead one. Off because uplinks that fail also silence a
    # switch that is managed through them. Turn it on if gNMI goes by the management ports. journal/gnmi.md
    out_of_band: bool = Field(False, description="gNMI does not cross the links that are probed")
    sign_of_life: Annotated[str, AfterValidator(_checked)] = "/system/state/current-datetime"
    sample_s: float = Field(2, ge=0.5, le=60, description="how often each switch sends that leaf")
    lacp: bool = Field(True, description="whether the switches have OpenConfig's LACP model")
    counters: CounterPaths = CounterPaths()
    origin: str = ""
    encoding: Literal["json", "json_ietf", "proto"] = "json_ietf"

    @model_validator(mode="after")
    def _complete(self) -> Self:
        for one, other in (("certificate", "key"), ("username", "password_file")):
            if bool(getattr(self, one)) != bool(getattr(self, other)):
                raise ValueError(f"{one}: give both `{one}` and `{other}`, or neither")
        if self.insecure and (self.ca_file or self.certificate):
            raise ValueError("insecure: cannot go with `ca_file` or `certificate`")
        if set(re.findall(r"\{.*?\}|[{}]", self.target)) not in ({"{name}"}, {"{address}"}):
            raise ValueError("target: needs either {name} or {address}")
        called = {f"targets.{name}": target for name, target in self.targets.items()}
        if self.target != "{name}" or not self.targets:
            called["target"] = self._filled("x", "x")
        for field, target in () if self.gnmic else called.items():
            try:
                _with_port(target)
            except ValueError:
                raise ValueError(f"{field}: without `gnmic` it must be HOST:PORT, as in {{name}}.mgmt:6030") from None
        return self

    def target_of(self, name: str, address: str) -> str | None:
        """A switch's gNMI target; None if it has no address to call."""
        if name in self.targets:
            return self.targets[name]
        if self.gnmic:
            return self._filled(name, address)
        try:
            return _with_port(self._filled(name, f"[{address}]" if ":" in address else address))
        except ValueError:
            return None

    @property
    def addresses(self) -> list[str]:
        """All the addresses that are called, with a pattern's fields left as they are."""
        return self.gnmic or [*self.targets.values(), *[self.target] * (self.target != "{name}")]

    def _filled(self, name: str, address: str) -> str:
        return self.target.replace("{address}", address).replace("{name}", name)

    def anchor(self, folder: Path) -> None:
        for field, value in self:
            if isinstance(value, Path):
                setattr(self, field, folder / value)
