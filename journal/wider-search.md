# Searching other wirings, operations and seeds

The campaigns drew only plain Clos fabrics, with small fleets' rules and an unchanging topology, and the last wrong alerts all lay elsewhere.
Seven new campaigns, a variant and a test option now search there. Old campaigns draw what they did, so their seeds keep their meaning.
The checks were made able to fail where they could not, and a sweep tells what is false from what is vague, missed or late.

## What is searched

| what | how | options that lost |
| --- | --- | --- |
| bundles, bonds, empty racks, probers in racks | a generated Clos is rewired, and the scenario holds the result | more fields in `Shape`: the lab's quick routes, the judge and the checks would each have to learn them. The sample files: too small for two faults at once |
| a large fleet's rules | the sweep sets `LARGE_FLEET` to 0 in each module, for one run | a setting: no operator should have it. One compiled loop read the constant, and its cache would have kept the 0; it is now told |
| probing rules | two events that only the simulator has. A pause counts as having no prober | |
| the tests' own simulations | `--reseed N` | copying their scenarios into a campaign: most are built by code |

The new campaigns have no policers, whose misses would bury the rest. Half the runs on other wirings lose a prober. A racked prober's pod is then unwatched, as the documents say; the promise has no such exception, so the faults there stay due.

## What the checks now refuse

- A drill fails on a traceback in any log, which every `inference_errors` writes.
- An all-clear for a lasting fault fails a drill too, even if that fault was not due, and from either end of a link. Before, only the simulator asked this, and only at the faulty end.
- `growth_is_said`: an update that becomes critical, or names a further link, must page. `growth_true`: no other may, without a further fault. At first 6 runs of 100 broke the second: [SRCH3](bugs/SRCH3.md).
- An expected failure must fail by the assertion that its file names. One of 39 was failing by a `ValueError`.

## The first sweep

Of the localizer of `37749f4b`, on seeds from 62000000. Runs, by the sorts of problem that they had:

| job | runs | false | unended | missed | vague | unreal | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bundles` | 20 | 5 | 0 | 7 | 1 | 4 | 12 |
| `bonds` | 20 | 7 | 1 | 2 | 0 | 2 | 10 |
| `empty-racks` | 8 | 3 | 1 | 0 | 0 | 0 | 1 |
| `racked-probers` | 8 | 2 | 0 | 5 | 3 | 2 | 5 |
| `cells` | 8 | 1 | 0 | 2 | 0 | 0 | 2 |
| `live-changes` | 8 | 0 | 0 | 0 | 0 | 0 | 2 |
| `probing-rules` | 8 | 1 | 0 | 0 | 0 | 0 | 2 |
| `production/large-fleet` | 8 | 3 | 0 | 5 | 0 | 0 | 8 |
| `loud/large-fleet` | 4 | 1 | 0 | 2 | 0 | 0 | 2 |
| `innocent/large-fleet` | 8 | 0 | 0 | 0 | 0 | 1 | 2 |

The first eight runs of `bonds` had a mistake in the campaign: the ToR that was off could be the faulty one itself. Two of its `unreal` and `missed` runs are that.

It found ALR1 and ALR3 again unaided, an exception ([SRCH1](bugs/SRCH1.md)), a false page under a large fleet's rules ([SRCH2](bugs/SRCH2.md)), and needless second pages.

After ALR1 to ALR4, the seeds 62000008 to 62000019 of `bonds` and `bundles` named no sound switch and called no faulty one healthy; five of those 24 runs still said something false. The mends had seen these seeds.

## The tests' simulations on one other seed

Of 790 tests, 38 failed these checks. About 16 of those do so by the test's own making: it patches the wire, removes the faulty switch, or names a host that the seed lacks. That count is by reading, since the run on their own seeds was cut short.
The others are leads, with `--reseed 1`, and four more seeds are still to be run:

| what was false | in `tests/lab/sim/` |
| --- | --- |
| a top switch that is off is paged as down ([SRCH4](bugs/SRCH4.md)) | `test_dead_twins`, `test_dead_or_shut` |
| a sound leaf is paged | `test_unlisted_switch`, `test_alert_life` |
| a whole switch's loss is put on one link | `test_above_the_pods` (2), `test_claims`, `test_simulation`, `test_below_a_drained_leaf` |
| a wrong rate, kind, part or probe | `test_stutters`, `test_total_loss`, `test_cut_off_pod` (2), `test_two_faults`, `test_unlisted_switch`, `test_fabric_files` |
| a notice without a cause | `test_fabric_files`, `test_below_a_drained_leaf`, `test_held_for_maintenance`, `test_sound_switches`, `test_unseen_deaths` |
