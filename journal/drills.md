# Running and checking drills

All figures are from one 32-core machine that was running other work on its other cores.

## Cutting a node off without root

A `cut` must stop a running node from reaching anything, and the system may have no hook for it. Firewall rules and
network namespaces need privileges, and SIGSTOP is another failure altogether. So in a scenario that has a cut, and only
there, every advertised TCP port is a relay in the runner, and the lab cuts the UDP side. The relay holds bytes and closes
nothing, as a dead link does. A connection opened during a cut is dropped when it heals, since it would never have opened.

Every node calls from 127.0.0.1, so the relay has to ask who owns the calling socket.

| way | time for one question | in `crashes.yaml` |
| --- | --- | --- |
| psutil, which parses `/proc/net/tcp` | 34 ms for each process, with 795 sockets on the machine | on 4 cores: from 3 s into the cut of one analyzer, *every* node lost the ledger; 1,511,073 probes had no outcome |
| one `sock_diag` lookup, and the node's `/proc/PID/fd` | 2 ms in all | on 8 cores: only the analyzer that was cut lost the ledger; passed |

The wrong guess was that new connections are rare during a cut. The ledger's client opens one after each timeout, each
new one waited for a scan under one interpreter lock, and that wait caused the next timeouts. The two runs also differ in
cores, so the table alone does not isolate the cause; but in the first, nothing timed out before the cut.

The relay is not free: the runner used 0.17 to 0.28 cores in `crashes.yaml`, which is counted neither as system nor as
lab. Take cost figures from drills without a cut.

At 12,000 switches that relay [hung](bugs/OUT12.md): it had two threads for each connection, in the runner's own process. It is now an event loop in a process of its own.

| option | CPU for a message of 20 kB, over 600 connections, on one core | |
| --- | --- | --- |
| threads in the runner | 48 µs | on one core they do not fight for the interpreter's lock; in a full-size drill they took 1.5 cores |
| asyncio | 39 µs | |
| **uvloop** | 31 µs | a cut means what it did. In a full-size drill it takes 0.6 of a core, of 32 |
| firewall rules in a network namespace | not built | free, but needs root, so a second mechanism would remain for everyone else |
| filters on the nodes' own sockets, through `pidfd_getfd` | not built | a listener cannot tell a cut node's new call from any other |

## No process left behind

The kernel's parent-death signal reaches neither etcd, which is a grandchild, nor anything else that a node starts. Each
process group has a shell beside it that reads a pipe from the supervisor and kills the group when the pipe closes. It
stands outside the group, because a paused group could not kill itself.

## Ports

A killed node must find its port free when it returns, so ports come from outside the ephemeral range. A cluster holds
blocks of 64 by binding abstract Unix sockets named after them, which the kernel frees however the process ends.

## Stamps that the runner cannot delay

Alerts, outcomes and coverage are each followed by a process of its own, which writes its file as it goes. Each event has
a thread. In a trial with seven events, all began within 23 ms of their time; the slowest had to find the leading store.

## The checks

They take arrays, not files, so the simulator uses them too. They are stricter than the promises' letter in two ways: a
repeated alert event is an error even if unchanged, and a switch's states must follow firing, acknowledged, resolved.
Checking a made-up record of 25.6 million probes took 9.5 s, nearly all of it for the outcomes.

## What the first runs found

- With an idle ledger, killing everything just after a store had rejoined left the ledger down for good. etcd had saved
  the promotion in its log but not that it was committed, so the store restarted as a learner, and the bare majority that
  the guards start could not elect. A promoted store now makes one more write before it counts itself a voter.
- `crashes.yaml` and `store-failures.yaml` do not fit in 4 cores with their lab: over 90% of probes waited more than 20 ms
  to enter the fabric, and alerts were missed well before any cut. `hopsight drills` therefore gives each drill 8.
- The first `hopsight chaos --failures 28 --clusters 2` lost, repeated and changed no outcome or alert, and raised no false
  one. It did miss one of six faults: with seed 2, 0.1% `up`, `ingress` loss on a ToR, which began while an analyzer was
  paused and just after a prober's cut had healed. The ToR was reported `partial`, and never alerted.
