"""Following up a missing reply, from a lead to the marked bursts that are evidence.

The lost probe's flow is sent again, so it takes the same path, whatever that is. First unmarked, which is
cheap and clears most leads, with a few marked tracers that show the path. A lead that loses two more probes,
on a path that no known fault explains, is sent marked.
"""

from collections import Counter, deque
from random import Random

import numpy as np

from hopsight.messages import LOUD_SHARE, PATIENT_LOOKS_S, Order
from hopsight.plan import LOWEST_PORT, TRACER_TAG, Burst, Flow
from hopsight.prober.allowance import Allowance
from hopsight.prober.detours import detour
from hopsight.prober.heat import Heat
from hopsight.prober.known import KnownFaults
from hopsight.prober.leads import CONFIRM_DROPS, EVIDENCE_DROPS, GLANCE, PATIENT_DROPS, Focus, Lead
from hopsight.prober.purse import CONFIRMED, ORDINARY, SPARE, URGENT, Purse
from hopsight.rates import Rates
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import pick, tour_through

TRACERS, SHORTEST_BURST, QUICK_BURST = 4, 32, 4200  # probes
SIBLINGS, MOST_REROUTES, MOST_RETRACES, MOST_BURSTS, MOST_WAITING = 4, 3, 2, 600, 500
LEAD_LIFE_S, LEAD_GAP_S, EVIDENCE_GAP_S, INSIST_GAP_S, REROUTE_GAP_S = 2.0, 0.04, 0.2, 1.0, 0.5
LEADS_PER_S, PATIENT_PER_S = 3000, 40_000
FLOOD, FLOOD_SHARE = 24, 6e-5  # leads a second, and more for each scout; background loss makes a quarter of the latter
STIR_S, TWO_LEADS, MOST_TELLING = 1.0, 1.3, 5  # suspects fade, so two at one rack count for less than 2
WEAR_S, WORN_TURNS, WORN_GAP_S = 5.0, 4, 5 * EVIDENCE_GAP_S  # a place that has had many turns lately waits longer
SAME_CAUSE_S = 0.5  # leads that cross one switch within this long most likely have one cause, above their racks
QUIET, LOUD, DEAD, DEAD_TOUR = range(4)  # each sort of flow has its own turns at a place, so none takes another's


