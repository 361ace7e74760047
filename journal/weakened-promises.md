# Promises that were weakened, and where each stands

An independent review of `37749f4b` listed promises that the documents had weakened (W), unsafe defaults (U), contradictions (C), bugs that the known issues lacked (K),
and wrong assumptions about other systems. These numbers are the review's own: the bug files that begin with W or C are older, and unrelated.
A bug's file names its test. An open bug has an expected failure, unless it has a †.

## Weakened

| item | what the review said | now |
| --- | --- | --- |
| W1 | P14 excused pages that list two causes | P14 has its former words. Such pages remain: [N115](bugs/N115.md) (open), [W2](bugs/W2.md) (partly fixed) |
| W2 | a listed probe may be another switch's | [N918](bugs/N918.md) (partly fixed) |
| W3 | a store that returns empty counts against the quorum | [OUT18](bugs/OUT18.md) (open) |
| W4 | large packets on a ToR's uplinks are due only from 0.5% | [B-V2](bugs/B-V2.md) (partly fixed) |
| W5 | Alertmanager keeps a lost alert for 30 s | [N915](bugs/N915.md) (partly fixed) |
| W6 | a frozen prober may send a burst in a pause | [FRZ1](bugs/FRZ1.md) (open) |
| W7 | a webhook skips the events of a lost file | the ledger now keeps those events too ([DAT5](bugs/DAT5.md) (fixed)), and `ledger.events_lost` tells of any hole |
| W8 | a ToR's short outages with ERSPAN I | [N544](bugs/N544.md) (fixed) |
| W9 | new spines hold pages | [K3](bugs/K3.md) (fixed), [OUT20](bugs/OUT20.md) (open) |
| W10 | `verify` may not fail loss under 0.1% in its default time | it sends half as many probes again, and `test_twice_the_loss_that_it_allows_fails_a_link_in_the_usual_time` holds it to that |
| W11 | wrong and late answers that were listed | wrong: [CELL5](bugs/CELL5.md) (partly fixed, †), [OUT21](bugs/OUT21.md) (open, †), [OUT24](bugs/OUT24.md) (partly fixed), [TRU17](bugs/TRU17.md) (fixed), [CORE4](bugs/CORE4.md) (partly fixed). Late: [CELL1](bugs/CELL1.md) (partly fixed), [CELL7](bugs/CELL7.md) (partly fixed, †), [CORE1](bugs/CORE1.md) (open), [WIRE2](bugs/WIRE2.md) (partly fixed), [WIRE5](bugs/WIRE5.md) (open), [WIRE7](bugs/WIRE7.md) (open), [N966](bugs/N966.md) (partly fixed), [OUT22](bugs/OUT22.md) (open), [MIL2](bugs/MIL2.md) (open, †), [TRU2](bugs/TRU2.md) (partly fixed), [N532](bugs/N532.md) (partly fixed) |
| W12 | without the archive, known outcomes are blanked | [DAT5](bugs/DAT5.md) (fixed) |
| W13 | backups lack old alerts | [DAT5](bugs/DAT5.md) (fixed) |
| W14 | growth voids an acknowledgement | kept, since a graver fault must page; the acknowledgement stays in the feed. Growth that is none: [SRCH3](bugs/SRCH3.md) (partly fixed) |
| W15 | a proof may be 5 s old | not a fault: P20 allows 20 s |
| W16 | ToRs stay healthy at 70% of the needed probes | not settled. `healthy` needs counts that bound the loss, at any rate, but no test holds the deadline at 70% |
| W17 | `safe` may miss a link just shut | [SAFE2](bugs/SAFE2.md) (fixed), [DRN1](bugs/DRN1.md) (fixed) |
| W18 | the audit shares the drills' checkers | stands. [The independent record](independent-record.md) had its own |
| W19 | one fault in ten among many is missed | [N5](bugs/N5.md) (partly fixed), [L15](bugs/L15.md) (partly fixed), [X12](bugs/X12.md) (open, †) |
| W20 | "covered" means "reads healthy"; links and chips have higher bars | stands. The checks hold a fault due by the scenario's gear, and too many `partial` switches are [L16](bugs/L16.md) (partly fixed) |
| W21 | two old disks lose writes; some damage needs a person | no fix is possible once every disk that held a write has lost it. [N93](bugs/N93.md) (fixed), [R2](bugs/R2.md) (fixed), [N280](bugs/N280.md) (fixed) |
| W22 | late outcomes, late blindness, order at webhooks, the budget | [AUD1](bugs/AUD1.md) (fixed), [N645](bugs/N645.md) (open), [N810](bugs/N810.md) (fixed), [N318](bugs/N318.md) (fixed) |

## Defaults

