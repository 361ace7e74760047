from itertools import pairwise, product

from hopsight.topology.routes import SOLO_VARIANTS, Tours, waypoints_of


def test_every_tour_follows_links_from_a_border_to_a_border(site):
    fabric = site.fabric
    for tour in map(waypoints_of, site.tours.table):
        assert fabric.level[tour[0]] == fabric.level[tour[-1]] == 0
        assert all(b in fabric.above[a] or b in fabric.below[a] for a, b in pairwise(tour))


def test_solo_tours_visit_their_switch(site):
    for row in range(len(site.fabric) * SOLO_VARIANTS):
        assert row // SOLO_VARIANTS in waypoints_of(site.tours.table[row])


def test_sweeps_cross_every_upper_switch_and_every_pair_of_chips(site):
    fabric, crossed = site.fabric, set()
    for tour in map(waypoints_of, site.tours.table[site.tours.sweeps[0].start :]):
        for entry, switch, leaving in zip(tour, tour[1:], tour[2:], strict=False):
            if entry in fabric.below[switch] and leaving in fabric.below[switch]:
                chips = fabric.chips.get(switch, {})
                crossed.add((switch, chips.get(entry, 0), chips.get(leaving, 0)))
    wanted = {
        (switch, *pair)
        for switch in range(fabric.first_tor)
        for pair in product(range(2 if switch in fabric.chips else 1), repeat=2)
    }
    assert crossed == wanted


def test_every_machine_builds_the_same_tours(site):
    assert (Tours(site.fabric).table == site.tours.table).all()
