"""What each site, trial and fault wishes for, the most urgent first; and from that, the orders for the probers.

Rates are probes a second. All of this only costs time or probes, and no verdict rests on it.
"""

import math

import numpy as np

from hopsight.cluster.experiments import BEFORE
from hopsight.localizer.experiments import design, doses, stems
from hopsight.localizer.experiments.design import MARKED, NO_CONTROL, UNMARKED, WISH
from hopsight.localizer.experiments.extent import Extents
from hopsight.localizer.experiments.faults import Faults
from hopsight.localizer.experiments.gear import COPIES, DECAP, LOUD, Gear
from hopsight.localizer.experiments.parts import PARTS
from hopsight.localizer.experiments.policers import FULL_SHARE
from hopsight.localizer.experiments.screen import HEADROOM, LOG_ROWS, NOISY, Screen
from hopsight.localizer.experiments.table import BACK, OUT, POOLED, REFINING
from hopsight.localizer.experiments.tags import ABOVE, BELOW, FOLLOW, OWN, REPLAY, ROUTED, SURVEY, tag_of
from hopsight.localizer.experiments.trials import PROMISING, Trials
from hopsight.localizer.experiments.verdict import Sort
from hopsight.plan.arms import ANY_PROBER, ARM
from hopsight.plan.rounds import EVERY_MS, NICS, SWITCHES, join
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE

TRIAL_RATE, SLOW_TRIAL_RATE = (
    24_000,
    5000,
)  # measured: for a trial that may show a fault; and one that lingers, or is loud
NEEDED_RATE = 10_000  # derived: the promised loss is then shown in a second. Beyond it a trial has no precedence
LOOK_RATE = 9000  # chosen: with the baseline, through a site that has lost a probe or two
FAINT_PROBES = 40_000  # derived: a loss that so many have not shown is too like what an unmarked twin meets on its way
FAINT_LOOKS = 16  # chosen: in the whole fleet at once, for faint loss
MARKED_WATCH_RATE, WATCH_RATE = 2500, 1300  # derived: for a noisy rack, as its baseline; to earn `healthy` in 5 s
LEAD_RATE, LEAD_S, MOST_LEADS = 10_000, 0.25, 16  # derived: the promised loss takes 2.5 of a lost loopback's repeats
FOLLOW_RATES, FOLLOW_LOSSES = (400, 3000), 2.5  # chosen: the least and most for a fault; the losses a second to aim for
POLICER_RATE = 130  # chosen: four long runs a second
REPLAY_RATE, REPLAY_S = 60, 8.0
LOOK_SCORE, PINNED_LOOK_MARGIN = 0.9, 4.5  # derived: one lost probe to a rack. A loopback has suspects at every hop
LOUD_RUNS = 70  # chosen: a trial that has lately lost so many needs no more probes, only time
LONG_SHARES = (
    0.1,
    0.65,
    0.95,
)  # chosen: of a trial's probes, as its losses lean to outages, neither way, and single ones
# Chosen: of marked probes to a rack, since only long runs show a policer; and below a loud fault, where only they can
# tell its losses from others.
WATCH_LONG_SHARES = 0.25, 0.6
TWIN_RATIOS = 2.0, 0.3  # chosen: an unmarked twin costs no copies; for a trial that has lost a probe, and before
UNMARKED_SHARE = 0.8  # chosen: of what the allowance for follow-up leaves beside the marked probes
MOST_WISHES, MOST_ARMS = 400, 4096
# Ranks, for `doses.py`; all chosen. A trial's and a look's go up from these, by one for so many of their log odds.
LOOK_RANK, TRIAL_RANK, EXTENT_RANK, WATCH_RANK, FOLLOW_RANK, ODDS_OF_RANK = 1, 1, 3, 2, 7, 2
LIKELY_RANK = 3.75  # derived: that of a trial whose score is near the screen's ceiling