| item | what the review said | now |
| --- | --- | --- |
| U1 | a long absence of the archive blanks outcomes | [DAT5](bugs/DAT5.md) (fixed) |
| U2 | a backup omits archived alerts | [DAT5](bugs/DAT5.md) (fixed) |
| U3 | `max_gbit` is too low at full size | not a fault, by the plan's arithmetic: the figure was of an older default |
| U4 | a restore ends a later pause | [DAT5](bugs/DAT5.md) (fixed) |
| U5 | `drain-check` beside a shut link, load and bundles | [SAFE2](bugs/SAFE2.md) (fixed), [U5](bugs/U5.md) (fixed), [DRN2](bugs/DRN2.md) (partly fixed). Load is not measured, and each answer says so |
| U6 | EOS unwraps anyone's IP-in-IP | [LEAK2](bugs/LEAK2.md) (fixed) |
| U7 | `import-netbox` assumes ERSPAN III | [U7](bugs/U7.md) (fixed) |
| U8 | a switch that is off, or a full queue, can page | [N115](bugs/N115.md) (open), [W2](bugs/W2.md) (partly fixed) |
| U9 | a held request undoes later maintenance | [U9](bugs/U9.md) (open) |
| U10 | probe IDs may repeat after a restore | [U10](bugs/U10.md) (partly fixed) |
| U11 | a shared etcd is compacted for all | [U11](bugs/U11.md) (partly fixed) |
| U12 | the units' capabilities; AF_XDP goes before the firewall | not a fault: packet sockets do too. It took others' packets: [XDP3](bugs/XDP3.md) (fixed) |
| U13 | a loopback API is open; certificates expire unwarned | [U13](bugs/U13.md) (fixed) |
| U14 | port 47011 is in the outgoing range | stands: another default would probe ports that nobody has opened. The guide reserves it |

## Contradictions

| item | what the review said | now |
| --- | --- | --- |
| C1, C3 | the known issues are not all listed | the README lists the open bugs, and the pages with two causes. What "stands" above is listed only here |
| C2 | P14 and P23 were reworded | see W1 and W14 |
| C4 | one failed node excuses nothing | see W3 |
| C5, C6 | pages that list two causes; congestion | [N115](bugs/N115.md) (open), [W2](bugs/W2.md) (partly fixed) |
| C7, C13 | a healthy switch keeps the promise | [B-V2](bugs/B-V2.md) (partly fixed) |
| C8 | no probe leaves a sleeping prober | see W6 |
| C9, C10 | backups, and the wrong archive | both are true since [DAT5](bugs/DAT5.md) (fixed) |
| C11 | a copied file costs blind seconds | the sentence is gone |
| C12 | `budget` is a cap | [N318](bugs/N318.md) (fixed) |
| C14 | any message may be lost | [CELL5](bugs/CELL5.md) (partly fixed, †), [OUT21](bugs/OUT21.md) (open, †) |
| C15 | the management port, or a management path | copies leave by a front-panel port, to a network of their own. Both documents now say so |
| C16 | each open bug has a failing test | not yet: see the lines with † in the README |
| C17 | "late or never" | the README says "never" |

## Bugs that were not listed

| item | what the review said | now |
| --- | --- | --- |
| K1 | a clock that is ahead deletes history | [DAT4](bugs/DAT4.md) (fixed) |
| K2 | pages that list two causes | [N115](bugs/N115.md) (open), [W2](bugs/W2.md) (partly fixed) |
| K3 to K7 | pages that are held without a word | [K3](bugs/K3.md) (fixed), [K4](bugs/K4.md) (fixed), [K5](bugs/K5.md) (fixed), [K6](bugs/K6.md) (fixed), [K7](bugs/K7.md) (fixed) |
| K8 | large packets at full size | see U3 |
| K9 | a black hole that takes copies which cross the fabric; outages with no host below | [K9](bugs/K9.md) (open) |
| K10 to K12 | the large audits' untraced failures | [K10](bugs/K10.md) (open, †), [K11](bugs/K11.md) (open, †), [K12](bugs/K12.md) (open, †). Those audits have not been run again |
| K13 | `larkfield-production` on slower cores | [X12](bugs/X12.md) (open, †), [X13](bugs/X13.md) (partly fixed, †) |
| K14 | expired maintenance stays | [K14](bugs/K14.md) (fixed) |
| K15, K16 | too many undecided probes; old leads | [K15](bugs/K15.md) (open), [K16](bugs/K16.md) (fixed) |

## Other systems

| item | what the review said | now |
| --- | --- | --- |
| 1 | AF_XDP on a bond | [XDP1](bugs/XDP1.md) (fixed) |
| 2 | zero copy splits a frame | [XDP2](bugs/XDP2.md) (fixed) |
| 3 | 32 MB more for each queue | docs/topology.md gives it |
| 4 | others' ERSPAN is taken | [XDP3](bugs/XDP3.md) (fixed) |
| 5 | "zero-copy if the driver has it" | docs/topology.md says which drivers |
| 6 | too large a request reads as a lost quorum | [SIZE1](bugs/SIZE1.md) (fixed) |
