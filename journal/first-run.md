# The first run: cheaper compiling, and a wheel that comes compiled

Compiling the hot loops now takes 31% less CPU time, with the same results and speed. That is not enough for a first alert within 90 s on two cores.
So `make wheel` packs the demo's kernels into the wheel, from which the alert came after 39 and 49 s. From a git URL the aim is **missed**: 208 s.

All figures are from two cores of a virtual machine whose other cores were overloaded. The same work varied by a third from run to run, so only runs side by side are compared.

## The problem

`hopsight compile` took 281 s, for 459 s of CPU: the localizer 186, the analyzer 107, the prober 72, the lab 70 and the api nodes' lookups 25. That is about 1,500 compilations, of our 700 functions and of Numba's own.
The profile is flat. Of the analyzer's 114 s under a profiler, LLVM's passes took 30, machine code 15, the wrappers for Python and for C 13, and Python's collector 9. The rest is Numba's own Python.

## Options

Each row is the analyzer's kernels, in seconds of CPU. The rows after the second each build on it, and ran side by side with it.

| option | seconds | verdict |
| --- | --- | --- |
| as it was | 107 | |
| no machine code for a function that is only linked into others; no wrapper for C; a step's wrapper for Python only if Python calls it; one step for all constants; no passes set up for declarations; a rarer collector | 71 | **kept.** Side by side with the old code, and without the profiler: 76 against 110 |
| optimize a step only inside its callers | 65 | not kept: 8% for other machine code in every hot loop |
| no passes on single functions either | 66 | not kept |
| the row before last, at `NUMBA_OPT=1` | 61 | not kept |
| no optimization at all, for the demo | 56 | not kept. Even this leaves about 240 s for all kernels, or two minutes on two cores |
| compile only what the demo needs | not built | nearly all of it is needed. In the analyzer's profile, real interfaces, cells and bonds are about an eighth |
| **compiled kernels in the wheel** | none | kept. The wheel has 7.9 MB |
| compile while `pip install` builds from source | not built | it only moves the wait |

The parts of the second row were not timed one by one. By the profile the collector is 8%, the wrappers about 10%, and machine code about 8%.

A wrong guess: that LLVM's optimizer was the cost. With it switched off, half of the time remains.
Another: that on two cores the prober's kernels should follow the localizer's. The localizer's alone take as long as all the others (173 s against 201), so they get a process to themselves.
With that worse split, on a busier machine, the first alert from a git URL took 322 s.

## What was checked

- Four simulations logged the same proofs to the last digit. In two of them the lab's record, the outcomes and the alerts were compared too, and were the same but for the wall clock.
- `benchmarks/prober_throughput.py`, twice side by side: 144 and 146 ns a probe, against 147 and 157. The four simulations took 113 s of CPU, against 114.
- A function without machine code has no place for Numba's *environment*, which it needs to raise an error with a computed message. The environment is stored in its first caller instead. `tests/base/test_jit.py` fails without that.
- The wheel and a `git+file://` URL were each installed into a new environment, and `hopsight demo --once` reached its alert outside the checkout. The installs took about a minute, which is not counted above.

## What it costs

`base/linking.py` overrides private methods of Numba. It does so only for release 0.68, and a test fails when the pinned release changes.

The wheel's kernels serve one Python, one Numba and one llvmlite, on an x86 CPU with AVX2. Anything else compiles as before. Only `demo`, and `up` with a lab, use them: a real cluster compiles for its own CPU.
