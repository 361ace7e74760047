# Pausing and limiting the probes

The operators' controls are one record in the ledger, and each batch is committed on condition that the record is unchanged.
The API confirms a change 0.6 s after its commit, so every batch planned without it has expired 2 s after the answer.
Probers leave out what is excluded, the API lays the reasons over the views, and the localizers are told nothing.

**The problem.** Nothing could stop the probes but killing each prober, and a host could be spared only by a new topology.
The stop must hold for a prober that is cut off, without making probing less able to ride out a failover of the stores.

| how a prober is made to stop | why not, or why |
| --- | --- |
| a message from the API | lost on a prober that is cut off |
| it polls the ledger, and stops if it has not heard for 2 s | a second lease beside the batches' own, and shorter, so a store failover would cost more probes |
| `SEND_WITHIN_S` from 2.2 s down to under 2 | the same cost, and every deadline of the analyzers follows from it |
| **a condition on each commit, and a late answer** | no new call while probing, and no deadline changes. A prober that knows of no controls is refused at its first commit, so a restart needs no care |

| how a host is left out | why not, or why |
| --- | --- |
| a topology without it | restarts the nodes |
| the writer skips its packets | its probes would keep their IDs, and be sealed as outcomes of probes that were never sent |
| a list of spared NICs in each plan, which the kernels go round | the cheapest for many hosts, but it changes the stored plans and every loop that draws a NIC |
| **its rack's stream is cut into stretches of NICs; follow-up finds its account full** | no new format and no new kernel. Each host adds up to 20 rows to a plan, hence the cap of 500 |

Loopbacks go round excluded switches as they go round shut ones, by `Avoided.switches`. A plan lists only the excluded switches that
border on the probed part, since those behind them have no way home anyway: for a pilot at 12,000 switches, the leaves and not the ToRs.
A route that must go down and finds no open link takes any link, so such orders are dropped (`prober/exclusions.py`).

**Why the localizers are not told.** They judge by probes that were sent, so a switch that gets none can be neither accused nor cleared.
What they would get wrong is the wording: a silent mirror, or blindness. And a prober would call an excluded host silent, so it leaves those out.

**What random changes found.** 26 simulations of a minute, each with a fault, noise, and about ten pauses, limits and exclusions: no packet went where it was barred,
no sound switch was named, and no alert was resolved. Under the decider by experiments, two runs blamed the first prober to resume for a spine's loss, since the other
already went round that spine; it now waits 2 s. In a third of the runs the view was stale for a moment after a long pause, while the localizers started afresh. That pages nobody.

Only the last of each was built. At 12,000 switches, for one of eight probers, with two classes, on a busy machine:

| rules | to take them in | for each baseline plan | its rows | its intent |
| --- | --- | --- | --- | --- |
| none, or a pause | 3 ms | 1.4 ms | 22 | 0.5 kB |
| one pod only | 32 ms | 1.3 ms | 22 | 3.6 kB |
| 100 racks at random | 33 ms | 3.6 ms | 184 | 2.6 kB |
| 500 hosts at random | 30 ms | 13 ms | 662 | 7 kB |
| those and 1,500 racks | 57 ms | 48 ms | 1,947 | 23 kB |

We first allowed 2,000 rules. The last row is over the 40 ms of delay at which a prober sheds probes, so the cap is 1,000.
Large intents also shorten [the hours without the archive](age.md), to about three with 500 hosts.

## On real processes

Until now only the simulator had shown the 2 s. `benchmarks/pausing.py` reads the lab's count of probes every 10 ms. A prober that is cut off keeps its link to the fabric.

| as the pause is asked for | the last probe after the confirmation, in two runs on eight cores |
| --- | --- |
| nothing fails | 0.19 s; 0.10 s |
| a prober is cut off, and later rejoins | 0.10 s; 0.17 s |
| it is frozen, and wakes a second later, cut off | 1.19 s; 1.45 s |
| it is frozen, and wakes after the 2 s | 0.02 s; 0.08 s |
| it restarts while cut off, and later rejoins | none; none |
| the topology then changes | 0.19 s |
| every node then restarts | none |

The first run ended at the sixth case, by a mistake of the benchmark's: it removed too many hosts, and was refused.
