"""The parts that a drain may rely on: seen to carry traffic, and shown not to lose it. No I/O."""

import numpy as np

from hopsight.base.records import Reason, Wait
from hopsight.repair.absences import UNPLACED_LOSS
from hopsight.repair.happenings import HEALTHY_ON_LINKS
from hopsight.repair.parts import Parts
from hopsight.repair.remains import Remains
from hopsight.repair.wiring import Place
from hopsight.topology.tiers import Tiers

HELD_BACK = Wait.maintenance.name, Wait.mirror.name, Wait.severity.name  # what a proved loss may still wait for
CLEAN_UPLINKS = *HEALTHY_ON_LINKS, Reason.members_untested


def relied_on(
    parts: Parts, tiers: Tiers, is_sound: np.ndarray, absent: dict[Place, str], loses_uplinks: np.ndarray, since: float
) -> np.ndarray:
    """Whether each part may be relied on, among those that nothing speaks against. `loses_uplinks` is for each switch,
    by this drain.

    A switch above the racks must be healthy but for what its alert names. A ToR itself matters only as a server's other
    way, so its ports must be measured. Loss on the links of a ToR with no mirror would get no alert, so they count only
    if the drain takes none of them.
    """
    picture, wiring, first_tor = parts.picture, parts.wiring, parts.wiring.fabric.first_tor
    is_fit = np.isin(picture.reasons, [*HEALTHY_ON_LINKS, Reason.alert_open])
    is_fit &= np.isin(picture.own_reasons, HEALTHY_ON_LINKS)
    is_tor = (np.arange(len(is_fit)) >= first_tor) & ~wiring.fabric.is_empty_rack  # a core is numbered among those
    is_fit[is_tor] = ((picture.floors()[1] < 1) & _serve_their_hosts(parts))[is_tor]
    is_so = is_sound & parts.carrying(since, unmirrored_too=~loses_uplinks)
    is_so[: len(is_fit)] &= is_fit & parts.is_in_sight
    if picture.restricted:  # a ToR's measure leaves out the ports that are probed less
        is_so[parts.ports] &= ~picture.restricted.restriction.is_apart
    is_losing = _lose_somewhere(parts, absent)
    is_so[parts.links] &= ~(_lose_unalerted(parts, absent) | (is_losing & loses_uplinks))[wiring.lower]
    is_in_doubt = parts.is_in_sight & ~np.isin(picture.own_reasons, CLEAN_UPLINKS)
    is_in_doubt = (is_in_doubt & ~_are_alerted_for_an_uplink(parts)) | is_losing
    is_in_doubt[:first_tor] = False
    is_so[parts.links][_best_uplinks(parts, tiers, is_so, is_in_doubt)] = False
    return np.asarray(is_so)


def _best_uplinks(parts: Parts, tiers: Tiers, is_there: np.ndarray, is_in_doubt: np.ndarray) -> np.ndarray:
    """The uplink with the most paths of each ToR that is not healthy. Any one may be lossy, so it is left out."""
    wiring = parts.wiring
    if not len(links := np.flatnonzero(is_there[parts.links] & is_in_doubt[wiring.lower])):
        return links
    upper = wiring.upper[links]
    paths = Remains(wiring, tiers, is_there).paths[upper] * wiring.cables[links] * is_there[upper]
    links = links[np.argsort(-paths, kind="stable")]
    return links[np.unique(wiring.lower[links], return_index=True)[1]]


def _serve_their_hosts(parts: Parts) -> np.ndarray:
    """For each ToR, whether it is healthy but for the ports that its notices name."""
    reasons, losing = parts.picture.own_reasons, [it for it in parts.picture.notices if it.kind == "last_hop_loss"]
    at_ports, as_a_whole = (_among(parts, [it.switch for it in losing if bool(it.ports) == has]) for has in (1, 0))
    return np.asarray((np.isin(reasons, CLEAN_UPLINKS) | ((reasons == Reason.last_hop_loss) & at_ports)) & ~as_a_whole)


def _are_alerted_for_an_uplink(parts: Parts) -> np.ndarray:
    """For each ToR: whether its alert names one of its uplinks, which shows that they have been compared."""
    number, claims = parts.wiring.fabric.number, (parts.alerts.last[switch].claim for switch in parts.alerts.open)
    return _among(parts, [claim.switch for claim in claims if any(part.peer in number for part in claim.all_parts)])


def _lose_somewhere(parts: Parts, absent: dict[Place, str]) -> np.ndarray:
    """For each switch, whether it is known to lose probes while nothing says on which of its links."""
    picture = parts.picture
    told = [notice.switch for notice in picture.notices if notice.kind in UNPLACED_LOSS]
    told += [place.switch for place, why in absent.items() if why == "faulty" and not place.peer]
    suspects = [each.switch for each in picture.suspects if each.waiting_for != Wait.losses.name]
    return _among(parts, told) | (_among(parts, suspects) & (picture.own_reasons == Reason.loss_not_located))


def _lose_unalerted(parts: Parts, absent: dict[Place, str]) -> np.ndarray:
    """For each switch, whether it loses probes while something keeps back the alert that would say on which links."""
    picture = parts.picture
    worked_on = [place.switch for place, why in absent.items() if why == "maintenance" and not place.peer]
    held = [each.switch for each in picture.suspects if each.waiting_for in HELD_BACK]
    return _among(parts, held) | (_among(parts, worked_on) & (picture.own_reasons == Reason.loss_not_located))


def _among(parts: Parts, names: list[str]) -> np.ndarray:
    number, is_so = parts.wiring.fabric.number, np.zeros(len(parts.wiring.fabric), bool)
    is_so[[number[name] for name in names if name in number]] = True
    return is_so
