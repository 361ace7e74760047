"""What a survey found, for people and for programs."""

from collections.abc import Iterable

from pydantic import BaseModel, Field

from hopsight.topology.schema import Mirror, TopologyFile


class Finding(BaseModel):
    kind: str
    names: list[str] = Field(description="of switches, links or hosts")
    text: str
    change: str = Field("", description="empty if nothing need change")


class Report(BaseModel):
    works: dict[str, tuple[int, int]] = Field({}, description="for each test, how many passed and how many were tried")
    findings: list[Finding] = []
    mirrors: dict[str, Mirror] = Field({}, description="as measured, where the topology says otherwise")
    macs: dict[str, str] = Field({}, description="likewise")
    limits: dict[str, int] = Field({}, description="likewise, in copies a second, if they were measured")

    @classmethod
    def of_families(cls, reports: dict[int, "Report"]) -> "Report":
        """What was found in only one of several families says so."""
        if len(reports) == 1:
            return next(iter(reports.values()))
        joined = cls()
        for family, report in reports.items():
            joined.works |= {f"{test}, in IPv{family}": counts for test, counts in report.works.items()}
            joined.mirrors, joined.macs = report.mirrors | joined.mirrors, report.macs | joined.macs
            for finding in report.findings:
                if not all(finding in other.findings for other in reports.values()):
                    joined.findings.append(finding.model_copy(update={"text": f"in IPv{family}, {finding.text}"}))
                elif finding not in joined.findings:
                    joined.findings.append(finding)
        return joined

    @property
    def passed(self) -> bool:
        return not any(finding.change for finding in self.findings)

    def tally(self, test: str, results: Iterable[bool]) -> None:
        if outcomes := list(results):
            self.works[test] = sum(outcomes), len(outcomes)

    def add(self, kind: str, names: Iterable[str], text: str, change: str = "") -> None:
        """Adds a finding, or adds the names to one that has the same words."""
        if not (listed := list(names)):
            return
        if alike := next((each for each in self.findings if (each.kind, each.text) == (kind, text)), None):
            alike.names += listed
        else:
            self.findings.append(Finding(kind=kind, names=listed, text=text, change=change))

    def applied_to(self, described: TopologyFile) -> TopologyFile:
        measured = described.model_copy(deep=True)
        for switch in measured.switches:
            if found := self.mirrors.get(switch.name):
                switch.mirror = (switch.mirror or found).model_copy(update=found.model_dump(exclude={"limit"}))
            if switch.mirror and switch.name in self.limits:
                switch.mirror = switch.mirror.model_copy(update={"limit": self.limits[switch.name]})
            switch.mac = self.macs.get(switch.name, switch.mac)
        return measured
