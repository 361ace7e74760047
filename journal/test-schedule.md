# One test run that fills the machine

The suite is one pytest run with two workers for each core. Tests that run against the clock lease cores of their own.
Simulations run at idle priority in whatever time those leave. Both kinds start longest first.

## The problem

CI took 46 minutes and failed by chance. 2,206 tests ran on three workers, whole files at a time, and the simulations began only
after them. Three workers were all that the real-process tests tolerated, since they were unpinned and starved each other.

## Options

| option | result |
| --- | --- |
| more workers, unpinned | not tried again: it was the cause of the chance failures |
| one pinned worker for each core, with six cores kept for whole clusters | by arithmetic only: timed tests sleep most of the time, so their cores would idle while about 13,000 s of simulation waited |
| leases for timed tests, and simulations under `SCHED_IDLE` on all cores | chosen. A waking test preempts an idle-priority process at once |

## What it took

The first whole run, on 32 cores that eight other jobs were also using, took 21 min 58 s, for 278 CPU-minutes: a floor of 8.7 minutes.
All timed tests were over after about 6 minutes, and none failed for timing.

- A wrong guess: the review put the simulations at 6,900 s. They are nearly twice that, so they set the floor, and sharing stores
  among timed tests would gain nothing. That was not done.
- Workers grew to 2 GB each: a finished simulation is a few cyclic objects that hold large arrays, too few to start Python's collector.
  They now collect after each test.
- xdist starts a test only once the worker has its next one too, so each worker is dealt two groups, the second in reverse order.
- A module with a module-scoped fixture or a `@cache` stays on one worker, or its costly set-up would be repeated.

On an idle machine at `62fe8a07`, with about 3,450 tests, `bash .ci/run` took 15 min 39 s, set-up and lint included. That misses the aim of 12 minutes.
No timed test failed. The simulations that pin a seed are the fragile part: each change that moved the draws made about twenty of them fail.

## Tests that failed by chance

One run failed three tests whose names were lost: sixty expected failures were printed after them. Failures are now listed last.

| test | cause | mend |
| --- | --- | --- |
| `test_late_writes`, stores that are paused | SIGSTOP reaches one thread, and etcd's others ran on until that one got a core | `Supervisor.pause` waits for every thread |
| `test_given_up_requests`, thousands of connections | a real bug. On a quick core the pause lasted 0.17 s, under the 0.2 s that counts as one, and the request then queued for 1.6 s. 6 of 8 tries undid a later change | a standing queue at the listener counts as a pause |
| `test_slow_ledger`, no more connections than stores | the test closed each connection as it counted it, and gRPC opened another: 31 of 240 tries | it keeps them open: 0 of 240 |
| `test_ledger`, a watch that missed an event | by reading, not reproduced: a follower applied the event after the watch had begun, so it was not missed | a read at every store comes first |
| `test_quota`, brief seals | its five values of 0.5 MB shared one page of etcd's database. If a commit fell among them, the page was rewritten, and 4.0 to 6.6 MB counted as in use against a limit of 4 | the same 2.5 MB in 80 values: 2.7 to 3.0 MB wherever the commit falls |

Wrong guesses for `test_slow_ledger`: a full collection in the worker, and another test's client calling a reused port.

With the [quicker lab](lab-speed.md), two runs in fresh clones took 12 min 12 s and 10 min 17 s for the tests alone. Set-up and lint take about three more.

## In fresh clones, with and without root

| commit; user | cores | time | passed | skipped | expected failures | failed |
| --- | --- | --- | --- | --- | --- | --- |
| `ef7045aa`; root | 28 | 12:23 | 3,781 | 6 | 43 | 1: a stand-in in `test_held_messages` lacked a call that the real wire had gained |
| `335d0629`; `nobody`, with Debian's Python 3.11.2 | 32 | 10:30 | 3,735 | 44 | 44 | 1: `test_work_and_size` counted lines in any path with `/hopsight/`, so in a clone of that name it counted the tests' own |

Neither failure came by chance. Both tests were mended, with the same assertions, and passed by themselves.
`make demo` showed its alert without root. That Python's `tarfile` has no `filter`, which `make score` passed it until then.

## What is left to cut

At `148eb055` the tests took 11:38 for 335 CPU-minutes, nearly all of it simulations. Their profile is flat: the lab's forwarding is 9%, reading copies 7%, writing probes 6%,
and nothing else over 5%. So the suite gets quicker only as the system does.