class Dispatcher:
    def __init__(
        self, site: Site, gear: Gear, screen: Screen, trials: Trials, faults: Faults, extents: Extents
    ) -> None:
        self._site, self._gear, self._screen, self._trials, self._faults = site, gear, screen, trials, faults
        self._extents, self._dice = extents, np.zeros(1, np.int64)
        self._arms, self._owners = np.zeros(MOST_ARMS, ARM), np.zeros(MOST_ARMS, np.int64)
        self._scratch = np.zeros((doses.IS_NEEDED + 1, 3 * site.nodes + 2))
        self._shares = np.zeros((doses.GRANTED + 1, 2 * MOST_ARMS))
        room = 2 * MOST_ARMS, doses.MOST_LOADS
        self._loads = np.zeros(room, np.int32), np.zeros(room, np.float32), np.zeros(room[0], np.int64)

    def arms(self, scores: np.ndarray, watched: np.ndarray, others: np.ndarray, now: float) -> np.ndarray:
        """The first two are by site. `watched` has the rate that each needs whatever its score. `others` are WISH."""
        gear, site = self._gear, self._site
        stems.price(gear, self._screen.opens_at, now)
        tests = self._arms[: design.design_tests(gear, site.classes, self._arms, now, self._dice)].copy()
        wishes = join([self._of_faults(now), self._of_trials(scores, now), self._of_sites(scores, watched, now)])
        wishes = join([wishes, others, self._of_policers(), self._extents.wishes(EXTENT_RANK)])
        wishes = wishes[np.argsort(-wishes["rank"], kind="stable")[:MOST_WISHES]]
        count = design.design(
            gear, self._screen, self._trials.tables, wishes, self._arms, self._owners, now, self._dice
        )
        urgent, leads = join([self._replays(now), tests]), self._leads(now)
        arms, rates = join([urgent, self._arms[:count], leads]), site.rates
        own = wishes["rank"][self._owners[:count]]
        ranks = np.concatenate([np.full(len(urgent), doses.TOP_RANK), own, np.full(len(leads), LOOK_RANK)])
        self._shares[doses.PACE, : len(arms)], self._shares[doses.NEED] = 2**ranks, 1
        needs = np.where(wishes["is_marked"], NEEDED_RATE / wishes["rate"], 1)
        self._shares[doses.NEED, len(urgent) :][:count] = needs[self._owners[:count]]
        unmarked = UNMARKED_SHARE * site.scope.share * (rates.follow_up - rates.marked)
        kept = doses.share_out(
            gear,
            arms,
            LIKELY_RANK,
            float(unmarked),
            float(rates.marked),
            site.probing.nic_cap / 2,
            self._shares,
            self._scratch,
            *self._loads,
            self._dice,
        )
        return arms[:kept]

    def _wishes(self, sites: np.ndarray, role: int) -> np.ndarray:
        wishes = np.zeros(len(sites), WISH)
        wishes["node"], wishes["sending"], wishes["traffic"] = sites.reshape(-1, 3).T
        wishes["role"], wishes["port"], wishes["end"], wishes["chip"], wishes["is_marked"] = (
            role,
            NONE,
            NONE,
            NONE,
            True,
        )
        return wishes

    def _of_faults(self, now: float) -> np.ndarray:
        faults = [fault for fault in self._faults if self._gear.nodes["is_tried"][fault.node]]
        wishes = self._wishes(np.array([fault.site for fault in faults], int), FOLLOW)
        for wish, fault in zip(wishes, faults, strict=True):
            is_active, place = fault.is_active(now), fault.finding.place
            wish["rate"] = np.clip(FOLLOW_LOSSES / fault.finding.rate / (1 if is_active else 3), *FOLLOW_RATES)
            wish["rank"], wish["port"], wish["end"], wish["chip"] = (
                FOLLOW_RANK,
                fault.port,
                place.end,
                place.chip,
            )
        wishes["ways"], wishes["is_refining"] = 2, True
        # The rest of a long run shows which way a lost probe was routed.
        is_single = np.array([fault.finding.sort is Sort.random and fault.leg != OUT for fault in faults], bool)
        wishes["long_share"] = (self._gear.nodes["is_slow"][wishes["node"]] | is_single) & (wishes["sending"] == ROUTED)
        return wishes

    def _of_policers(self) -> np.ndarray:
        """Single probes that overrun a policer look like a fault. A few long runs beside them show what it is."""
        decap = self._gear.policers[DECAP]
        nodes = np.flatnonzero(
            (decap["load"] + decap["steady"] > FULL_SHARE * decap["limit"]) & self._gear.nodes["is_tried"]
        )
        wishes = self._wishes(np.outer(nodes, (1, 0, 0)), SURVEY)
        wishes["rate"], wishes["rank"], wishes["long_share"], wishes["ways"] = POLICER_RATE, doses.TOP_RANK, 1, 1
        return wishes

    def _of_trials(self, scores: np.ndarray, now: float) -> np.ndarray:
        gear, trials = self._gear, self._trials.tables.trials
        trials = trials[slots := np.flatnonzero(trials["stage"]).tolist()]
        sites = np.array([trials["node"], trials["sending"], trials["traffic"]], int)
        wishes, score, is_refining = self._wishes(sites.T, OWN), scores[tuple(sites)], trials["stage"] == REFINING
        is_likely = (trials["promise"] >= PROMISING) | (score > self._screen.opens_at - 1) | is_refining
        is_likely |= self._screen.faint_sites[tuple(sites)] > self._screen.opens_at - 1
        is_loud = trials["whole_runs"] + trials["cut_runs"] > LOUD_RUNS
        is_paged = [slot in self._trials.refined and self._trials.refined[slot].finding.is_critical for slot in slots]
        wishes["rate"] = np.where(is_likely & ~is_loud, TRIAL_RATE, SLOW_TRIAL_RATE) / (1 + np.array(is_paged, bool))
        odds = trials["promise"] + (np.where(is_refining, np.inf, score) - self._screen.opens_at + 3).clip(
            0, HEADROOM + 3
        )
        wishes["rank"] = TRIAL_RANK + np.where(is_paged, 2, odds / ODDS_OF_RANK)
        lean = np.sign((trials["cut_runs"] - 2 * trials["whole_runs"]).round()).astype(int)
        wishes["long_share"], wishes["ways"], wishes["is_refining"] = np.take(LONG_SHARES, lean + 1), 4, is_refining
        wishes["long_share"][
            gear.nodes["is_mute"][trials["node"]] & (trials["sending"] == ROUTED) & (trials["whole_runs"] < 0.5)
        ] = 1

        is_faint = self._trials.tables.gaps["probes"][slots].max(axis=(1, 2)) > FAINT_PROBES
        # A ToR's hosts need controls only once it is known where their probes are lost.
        controls, lost = (
            np.where((now < trials["twins_marked_until"]) | is_faint, MARKED, UNMARKED),
            self._trials.tables.gaps["promise"][slots] > 0,
        )
        at_hosts, is_eaten = (trials["sending"] == ROUTED) & (trials["node"] >= gear.first_tor), lost[:, OUT, BEFORE]
        has_lost_replies = lost[:, [BACK, POOLED]].any(axis=(1, 2))
        wishes["twins"] = np.where(at_hosts & ~is_eaten & ~has_lost_replies, NO_CONTROL, controls)
        wishes["twin_ratio"] = np.where(trials["promise"] > 0, *TWIN_RATIOS)
        needs_mirror = is_eaten & (trials["whole_runs"] > 0.5)
        wishes["uplinks"] = at_hosts * np.where(needs_mirror, MARKED, controls * has_lost_replies)
        return wishes

    def _of_sites(self, scores: np.ndarray, watched: np.ndarray, now: float) -> np.ndarray:
        """Looks and watches, which are unmarked wherever that shows anything."""
        gear, screen, nodes = self._gear, self._screen, self._gear.nodes
        least = np.array([max(2 * LOOK_SCORE, screen.opens_at - PINNED_LOOK_MARGIN)] * 2 + [LOOK_SCORE])[:, None]
        faint = screen.faint_sites * (self._trials.tables.slot_of == NONE) * nodes["is_tried"][:, None, None]
        faint *= faint <= screen.opens_at  # beyond that it only waits for a trial
        faint *= faint >= np.sort(faint[faint > least])[-math.ceil(FAINT_LOOKS * self._site.scope.share) :].min(
            initial=np.inf
        )
        is_urgent, scores = scores > least, np.maximum(scores, faint)
        tables, is_wanted = self._trials.tables, (scores > least) | (watched > 0)
        # Where copies are scarce a trial may have to wait for them. Meanwhile unmarked probes can clear its switch.
        is_scarce = np.isfinite(gear.policers["limit"][COPIES]).any()
        is_waiting = np.append(is_scarce & (tables.trials["promise"] < PROMISING), True)
        is_wanted &= is_waiting[tables.slot_of]
        sites = np.argwhere((is_wanted & (nodes["is_tried"] & (nodes["loss"] == 0))[:, None, None])[: gear.switches])
        wishes, (node, sending, traffic) = self._wishes(sites, OWN), sites.T
        score, is_routed = scores[node, sending, traffic], sending == ROUTED
        rack = (node - gear.first_tor).clip(0)
        is_noisy = (
            (now < nodes["noisy_until"][node]) | nodes["is_slow"][node] | (screen.rack_floors[rack, traffic] > NOISY)
        )
        is_noisy |= (watched[node, sending, traffic] >= MARKED_WATCH_RATE) & (screen.queued[rack, traffic] == 0)
        wishes["is_marked"] = np.where(
            is_routed, is_noisy | (node < gear.first_tor), nodes["cost"][node] >= stems.QUIET
        )
        part = np.choose(sending, (0, PARTS - 1, 3))
        look = (LOOK_RATE - screen.paces[node * PARTS + part, traffic]) * (score > least[sending, 0])
        wishes["rate"] = np.maximum(look / (1 + wishes["is_marked"]), watched[node, sending, traffic])
        looks = LOOK_RANK + (score - least[sending, 0]).clip(0, HEADROOM) / ODDS_OF_RANK
        is_watched = watched[node, sending, traffic] > 0
        wishes["rank"] = np.maximum(
            looks * is_urgent[node, sending, traffic], (WATCH_RANK + wishes["is_marked"]) * is_watched
        )
        wishes["rank"] += np.random.default_rng(int(self._dice[0])).random(len(sites)) / 10  # for turns at MOST_WISHES
        is_silent = (nodes["is_slow"] | nodes["is_mute"])[node]
        wishes["long_share"] = (is_routed & wishes["is_marked"]) * np.where(
            is_silent, 1, np.take(WATCH_LONG_SHARES, screen.rack_floors[rack, traffic] > LOUD)
        )
        wishes["ways"], wishes["is_single"] = np.where(is_routed & ~wishes["is_marked"], 1, 2), True
        return wishes[(wishes["rate"] > 0) & ~(wishes["is_marked"] & (tables.slot_of[node, sending, traffic] != NONE))]

    def _leads(self, now: float) -> np.ndarray:
        """The route of each loopback that has just been lost, many times more. That tests all its switches at once."""
        gear, logged = self._gear, int(self._screen.logged[0])
        rows = self._screen.log.take(np.arange(max(logged - 16 * MOST_LEADS, 0), logged) % LOG_ROWS)
        rows = rows[rows["wants_replay"] & (rows["at"] > now - LEAD_S)][-MOST_LEADS:]
        routes = np.where(np.arange(rows["path"].shape[1]) < rows["hops"][:, None], rows["path"], 0)
        is_ours = gear.nodes["is_tried"][routes.max(axis=1, initial=0)] & ~gear.nodes["is_stand_in"][routes].any(axis=1)
        arms = self._arms_for(rows[is_ours], LEAD_RATE, 1)
        arms["number"] = tag_of.py_func(arms["route"][:, 0], ABOVE, arms["traffic"].astype(int), SURVEY, 0, 1, 0)
        arms["large"], arms["prober"] = True, ANY_PROBER
        return arms

    def _replays(self, now: float) -> np.ndarray:
        """A black hole takes the same flows again."""
        found = [np.zeros(0, ARM)]
        for fault in self._faults:
            if fault.flows is None or fault.is_black_hole is not None or now - fault.found_at > REPLAY_S:
                continue
            (node, sending, traffic), rows = fault.site, fault.flows
            arms, level = self._arms_for(rows, REPLAY_RATE, 2), int(self._site.graph.level[node])
            arms["number"] = tag_of.py_func(
                node, sending, traffic, REPLAY, 1, rows["large"].astype(int), np.arange(len(rows))
            )
            arms["port"], arms["marked"], arms["foci"] = rows["port"], True, 1 << level + 2 * (sending == BELOW)
            if sending == ROUTED:
                path, levels = rows["path"], rows["outward_hops"].astype(np.uint32)
                is_pinned = ((path != NONE) | (np.arange(path.shape[1]) >= levels[:, None])).all(axis=1)
                is_pinned &= np.isfinite(self._gear.nodes["cost"][path[np.arange(len(rows)), levels - 2]])
                arms["kind"], arms["first"], arms["hops"] = (
                    NICS,
                    rows["nic"],
                    (levels - 1) * (is_pinned & (level == levels - 1)),
                )
                arms["foci"] |= 1 << 2 * levels - 1 - level
            found.append(arms)
        return join(found)

    @staticmethod
    def _arms_for(rows: np.ndarray, rate: float, run: int) -> np.ndarray:
        arms = np.zeros(len(rows), ARM)
        for name in ("hops", "prober", "traffic", "large"):
            arms[name] = rows[name]
        arms["route"], arms["kind"], arms["rate"], arms["run"], arms["every"] = (
            rows["path"],
            SWITCHES,
            rate,
            run,
            EVERY_MS,
        )
        arms["group"] = MOST_ARMS + np.arange(len(rows))
        return arms
