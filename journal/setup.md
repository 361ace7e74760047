# Set-up without root, and the time to the first alert

`make demo` has 3 minutes in a fresh clone, and 40 s the second time. One run each, on four cores, with a fast link
to the package index:

| | |
| --- | --- |
| `make runtime`: the environment and etcd | 32 s |
| fresh clone to the demo's alert | 75 s |
| the second time | 29 s |

- The demo installs only `requirements.txt`. Every package is pinned, so pip runs with `--no-deps`, and with
  `--no-compile`. That alone [made every node slow to start](deadlines.md#libraries-without-bytecode), so `compileall` now follows, on every
  core. The times above are from before that.
- Numba compiles on one core, so `hopsight compile` gives the system's kernels and the lab's a process each. It runs
  before any node starts, or every node would compile the same code at once.
- Debian's Python may lack `ensurepip`, and a fresh machine may have no package lists. `scripts/toolchain.sh` then
  keeps its own lists and unpacks `python3-pip-whl` and `etcd-server` into `.tools/`. Tried as `nobody` on Debian 12,
  with both hidden and empty lists: 13 s. Not tried on Ubuntu.
