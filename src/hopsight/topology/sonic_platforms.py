"""Which make of chip a SONiC switch has, by the name of its platform. A set-up for another make can restart it.

The names are those of the folders under `device/` in sonic-buildimage, by their `platform_asic`.
"""

import re

from hopsight.base.inputs import BadInput
from hopsight.topology.systems import System

OWN_SYSTEMS: dict[System, re.Pattern[str]] = {
    "sonic-spectrum": re.compile(r"-(mlnx|nvidia)_"),
    "sonic-tofino": re.compile(r"wedge100bf|as9516|arista_7170|ingrasys_s9[12]80|aurora_(610|710|750)|osw1800"),
}
JERICHO = re.compile(r"arista_7(280|500|800)|nexthop_5|ixr7250")
VIRTUAL = re.compile(r"-kvm_")  # it takes the set-up of any make


def system_for(platform: str, given: System | None) -> System:
    """The system whose set-up suits the platform. One that is `given` must be that, if the platform is known."""
    if not platform or VIRTUAL.search(platform):
        return given or "sonic"
    own: System = next((system for system, names in OWN_SYSTEMS.items() if names.search(platform)), "sonic")
    if given not in (None, own):
        raise BadInput(
            f"its platform is {platform}, and the set-up for {given} can restart such a switch. Give it `os: {own}`"
        )
    return own


def can_police_mirrors(platform: str) -> bool:
    return not JERICHO.search(platform)