class Pursuit:
    def __init__(self, fabric: Fabric, rates: Rates, promised_loss: float, seed: int) -> None:
        self._fabric, self._promised_loss, self.random = fabric, promised_loss, Random(seed)
        probers = len(fabric.prober_address)
        self.purse = Purse(rates, probers)
        self._admissions, self._patience = Allowance(LEADS_PER_S, 0.1), Allowance(PATIENT_PER_S, 1.0)
        self._explained_racks, self._explained_tours = Allowance(4, 1.0), Allowance(0.5, 4.0)  # leads
        self._detours = Allowance(8, 1.0)
        self.known = KnownFaults(fabric)
        self.swamped = False  # loud known faults have raised more leads than can be followed
        self.counters: Counter[str] = Counter()
        self._orders: deque[tuple[float, Order]] = deque(maxlen=MOST_BURSTS)
        self._waiting: list[Lead] = []
        self._admitted_at, self._crossed_at = np.full((2, len(fabric)), -np.inf)
        self._heat = Heat(fabric)
        turns = len(fabric), DEAD_TOUR + 1  # for marked bursts
        self._marked_at, self._wear = np.full(turns, -np.inf), np.zeros(turns)
        self._stir = np.zeros(len(fabric))  # suspects at each rack in the last moments
        self._insisted_at: dict[int | frozenset[int], float] = {}
        self._rerouted_at = np.full(len(fabric), -np.inf)
        self._taken = self._shed = self._tested = 0  # since the last `age`: leads, leads and probes
        self._watch_rate = float(rates.rack_rate(np.diff(fabric.rack_start)).sum()) / probers
        self.followed = 1.0  # what each answered scout is worth, given how leads are being followed up
        self._pace, self._flooded = 1.0, False
        self.urgent = False  # a step towards an alert is waiting

    @property
    def idle(self) -> bool:
        return not self._orders and not self._waiting

    def order(self, order: Order, now: float) -> None:
        self._orders.append((now, order))
        self.urgent |= bool(order.bursts[0].tag)

    def repeat(self, focus: Focus, now: float) -> None:
        if evidence := [burst for burst in focus.bursts if burst.marked and burst.tag != TRACER_TAG]:
            self._orders.append((now, Order(evidence, focus.looks_s)))
            self.urgent = True

    def suspect(self, flow: Flow, now: float, loss: float = 0.0) -> None:
        """With a `loss`, the flow is already known to lose probes in the network."""
        place = int(self._fabric.nic_switch[flow.nic]) if flow.nic >= 0 else flow.waypoints[len(flow.waypoints) // 2]
        self.counters["suspects"] += 1
        self._stir[place] += flow.nic >= 0
        if (flow.nic >= 0 and place in self.known.losing) or now < self._admitted_at[place] + LEAD_GAP_S:
            return
        self._admissions.refill(now, self._pace)
        if len(self._waiting) >= MOST_WAITING or not self._admissions.spend(1):
            self.shed(1)
            return
        self._admitted_at[place], self._taken = now, self._taken + 1
        self._waiting.append(Lead(flow, place, now, list(flow.waypoints) or None, loss=loss))

    def shed(self, leads: int) -> None:
        self._shed += leads
        self.counters["leads_shed"] += leads

    def next_rounds(self, now: float) -> list[Focus]:
        """Long and lingering bursts get rounds of their own, so that they do not hold up the quick ones."""
        self._insisted_at = {turn: at for turn, at in self._insisted_at.items() if now - at < INSIST_GAP_S}
        for_explained = (self._explained_racks, self._explained_tours, self._detours)
        self.purse.refill(now, self._pace)
        for allowance in (self._patience, *for_explained):
            allowance.refill(now, self._pace)
        self._flooded, self.urgent = self._flooded or len(self._waiting) > 4 * FLOOD, False
        focus, quick, long, patient = Focus(), Focus(), Focus(), Focus(looks_s=PATIENT_LOOKS_S)
        lingering = self._take_orders(focus, now)
        waiting, self._waiting = sorted(self._waiting, key=self._promise_of, reverse=True), []
        for lead in waiting:
            if now - lead.born_at > LEAD_LIFE_S:
                self.shed(not lead.reroutes)
            elif len(focus.bursts) >= MOST_BURSTS or not self._advance(lead, patient if lead.insisted else focus, now):
                self._waiting.append(lead)
        for at, burst in enumerate(focus.bursts):
            (quick if burst.probes <= QUICK_BURST else long).add(burst, focus.leads.get(at))
        return [part.marked_first() for part in (quick, long, patient, *lingering) if part.bursts]

    def _take_orders(self, focus: Focus, now: float) -> list[Focus]:
        """Adds the localizer's bursts to `focus`, but returns apart those that are to be looked at later."""
        lingering: dict[tuple[float, ...], Focus] = {}
        while self._orders and len(focus.bursts) < MOST_BURSTS:
            ordered_at, (bursts, looks_s, dragging) = self._orders.popleft()
            purpose = "cross_checks" if bursts[0].tag else "starved_racks" if looks_s else "rechecks"
            reserve = SPARE if purpose == "starved_racks" else ORDINARY if dragging else URGENT
            if now - ordered_at < LEAD_LIFE_S and self.purse.pay(bursts, reserve, ordered=True):
                into = lingering.setdefault(looks_s, Focus(looks_s=looks_s)) if looks_s else focus
                into.bursts += bursts
                self.counters[f"marked_for_{purpose}"] += sum(burst.probes for burst in bursts)
        return list(lingering.values())

    def _promise_of(self, lead: Lead) -> tuple[bool, int, float]:
        """Where not all can be followed: a fault loses more of a burst than the background, and makes more leads."""
        signs = min(lead.lost, MOST_TELLING) + min(self._stir[lead.place], MOST_TELLING)
        return lead.loss > 0, round(signs), lead.born_at

    def _advance(self, lead: Lead, focus: Focus, now: float) -> bool:
        """Takes the lead's next step. False if it has to wait for its turn."""
        explained = self._explained(lead)
        if explained and not lead.insisted:
            return not self._insist(lead, now)
        if lead.loss:
            return self._gather(lead, focus, now, explained)
        if lead.patient or lead.tried >= self._length(CONFIRM_DROPS) * (1 + lead.lost):
            self._be_patient(lead, focus)
            return True
        tracer = [Burst(lead.flow, TRACERS, True, TRACER_TAG)] if lead.path is None else []
        confirm = Burst(lead.flow, self._length(CONFIRM_DROPS), False)
        # While the path is unknown, a flood of leads is most likely one known fault: spend little on each.
        if tracer and (lead.reroutes or self._flooded or not self.purse.probes.covers(confirm.probes, SPARE)):
            confirm = confirm._replace(probes=SHORTEST_BURST if lead.reroutes else min(GLANCE, confirm.probes))
        if not self.purse.pay([*tracer, confirm], SPARE if lead.reroutes or explained else ORDINARY):
            return False
        for burst in (*tracer, confirm):
            focus.add(burst, lead)
        return True

    def _explained(self, lead: Lead) -> bool:
        if lead.loss == 1:
            return self.known.explains_death(lead.path or [], lead.place if lead.flow.nic >= 0 else None)
        return self.known.explains_loss(lead.path or [])

    def _insist(self, lead: Lead, now: float) -> bool:
        """A known fault on the path may hide another. Try the same NIC or tour by other paths; where there are none,
        follow the lead all the same as far as a small allowance goes. Returns whether to go on with this one."""
        self.counters["leads_explained"] += 1
        if lead.flow.nic >= 0 and lead.place in self.known.losing:
            return False
        if lead.flow.nic >= 0 and lead.reroutes < MOST_REROUTES:
            if lead.reroutes or now >= self._rerouted_at[lead.place] + REROUTE_GAP_S:
                self._rerouted_at[lead.place], flow = now, lead.flow._replace(port=self._port())
                self._waiting.append(Lead(flow, lead.place, lead.born_at, reroutes=lead.reroutes + 1))
            return False
        # Racks take turns, and so do known faults, or a loud one's leads would take the whole allowance.
        # A loud one hides whatever shares a tour with it, so beside it each place has turns of its own.
        crossed = frozenset(self.known.losing.intersection(lead.flow.waypoints))
        turn = lead.place if lead.flow.nic >= 0 or not crossed.isdisjoint(self.known.loud) else crossed
        if lead.loss == 1 or turn in self._insisted_at:
            return False
        if lead.flow.nic < 0 and (way := detour(self._fabric, lead.flow.waypoints, self.known.losing, self.random)):
            if self._detours.spend(1):
                self._insisted_at[turn], flow = now, lead.flow._replace(waypoints=way)
                self._waiting.append(Lead(flow, lead.place, now, list(way), reroutes=1))
        elif (self._explained_racks if lead.flow.nic >= 0 else self._explained_tours).spend(1):
            lead.insisted, self._insisted_at[turn] = True, now
            lead.loss = self._promised_loss  # an unmarked burst would only show the known fault again
        return lead.insisted

    def _be_patient(self, lead: Lead, focus: Focus) -> None:
        """One much longer burst, for loss too quiet for the first. Paths with too many leads always get it."""
        burst = Burst(lead.flow, self._length(PATIENT_DROPS), False)
        if lead.patient or (lead.reroutes and not lead.lost):
            return
        if (self._heat.is_on(lead.path or []) or self._patience.spend(burst.probes)) and self.purse.pay([burst]):
            lead.patient = True
            focus.add(burst, lead)

    def _gather(self, lead: Lead, focus: Focus, now: float, explained: bool) -> bool:
        """Sends the flow marked, with others to the same rack: they tell a ToR's fault from its neighbours'."""
        turn = lead.place, _sort_of(lead)
        worn = self._wear[turn] > WORN_TURNS  # such as a rack whose hosts drop a few probes all the time
        if now < self._marked_at[turn] + (WORN_GAP_S if worn else EVIDENCE_GAP_S):
            return worn or turn[1] != QUIET  # the last turn may show nothing, and the next lead be a second away
        above = [s for s in lead.path or () if 0 <= s < self._fabric.first_tor and self._fabric.level[s]]
        alone = now - self._crossed_at[above].max(initial=-np.inf) > SAME_CAUSE_S
        # Known faults can hide in a path's gaps, as when an analyzer is lost. A ToR's own soon makes a second lead.
        if lead.loss < 1 and self.known.losing and -1 in (lead.path or [-1]):
            alone = self._stir[lead.place] > TWO_LEADS
            # Where late copies left the gaps, marking each such lead would make the analyzers later still.
            if not alone and lead.flow.nic >= 0 and lead.tried and lead.retraces < MOST_RETRACES:
                lead.retraces += 1
                focus.add(Burst(lead.flow, TRACERS, True, TRACER_TAG), lead)
                return True
        siblings = self._siblings(lead) if lead.flow.nic >= 0 and lead.loss >= self._promised_loss else []
        if not alone:  # under leaves that are all at fault, the bounce may be the only way to see the ToR's loss
            siblings = siblings[: self.known.losing.issuperset(self._fabric.above[lead.place])]
        bursts = [Burst(flow, self._length(EVIDENCE_DROPS, lead.loss)) for flow in (lead.flow, *siblings)]
        is_news = alone and self._promised_loss <= lead.loss < 1
        reserve = SPARE if worn or explained else CONFIRMED if is_news else ORDINARY
        if not self.purse.pay(bursts, reserve):
            return False
        self._marked_at[turn] = self._crossed_at[above] = now
        self._wear[turn] += 1
        self.counters["leads_marked"] += 1
        purpose = "explained_leads" if explained else "leads" if lead.loss >= self._promised_loss else "quiet_leads"
        self.counters[f"marked_for_{purpose}"] += sum(burst.probes for burst in bursts)
        focus.bursts += bursts
        return True

    def _siblings(self, lead: Lead) -> list[Flow]:
        fabric, tor = self._fabric, lead.place
        rack = tor - fabric.first_tor
        nics = range(fabric.rack_start[rack], fabric.rack_start[rack + 1])
        flows = [Flow(self._port(), lead.flow.payload, pick(nics, self.random)) for _ in range(SIBLINGS)]
        # With no egress copy, or if the ToR eats replies with their copies, only a bounce tells its loss from a host's.
        tour = tuple(tour_through(fabric, [tor], self.random))
        ways = (detour(fabric, tour, set(known), self.random) for known in (self.known.losing, self.known.loud))
        return [Flow(self._port(), lead.flow.payload, -1, next(filter(None, ways), tour)), *flows]

    def _length(self, drops: int, loss: float = 0.0) -> int:
        return max(SHORTEST_BURST, int(drops / max(loss or self._promised_loss, self._promised_loss / 4)))

    def _port(self) -> int:
        return self.random.randrange(LOWEST_PORT, 65536)

    def learn(self, lead: Lead, answered: np.ndarray, path: list[int] | None) -> None:
        """Takes in one unmarked burst."""
        seen = path or lead.path or []
        is_clear = self.known.losing.isdisjoint(seen)
        if is_clear and not lead.tried and not lead.reroutes:
            self._heat.add(seen)
        lead.path = seen
        replies, lost = lead.take_in(answered, self._heat.is_on(seen))
        self._tested += replies * is_clear
        self.urgent |= (lead.loss > 0 or lost > 0) and not self._explained(lead)
        self._waiting.append(lead)

    def retraced(self, lead: Lead, path: list[int] | None) -> None:
        """A flow keeps its path, so each tracer fills in some of the last one's gaps."""
        lead.path = list(map(max, path, lead.path)) if path and lead.path else path or lead.path
        self.urgent |= not self._explained(lead)
        self._waiting.append(lead)

    def age(self, seconds: float, congested: bool) -> None:
        """A congested wire makes false leads, and following those would congest it further."""
        self._pace = max(0.5, 0.7 * self._pace) if congested else min(1.0, self._pace + 0.25)
        self._stir *= np.exp(-seconds / STIR_S)
        self._heat.age(seconds)
        self._wear *= np.exp(-seconds / WEAR_S)
        # A lead that is shed wastes the scouts that found it, but a long burst on a clear path does their work too.
        # An average of shares, since a flood's counts would outweigh the calm after it for half a minute.
        worth = (self._taken + 4) / (self._taken + self._shed + 4) + self._tested / (self._watch_rate * seconds)
        self.followed += (min(2.0 if self._flooded else 1.0, worth) - self.followed) * min(1.0, seconds / 1.5)
        self._flooded = self._taken + self._shed > seconds * (FLOOD + FLOOD_SHARE * self._watch_rate)
        self.swamped = bool(self.known.loud) and (self.swamped or self._shed > seconds * FLOOD)
        self._taken = self._shed = self._tested = 0


def _sort_of(lead: Lead) -> int:
    if lead.loss == 1:
        return DEAD if lead.flow.nic >= 0 else DEAD_TOUR
    return LOUD if lead.loss >= LOUD_SHARE else QUIET
