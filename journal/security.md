# Security: who gets in, what it costs, and what the fuzzer found

Figures are from 4 cores of a busy 32-core machine, over loopback. docs/security.md says how to use all this.

## The problem

The first cut trusted its network. Anyone could acknowledge under any name, or write to etcd. A letter's header was
signed but its body was not: `tests/security/test_transport.py` flips a bit on the wire, and with encryption off the changed
letter was delivered.

## Decisions

- **Off loopback, refuse.** A warning in a log is not read. So the configuration fails, naming the port and the setting.
  One waiver, `trusted_network`, covers encryption; nothing waives tokens.
- **The gate stands in front of the whole application**, and the method decides the role. A dependency on each route
  would leave open whatever route someone forgets, and FastAPI reads a body before it runs one. `/metrics` and the
  console's routes were added later, and were closed without a line of their own.
- **Mail is encrypted with CURVE, under keys derived from the secret.** Signing bodies was not tried: it would hide
  nothing and need its own defence against replay. CURVE alone admits any caller who knows the inbox's public key, so a
  handler checks the caller's too. It runs with the heartbeats, so it needs no thread.
- **One authority, a certificate for each machine, no roles in them.** Every node writes the ledger, so telling nodes
  apart would need etcd's own users and key ranges. That is not built.

## CURVE is now always on

It began as a setting, with a signed header in its place when off. That header could be replayed: one recorded heartbeat
set back the clock reading that a prober echoes, and the live prober looked dead. So the signature and the setting are
gone. Each inbox has its own key, so that a connection cannot be diverted to another node, and a true heartbeat that
comes late no longer sets the reading back.

| message | signed header | CURVE |
| --- | --- | --- |
| 20 bytes | 20 us | 24 us |
| 20,000 bytes | 52 us | 74 us |
| 200,000 bytes | 129 us | 310 us |
| 2,000,000 bytes | 1,355 us | 3,225 us |

Those are the CPU of both ends together. CURVE adds 0.9 ms a MB: by arithmetic, a tenth of a core for 100 MB/s.

The health port stays open to anyone, since a router checks it. It read 320 packets a second, so junk filled its queue:
under 10,000 a second, 1 check in 30 was answered. It now reads up to 40,000, and answers all 30.

## What it cost as a setting

`benchmarks/mail_cost.py`: CPU of both ends together for one letter, the median of 3 runs.

| letter | plain | encrypted |
| --- | --- | --- |
| 20 bytes | 46 us | 50 us |
| 2,000 bytes | 54 us | 65 us |
| 200,000 bytes | 214 us | 556 us |

That is 1.7 ns a byte, or 34 ns a copy: by arithmetic, a third of a core for 10 million copies a second. The first run
said 1,638 against 2,014 us for the large letter, because it lacked the allocator settings that every node has and ran
on busier cores.

`first.yaml`, run alternately with and without `--secure`, twice each. The S3 server's own CPU is not counted.

| cores | stores | API | analyzers | probers | all |
| --- | --- | --- | --- | --- | --- |
| plain | 0.175, 0.184 | 0.038, 0.037 | 0.388, 0.397 | 0.138, 0.148 | 0.74, 0.77 |
| everything on | 0.217, 0.236 | 0.053, 0.056 | 0.413, 0.430 | 0.154, 0.152 | 0.84, 0.87 |

I expected the mail to be the cost. Half of it is etcd's TLS. The slower of the two alerts took 0.48 and 0.60 s plain,
and 1.11 and 0.80 s with everything on; four alerts each are too few to call that a difference. With everything on,
`store-failures` (4 of 4 faults, worst 1.3 s) and `crashes` (5 of 5, worst 7.3 s) also keep every promise, in one run
each. Nothing was measured with it at full scale.

`deploy/hopsight.yaml` was started once, by hand, on ten network namespaces with each machine's own keys. The ledger
formed, every node reported, batches were sealed, and `hopsight status` answered over HTTPS. There was no fabric or
bucket behind it. The units pass `systemd-analyze verify`, and have never been run by systemd.

## The fuzzer

`make fuzz` spoils true copies (ERSPAN 1, 2 and 3), replies, copy records and letters: 10 million inputs for each
parser, about 6 CPU-minutes in all. Bounds checking guards arrays, not packets, so in a receive buffer a parser could
read its neighbour unnoticed. Each packet therefore gets an array of its own. Most inputs are near misses: 24% of
spoilt copies and 35% of spoilt records still join a trace, and go on through the loops that judge it.

To test the fuzzer, I broke one check at a time: the TCP header's length, the payload's end by one byte, the prober's
number by one, and the checking in `wire/octets.py` itself. It caught all four within 60,000 inputs.

It found two faults.

1. **A letter of tuples inside tuples killed the process** with a segmentation fault: the C stack ran out before
   Python's recursion limit. It needed a valid header, which without encryption can be copied off the wire. Nesting is now limited to 8.
2. **A record that claimed to be a tour's reply** set a bit beyond the tour's last mirror point. That survived 10
   million inputs. Minutes later a new tally used the last bit as an index, and the short run in the tests failed on a
   write out of bounds. The join now refuses such a record. A clean run holds only for the code that it ran on.

## Forgery

`tests/security/test_forgery.py` simulates one fault twice, the second time with some 137,000 packets from an attacker
who knows every flow: replays of any age, guessed tokens, changed ports, and strangers' addresses. Every outcome, and
each alert's time and evidence, must be the same. At first the alert came 1.2 ms sooner. The cause was not belief in a
forgery, since guessed tokens alone did it too: any extra record wakes its owner early. The test now lets copies wait
for the owner's next tick in both runs, and still demands equality. An attacker who alters a packet while its token is
live is not stopped, and cannot be without switches that sign their copies.

## What listened, and what called out

A test lists every socket of a running cluster. It found two that were not on loopback. The lab's health check had let
the kernel bind it to 0.0.0.0. And Amazon's library inside pyarrow called 169.254.169.254, eight times for one
opening of the archive, although it had a key, a region and an endpoint. `AWS_EC2_METADATA_DISABLED` stops that, in the lab
and in `deploy/archive.env`. SeaweedFS reports usage to its makers by default, so the lab switches that off.
