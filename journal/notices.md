# One check before a notice

Sources report only what they have just measured, as findings. One table says of each kind which rival causes void it, how long it must last and what gap it outlives.
Hosts are blamed only for what no queue or link could cause, and a host's page gives the bound that was measured in place of a "no".

This entry was written afterwards, from the code, its tests and its commits.

## The problem

In 96 simulated runs on new seeds, six of the eleven wrong answers were notices without a cause, of five kinds ([B-V4](bugs/B-V4.md)). Each kind had its own rules for lasting and ending, in one file of 394 lines.
A new user met three more: a live host called off ([B-U4](bugs/B-U4.md)), a switch's queue blamed on hosts ([B-U5](bugs/B-U5.md)), and a bad cable whose notice flapped or never came ([B-U6](bugs/B-U6.md)).

## Options

| option | verdict |
| --- | --- |
| A rule for each failing seed | [tried](exit-rules.md): the rate of false notices did not fall |
| Put notices through the check before an alert | it needs marked probes for each suspect, and most notices are about hosts, of which there are too many. Not built |
| Hold every notice back for longer | a rival that lasts gives a false notice that lasts. Not built |
| **Findings, rivals and one table** | chosen: `localizer/coverage/notices/check.py` |

[closing-the-list.md](closing-the-list.md) has the sweep that followed.

## Not kept

Two changes for `last_hop_loss` were drafted. One asked for a loss in the last 3 s, which any background loss supplies; the sum is now capped instead ([N950](bugs/N950.md)).
The other made a host's limit on its replies a rival. The notice says that the ToR or the hosts lose the probes, which is then true.
