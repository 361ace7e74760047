"""These tests need a real NetBox, which `make netbox` starts. Each makes a site of its own, through its API."""

import itertools
import os
import secrets

import pynetbox
import pytest

from hopsight.topology.inventory import EXCLUDE_TAG, NO_MIRROR_TAG, PROBER_TAG
from hopsight.topology.schema import TopologyFile

collect_ignore_glob = [] if os.environ.get("HOPSIGHT_TEST_NETBOX") else ["test_*.py"]
AT_ONCE = 200


def named(endpoint, slug, **fields):
    return endpoint.get(slug=slug) or endpoint.create(**{"name": slug, "slug": slug} | fields)


def create(endpoint, rows):
    return [made for at in range(0, len(rows), AT_ONCE) for made in endpoint.create(rows[at : at + AT_ONCE])]


class Site:
    """A topology, entered as an operator would have it."""

    def __init__(self, topology: TopologyFile) -> None:
        self.api = api = pynetbox.api(os.environ["HOPSIGHT_TEST_NETBOX"], token=os.environ["NETBOX_TOKEN"])
        self.slug = f"site-{secrets.token_hex(4)}"
        maker, site = named(api.dcim.manufacturers, "maker"), named(api.dcim.sites, self.slug)
        model = named(api.dcim.device_types, "box", model="box", manufacturer=maker.id)
        roles = {role: named(api.dcim.device_roles, role).id for role in ("switch", "server")}
        self.tags = {tag: named(api.extras.tags, tag).id for tag in (PROBER_TAG, EXCLUDE_TAG, NO_MIRROR_TAG)}
        self._vrf = api.ipam.vrfs.create(name=self.slug).id  # the sites use the same addresses
        self.common = {"site": site.id, "device_type": model.id, "role": roles["server"]}
        switches = {switch.name: switch for switch in topology.switches}
        rows = [{"name": name, "role": roles["switch"]} for name in switches] + [{"name": n} for n in topology.hosts]
        rows += [{"name": name, "tags": [self.tags[PROBER_TAG]]} for name in topology.probers]
        self.devices = {device.name: device for device in create(api.dcim.devices, [self.common | r for r in rows])}

        numbers = {name: itertools.count() for name in self.devices}
        pairs = [
            (name, peer) for name in switches for peer in switches[name].ports if peer not in switches or name < peer
        ]
        cables = [[(name, f"eth{next(numbers[name])}") for name in pair] for pair in pairs]
        own = topology.probers | {name: switch.address for name, switch in switches.items()}
        addresses = {(name, "Loopback0"): address for name, address in own.items()}
        addresses |= {(host, f"eth{n}"): nic for host, nics in topology.hosts.items() for n, nic in enumerate(nics)}
        self.interfaces = {}
        self.add_interfaces(*dict.fromkeys([*itertools.chain(*cables), *addresses]))
        self.add_cables(*cables)
        self.add_addresses(addresses)
        macs = [{"mac_address": switch.mac} | self._on((name, "eth0")) for name, switch in switches.items()]
        primary = [
            {"id": m.assigned_object_id, "primary_mac_address": m.id} for m in create(api.dcim.mac_addresses, macs)
        ]
        api.dcim.interfaces.update(primary)

    def _on(self, end):
        return {"assigned_object_type": "dcim.interface", "assigned_object_id": self.interfaces[end]}

    def add_host(self, name):
        self.devices[name] = self.api.dcim.devices.create(self.common | {"name": name})

    def add_interfaces(self, *ends, **fields):
        kinds = {"Loop": "virtual", "bond": "lag"}
        rows = [
            {"device": self.devices[device].id, "name": name, "type": kinds.get(name[:4], "100gbase-x-qsfp28")} | fields
            for device, name in ends
        ]
        self.interfaces |= {
            end: made.id for end, made in zip(ends, create(self.api.dcim.interfaces, rows), strict=True)
        }

    def add_cables(self, *cables, **fields):
        def termination(end):
            return [{"object_type": "dcim.interface", "object_id": self.interfaces[end]}]

        rows = [{"a_terminations": termination(a), "b_terminations": termination(b)} | fields for a, b in cables]
        create(self.api.dcim.cables, rows)

    def add_addresses(self, addresses):
        create(
            self.api.ipam.ip_addresses,
            [{"address": f"{ip}/32", "vrf": self._vrf} | self._on(end) for end, ip in addresses.items()],
        )

    def unplug(self, end):
        self.api.dcim.cables.delete([self.api.dcim.interfaces.get(self.interfaces[end]).cable.id])

    def update(self, *names, **fields):
        self.api.dcim.devices.update([{"id": self.devices[name].id} | fields for name in names])

    def options(self):
        return ["--url", os.environ["HOPSIGHT_TEST_NETBOX"], "--site", self.slug, "--switch-role", "switch"]


@pytest.fixture
def site_of():
    return Site
