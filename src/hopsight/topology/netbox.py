"""Fetching a site from NetBox. `inventory.py` makes a topology of its rows."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pynetbox
import requests

from hopsight.base.inputs import BadInput
from hopsight.topology.inventory import ADDRESSES_IN_USE, Inventory, Row, Selection, ids_of
from hopsight.topology.rules import mistakes_in
from hopsight.topology.schema import TopologyFile

TIMEOUT_S, PAGE = 120, 1000
CABLE_FIELDS = "connected_endpoints,connected_endpoints_type,connected_endpoints_reachable"


class _OutOfOrder(Exception):
    pass


class _Impatient(requests.adapters.HTTPAdapter):
    def send(self, request: Any, *args: Any, **options: Any) -> Any:
        options["timeout"] = TIMEOUT_S
        return super().send(request, *args, **options)


@contextmanager
def _asking(url: str, token: str) -> Iterator[Any]:
    api = pynetbox.api(url, token=token)
    for scheme in ("http://", "https://"):
        api.http_session.mount(scheme, _Impatient())
    try:
        yield api
    except _OutOfOrder as error:
        raise BadInput(f"{url}: it does not list its rows in order of ID") from error
    except (pynetbox.RequestError, pynetbox.ContentError, requests.RequestException) as error:
        raise BadInput(f"{url}: {error}") from error
    except (AttributeError, LookupError, TypeError) as error:
        raise BadInput(f"{url}: its answer is not as NetBox's should be: {error!r}") from error


def _rows(endpoint: Any, fields: str, **filters: object) -> list[Row]:
    """All of an endpoint's rows. Each page begins after the last ID. By offsets, a row that went meanwhile would take
    another with it."""
    found: list[Row] = []
    while True:
        last = found[-1]["id"] if found else 0
        page = endpoint.filter(fields=fields, ordering="id", id__gt=last, limit=PAGE, offset=0, **filters)
        if not (more := [dict(record) for record in page]):
            return found
        if more[0]["id"] <= last:
            raise _OutOfOrder
        found += more


def _devices(api: Any, sites: list[str]) -> list[Row]:
    """The active devices in order of ID, each with the slug of its `site`."""
    fields = "id,name,role,platform,location,primary_ip4,primary_ip6,tags"
    found = {
        row["id"]: row | {"site": site}
        for site in sites
        for row in _rows(api.dcim.devices, fields, site=site, status="active")
    }
    return [found[number] for number in sorted(found)]


def by_tenant(url: str, token: str, sites: list[str], without_too: bool = False) -> dict[str, list[str]]:
    """The names of the active devices, by the slug of their tenant. It is empty for those without one."""
    found: dict[str, list[str]] = {}
    with _asking(url, token) as api:
        for device in _rows(api.dcim.devices, "id,name,tenant", site=sites, status="active"):
            if device["name"] and (device["tenant"] or without_too):
                found.setdefault(device["tenant"]["slug"] if device["tenant"] else "", []).append(device["name"])
    return found


def import_netbox(url: str, token: str, selection: Selection) -> tuple[TopologyFile, list[str]]:
    """The site's topology, and what was left out or guessed. The BadInput has a line for each thing to mend in
    NetBox."""
    with _asking(url, token) as api:
        devices = _devices(api, selection.sites)
        interfaces = _rows(
            api.dcim.interfaces,
            f"id,name,device,lag,bridge,mac_address,{CABLE_FIELDS}",
            site=selection.sites,
            cabled=True,
            enabled=True,
            mgmt_only=False,
        )
        addresses = _rows(
            api.ipam.ip_addresses,
            "id,address,role,assigned_object",
            **({} if selection.families[1:] else {"family": selection.families[0]}),
            status=[*ADDRESSES_IN_USE],
            assigned_object_type="dcim.interface",
        )
        # This filter also finds the devices of a role's child roles.
        switches = _rows(api.dcim.devices, "id", site=selection.sites, status="active", role=selection.switch_roles)
        management = _rows(api.dcim.interfaces, "id", site=selection.sites, mgmt_only=True)
        virtual = _rows(api.dcim.interfaces, "id,parent,bridge", site=selection.sites, kind="virtual", enabled=True)
        inventory = Inventory(selection, devices, interfaces, addresses, ids_of(switches), ids_of(management), virtual)
        inventory.tell_of_disabled(
            _rows(
                api.dcim.interfaces, f"id,name,device,{CABLE_FIELDS}", site=selection.sites, cabled=True, enabled=False
            )
        )
        described = inventory.topology()
    if problems := inventory.problems + _mistakes(described):
        raise BadInput("\n".join(f"{url}: {problem}" for problem in problems))
    return described, inventory.notes


def _mistakes(described: TopologyFile) -> list[str]:
    lines = []
    for mistake in mistakes_in(described):
        section, *rest = mistake.place
        switch = described.switches[int(rest[0])] if section == "switches" and rest else None
        name = switch.name if switch else rest[0] if rest else section
        if not mistake.problem.endswith("address: "):  # one that is missing has been told of
            lines.append(f"{name}: {mistake.problem}")
    return lines