| option | result |
| --- | --- |
| no collector while each of 64 workers loads the tests | it was 4.5 of 17 s. Kept |
| lint while the kernels compile | kept |
| Debian's Python, built with profile-guided optimization, in place of a plain build | 17% less for pure Python and 10% for small NumPy calls, but 1% for a simulation, in two pairs of runs. Not kept |
| keeping freed memory, as the nodes do; huge pages for `malloc` | 30.8 and 30.1 s for a simulation, against 30.0. Not kept |

With those, `bash .ci/run` passed three times running in fresh clones of `91ab07e6`'s code, on 32 cores. The tests took 11:25, 11:25 and 11:00, and set-up with lint about three minutes more.
On 4 cores `148eb055` passed in 80 minutes.

A run before those had 25 failures. Nearly all were simulations that pin a seed, after `3f222386` had moved every fabric's draws by mistake. So those tests pass partly by their seeds.

## Why it does not take ten minutes

A whole run of `a1a64c83` took 28 minutes for 5,666 tests, with most kernels already compiled. The machine had 32 virtual cores on 16 real ones, and other work took an eighth of it.
It was sampled every 3 s from its fifth minute on. It was 88 to 100% busy in every minute but the last, so no other order of the tests would help.

| what ran, in those 24 minutes | seconds of CPU |
| --- | --- |
| simulations | 26,000 |
| probers, analyzers and localizers | 3,600 |
| the timed tests' own workers and scripts | 2,800 |
| stores: guards and etcd | 2,000 |
| api nodes | 1,300 |

Ten minutes on that machine are 19,200 s. The simulations alone need more, and the same tests took 1.64 times the CPU that was recorded for them before. Shared cores explain some of that; how much was not measured.

| option | result |
| --- | --- |
| [cheaper compiling](first-run.md) | kept: 31% less, on the stretch in which no simulation can start |
| the durations recorded again | kept. Several tests of 90 s or more had none, and started last |
| a hot spot in the simulator | none. In eight tests drawn at random the lab's forwarding is 8%, weighing 9%, reading copies 5%, writing copies 5% and writing probes 4%. No other line has over 3% |
| Python's collector in simulations | a wrong guess: 0.1 s of a test's 25 |
| splitting the longest test, 647 s | no gain: it starts first, and the run had no tail |
| cutting the 18 simulations of 100 s or more | they are 3,400 s of 27,300. The rest is about 1,060 tests of 22 s on average, and a shorter run of those would check less |

So ten minutes needs a machine with twice the cores, or fewer simulations.

## A run that never ended

One CI run of `a1d2b46b` finished all but three of 4,349 tests and then waited until it was stopped. No test had a time limit, so its name is not known.
A worker holds only its group and, near that group's end, the next; so the hung test was most likely the third from last of a group. One such,
`test_stored_samples.py::test_queries_give_the_same_rows[37749f4b]`, ran `hopsight query` without a limit, and that command was then found to hang about once in 200 on busy cores.
It had hung once in an earlier independent test, and that lead was not followed.

Any test that takes 30 minutes now fails by name, with its stacks. That is pytest's own `faulthandler_timeout`: a signal or a timer would not do, since this hang kept the GIL.

## Reds after the fixes to 0.3.0

A whole run on `377678db`, on 21 cores, took 28.5 minutes: 5,852 passed, 77 failed as expected, and 15 failed.

| test | cause |
| --- | --- |
| `test_leaving`, eleven cases | its stand-in for a node lacked a new attribute |
| `test_work_and_size` | naming the small racks took work in proportion to the fleet, at every view |
| `test_what_is_said` | the new rule for [REG4](bugs/REG4.md) was too wide |
| one each in `test_distinct_pages` and `test_relay` | two races in the product: [PAGE30](bugs/PAGE30.md) and [PAGE31](bugs/PAGE31.md) |

One test failed once on overloaded cores, and was not traced: `test_after_a_loss::test_a_webhook_that_is_newer_than_the_backup_is_told_too`. By reading, it restores before both api nodes need have seen the alert. If so, the node that had not seen it owes the webhook an all-clear that it cannot know of, and the test is right to fail.

Two tests of `test_without_the_ledger.py` missed their 10 s once, with five suites on six cores, and passed on cores of their own. That was not traced either.
