# The first version

Commit `4f43c7c`, the yardstick for later ones. Every steady probe is marked, with a 512-byte payload.

| measured | result |
| --- | --- |
| `first.yaml`, its own seed and 21, 22, 23 | all pass; worst alert 1.8 s; 0.56 to 1.06 cores |
| `quiet-loss.yaml`, the same | all pass; worst alert 2.0 s; 1.86 to 2.35 cores |
| `make bench`, three runs on a quiet 32-core machine | 2.43, 2.49, 2.55 cores; p50 0.43, 0.64, 0.58 s; worst 2.5, 2.4, 5.4 s |
| `make demo` in a fresh clone on 4 cores | first alert after 75 s, and 29 s the second time |

The drills ran on 8-core virtual machines, on the same code two documentation commits earlier; the demo some commits
before that. At this commit `make test` fails one of 264 tests on a machine with 8 cores or more: a lab test counted
on one worker for each prober. It was corrected soon after.
