# Shorter tests

A simulation ends where its test stops reading. Working days that guard no single fix run in `make days`, which `make score` ends with, and not in `make test`.
Set-up overlaps with itself and with the stores' tests. The simulator itself is no faster: its profile is flat.
Ten minutes on 32 cores was the aim. By the sum of the CPU times below it is not reached; no whole run on an idle machine was timed for this entry.

## The problem

`make test` took 19 to 23 minutes. By the recorded durations, 66 simulations were 15,500 s of 34,900.

**Those durations misled.** They were by the clock, and the longest simulations start first, at idle priority, beside all the timed tests. Their CPU time was about a quarter of that.
The 978 tests that simulate took 16,500 s of CPU on a crowded machine, and the 66 about 5,000. Simulations' durations are now CPU times.
The timed tests lease about 20,000 core-seconds, which is 10.4 minutes of 32 cores by itself. In a sample of 58 they used about 37% of what they leased.

## What each change gained

| change | gain |
| --- | --- |
| one BLAS thread, as the command has. Long dot products in the shadows' code woke 32 threads, which then spun | 346 s of CPU became 48 in one test, and 267 became 48 in another |
| 88 tests end where they stop reading | not measured in all. Each loses up to 13 s of virtual time, of 20 to 75 |
| 16 tests of whole days moved to `make days` | about 1,800 s of CPU |
| four tests of many seeds were cut; see below | about 530 s |
| the two installs, and the system's packages, run side by side | 24 s and 18 s now overlap |
| lint and the stores' tests run while the kernels compile | the localizer's kernels take 105 s on one core, during which no test ran |
| the end of the localizer's kernels compiles in a process of its own | about 30 s of those 105, by the kernels' own times |
| the tests' bytecode is made once | each of 64 workers loaded the tests in 18.6 s of CPU, and now does in 8.2 |
| a cached function no longer ties its module to one worker | the longest group was 735 s by the clock |

## What did not help

| option | result |
| --- | --- |
| a quicker simulator | of 36 tests' time the lab has 28%: forwarding 9, writing copies 5, and nothing else over 3. The product's largest are writing probes, reading copies and weighing, at 5 each |
| Debian's optimized Python | the same to 2%, at once on one core |
| huge pages for `malloc`, with Python's objects in them | 0 to 2% |
| running a repeated scenario once | all repeats together are 200 s |
| fewer seconds after every scenario | **it would hide bugs.** Without [N831](bugs/N831.md)'s fix, the false page comes 1.5 s after the scenario has ended |
| timed tests that share their cores | not tried on a whole run. The CPU time of all tests is as near the limit as the leases are, and sharing was once the cause of chance failures |

## Cuts that cannot change a verdict

A run is the same up to any second whether or not it goes on. So where a test reads nothing after that second, `run(until=...)` gives the same verdict on any code, with or without its fix.
Those tests were read one by one, and were not run with their fixes taken out. They do lose the new checks for false statements after the cut.

## Other cuts

| test | now | without its fix |
| --- | --- | --- |
| `test_claims`, a ToR beside one leaf's link and its other leaf | 40 seeds until second 2, where it had 12 for 21 s. The old form is in `days/` | fails without [N248](bugs/N248.md)'s. **The old form passed.** Neither form was seen to fail without [N960](bugs/N960.md)'s |
| `test_stutters`, faults beside a lossy prober | its last three seeds end when the pages are due | fails without [N460](bugs/N460.md)'s |
| `test_old_leads`, two working days | one small run, in which the counts are made to suggest the sound leaf. The days are in `days/` | fails without [K16](bugs/K16.md)'s, on four seeds of four. Of the two days, one did |
| `test_on_some_seeds`, a chip behind policed mirrors | each seed ends at its page, or when that is due | still fails for lateness, at the same seed ([LOUD16](bugs/LOUD16.md)) |
| `test_on_some_seeds`, that chip is not told as a link | the same 30 seeds, beginning with one that failed | it still failed for its link. [DET1](bugs/DET1.md) has since been mended, so all 30 run |

A cut of `test_two_faults`' six seeds of a chip was taken back: one seed's alert widens only after second 14, so the test would have asked for more.
Small runs of a dead leaf showed K16 on half of their seeds at one commit, and on none 30 commits later. So that test forces the state.

## Moved to `make days`

| days | why they guard no single fix |
| --- | --- |
| `steady-loss`, `whisper`, `every-kind`, `production:9300013` | no fix was made for them. `every-kind` is one of [N124](bugs/N124.md)'s two expected failures |
| `fault-long-over`, `border-dies` | their fix was in a decider that is gone |
| `policed-working-day`, `production:7100022`, `production:61000013` | their fixes have tests of their own: [N243](bugs/N243.md), [N875](bugs/N875.md), [N771](bugs/N771.md), [ALR8](bugs/ALR8.md). That is by their files; it was not run |
| `production:61000035` | it passed without [ALR10](bugs/ALR10.md)'s fix |
| `real-gear:63200002` | it passed without [PILE1](bugs/PILE1.md)'s rule for a mirror that was not measured |
| `production:61000033`, three chips | the first passed without [ALR9](bugs/ALR9.md)'s test of each link |

**Fixes that no test was seen to guard,** before or after these changes: those of ALR10 and N960, that rule of PILE1, and [N624](bugs/N624.md)'s, whose two tests pass without it.
Of the two scenarios for a count that is misled, only `leaf-known-on-one-link` fails without its fix.

## One whole run

`make test` ran in a fresh clone of `716d08d2`, beside a full-size drill and at a load of 130: 5,100 tests in 30 min 39 s. That shows that the overlapped set-up works, and nothing about the time.

## Not cut

About 30 tests still take 40 to 200 s of CPU. Most assert that nothing false is said in the whole run, so any cut would ask less of them.
