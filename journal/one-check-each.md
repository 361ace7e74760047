# One check for each promise

**Decision:** where the audit and the drills check the same promise, both call one function in `hopsight_lab/checks/`.
The audit turns what its clients got into a drill's record, and marks it *strict*. So it is as strict as the stricter of the two was.
Drills and simulations keep their allowances, which [promises.md](../docs/promises.md) lists, so they are not.

## The problem

Twenty of the audit's checks had a twin among the drills', and the two had drifted apart. Only the audit knew that a store which is back without its disk makes no quorum, so the drill
failed every run of `together`. Only the drills knew that a link's alert may be filed at its far end, so the audit failed P40 in `changes`.

## Options

| option | what came of it |
| --- | --- |
| the audit takes the drills' checks as they were | looser in eight ways, such as 10 s more after each outage, and one wrong probe in each alert |
| every record is strict | 28 of 83 simulated runs from the suite gained a problem: 10 for precision, mostly nearly total loss called a black hole; 8 for outcomes, as one outage leaves over a tenth of a short run undecided; 7 for a notice that a short or hidden event cannot get. Most are due no better, and we did not trace each |
| **one function, and one flag on the record** | chosen. Each allowance now stands beside the rule that it softens |

What only the audit can see stays there: several readers, racing acknowledgements, deliveries, lookups, intervals and the operator's chores.
The cost is that a mistake in a shared check now blinds both.

## The verdicts, before and after

| record | before | after |
| --- | --- | --- |
| a 130 s audit, seed 9930 | a false `hosts_silent`; no alert after maintenance, as the script had left that fault out | the same |
| 57 copies of it, each with one answer spoilt | all caught | all caught. At first one was missed, a switch healthy early in its maintenance, and the check was tightened |
| `crowded`, seed 9932, on 8 cores; 77% of probes waited for the lab | 14 faults late, 4 false notices, and three more checks broken | the same, and two more: a chip's alert came to list two of its links instead, and a silent mirror was not yet `unobserved` in one reading |
| `changes`, seed 9931, without its first 40 s and its full ledger | held | held |
| `restores`, seed 9933, cut to 200 s | P41 | P41 |
| the drill `larkfield-production`, seed 9801 | `healthy_when_quiet` | the same |
| 83 simulated runs | | the same problems, word for word |

## Three verdicts that were wrong

- **A store without its disk.** Drills now count the quorum as lost if a second of three stores fails within 1 s of such a return. The audit's rule was taken over as it was.
  That took two problems from the drill's own verdict on seed 9930. [A second reader undid this](changed-tests.md#since-148eb055) for the drills.
- **P40** takes a link's alert from either end.
- **`alerts_durable`** called every alert with several parts changed, since it compared the times at which the parts were read. The two feeds were equal.

## The small runs that had failed

| run | cause | state |
| --- | --- | --- |
| `changes`, P7 and P38 | [AUD1](bugs/AUD1.md) | mended, but its slowest case has not come again in a run. The drill's own checks still know nothing of the meant stop for a full ledger, so the whole run still fails |
| `stutters`, P29 | the lab's draws show one stall of 4.99 s in that rack, and one of 4.86 s for the host named on seed 9930. Each overlapped a node's failure. The system calls a host silent after 5 s, with no margin | see [OUT16](bugs/OUT16.md) |
| `restores`, P41 | [N318](bugs/N318.md): 177 for a budget of 150 | no new mend was tried |
| `together`, late outcomes | the first of the wrong verdicts above | open: [OUT18](bugs/OUT18.md) |
| `together`, 9% not healthy | only about 14 s of that run count as undisturbed, and all have loud faults in them. Simulated without the failures, both stretches pass | not traced further |
