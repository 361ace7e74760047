# An independent record of clients' requests, at `fd35bc44`

Its recorder and checker were written apart from the project's, and are not kept here. Each bug's file says what has been mended since.

Two random runs (220 s and 180 s of load): 31 switches and 120 servers in several cells, with bonds and bundles; 10 nodes;
two clustered Alertmanagers, Prometheus, three webhooks, the Python client and the command line.
34 kills, pauses, stutters and cuts, and 47 switch faults. In run 1, five nodes' clocks were wrong; in run 2, stores came back with old disks.
Outcomes are of 1 probe in 7. `directed` is a chosen case, run once, on 14 to 16 switches unless it says otherwise.
Counts are flagged/checked, by the same checks as in the earlier record. **broken** comes from the named bug's own case. Known bugs' scripts were not rerun.

In all: 50 held in part, 26 held, 22 not checked, 13 broken, 1 not settled.

| promise | result | counts |
| --- | --- | --- |
| P1 | held in part | 34 failures; judged by the other rows |
| P2 | held in part | stores came back twice with an old disk, twice with an empty one, once with their own; judged only by P3, P8 and P22 |
| P3 | held | ack durable 0/258; maintenance 0/7,861 |
| P4 | held | no crash 0/2; ready at the end 0/4; directed:  0/1 |
| P5 | held in part | see P7 and P19 |
| P6 | held | has an outcome 0/7,902,401; no repeat 0/10,736,543 |
| P7 | held | in 10 s 0/5,765,403 |
| P8 | held | unchanged 0/7,902,401 |
| P9 | held | dropped is not answered 0/98,641; shares 0/6 |
| P10 | held in part | no repeat 0/10,736,543; partitions 0/10,487,039 |
| P11 | held | trace 0/120; evidence known 0/85 |
| P12 | held in part | query 0/87; directed: no ID twice 0/1 |
| P13 | held | directed: feed 0/1; directed: query 0/1; directed: query by API 0/1; directed: closes 0/1 |
| P14 | held | not sound 0/33 |
| P15 | held in part | evidence true 0/203 |
| P16 | held in part | several probes 0/33 |
| P17 | held | not sound 0/33 |
| P18 | held in part | precise 4/20; the 4 are dead bundle members called `blackhole`; the checker expects `loss` |
| P19 | held in part | in 10 s 1/24; the 1 is the recorder's own: upward corruption at a ToR, which harmed no probe on the recorded wire (outcomes.md lists it as untested) |
| P20 | **broken**: [ASK12](bugs/ASK12.md) | no late news 0/33 |
| P21 | held | resolves 0/21 |
| P22 | held | order 0/85 |
| P23 | held | ack durable 0/258; once, named 0/31 |
| P24 | held | /alerts 0/1,125; worst first 0/1,125 |
| P25 | held in part | silent mirror 0/37 |
| P26 | held in part | faulty 0/5,141; not healthy 33/914; all 33 are P19's one case |
| P27 | held | directed: stale 0/4 |
| P28 | held in part | median healthy 0/2 |
| P29 | held in part | notices true 0/135 |
| P30 | held in part | status 15/52; all 15 are of nodes that only stuttered (0.7 s stops) |
| P31 | held | no false page 0/849; directed: lost writes 0/1 |
| P32 | **broken**: [ASK13](bugs/ASK13.md) | maintenance 0/11 |
| P33 | **broken**: [ASK13](bugs/ASK13.md) | maintenance 0/7,861 |
| P34 | held in part | signed 0/368; same id 0/274; all, in order 0/255 |
| P35 | held in part | state 168/849; pager's all-clear 0/11; the checker predates the documented 15 s wait of a clustered peer. All-clears came up to 21 s late there (while the api nodes were cut off); 7 readings lacked a page, just after a fault came again or in a lost quorum |
| P36 | held in part | 40 readers that never read; see P19 |
| P37 | held in part | directed: backup 0/1; directed: holds all 0/1; directed: alerts again 0/1; directed: no ID twice 0/1 |
| P38 | held in part | directed: one damaged disk 0/1 |
| P39 | held in part | directed: full ledger says so, stops, resumes 0/3; no full disk |
| P40 | held in part | topology reached 0/682; directed (38 switches): 4 alerts for removed links ended with a note |
| P41 | held in part | nic_cap (1 in 7, x7) 0/47,419; directed: nic_cap 0/1 |
| P42 | held in part | codes 0/8,216 |
| P43 | not checked |  |
| P44 | held in part | once, named 0/31; viewer 0/166; revoked 0/168 |
| P45 | held in part | directed: junk 0/1 |
| P46 | not checked |  |
| P47 | held | floors 0/1,127 |
| P48 | held in part | interval (4 in 5) 5/20; 4 of the 5 are bundle members, whose rate is documented to lie between two; the rest is 1 of 16 |
| P49 | held | 0/3 |
| P50 | held in part | directed: cursor 0/1; directed: webhook 0/1; directed: lost page ends 0/1 |
| P51 | held | excluded 0/24; directed (38 switches): no probe met three switches of an excluded pod in 6 s, during a spine's verify |
| P52 | held | excluded is unobserved 0/158; paused is unobserved 0/240; pause keeps alerts 0/2 |
| P53 | held in part | one set of labels 0/31 |
| P54 | not checked |  |
| P55 | not settled | standby 1/24; run 2: after one analyzer was killed, beside an apply, up to all 31 switches read `blind`, from 4.5 to 13 s. Not repeated, and a starved machine is not ruled out |
| P56 | not checked |  |
| P57 | not checked |  |
| P58 | held in part | directed: 0.2.0's commands 0/13 |
| P59 | not checked |  |
| P60 | not checked |  |
| P61 | held in part | directed: history by its own topology 0/1 |
| P62 | not checked |  |
| P63 | not checked |  |
| P64 | held | heartbeat 0/849 |
| P65 | not checked |  |
| P66 | held in part | no rule without cause 0/191 |
| P67 | held in part | directed: live 0/1; directed: blind 0/2; directed: stale 0/1 |
| P68 | held | client 0/738; commands 0/21 |
| P69 | **broken**: [ASK12](bugs/ASK12.md) | topology reached 0/682 |
| P70 | held in part | directed: two new bad ports never `clear`, 0/180 |
| P71 | held in part | bond 0/2 |
| P72 | **broken**: [ASK6](bugs/ASK6.md) | clear 0/45; network 0/133; not clear 0/9; past is not clear 0/58 |
| P73 | **broken**: [ASK14](bugs/ASK14.md) | one set of labels 0/31; labels 0/2,248 |
| P74 | **broken**: [ASK1](bugs/ASK1.md), [ASK2](bugs/ASK2.md), [ASK4](bugs/ASK4.md), [ASK9](bugs/ASK9.md) | not safe 0/31 |
| P75 | **broken**: [ASK8](bugs/ASK8.md) | one of two 0/1,123 |
| P76 | **broken**: [ASK2](bugs/ASK2.md), [ASK12](bugs/ASK12.md) | held back 0/284 |
| P77 | held | mitigated only while shut 0/191 |
| P78 | **broken**: [ASK2](bugs/ASK2.md), [ASK3](bugs/ASK3.md), [ASK4](bugs/ASK4.md), [ASK5](bugs/ASK5.md), [ASK10](bugs/ASK10.md) | passed 0/11; shut link 0/7; failed 0/1 |
| P79 | held | notice is a warning 0/45 |
| P80 | held in part | 0/4 |
| P81 | held in part | directed: counters of both ends 0/1; directed: standing queue 0/1; directed: no false queue in 5 placements; some were not named |
| P82 | held in part | directed: file 0/1; directed: taken back 0/1 |
| P83 | not checked |  |
| P84 | not checked |  |
| P85 | not checked |  |
| P86 | held | member 0/4 |
| P87 | held in part | warning resolves 0/145; directed: `between` never `clear` over a standing queue through 3 restarts |
| P88 | held in part | directed: 0.2.0's commands 0/13 |
| P89 | not checked |  |
| P90 | held in part | directed: outcomes after 0/1 |
| P91 | not checked |  |
| P92 | not checked |  |
| P93 | not checked |  |
| P94 | held in part | the source has no C; the wheel was not built |
| P95 | held in part | `drill rolling-upgrade --upgrade-from` 0.2.0 passed (55 switches, 6 of 6 faults); no going back |
| P96 | held in part | directed: pages without the archive 0/1 |
| P97 | held | directed: served ledger 0/1; directed: failed backup 0/1; directed: bad file 0/1; directed: former 0/1 |
| P98 | held in part | directed: waits, is given up, wakes 0/3; no store that differs |
| P99 | held in part | directed: max_rate, both probers 0/1 |
| P100 | not checked | `plan` ran; no capture |
| P101 | not checked |  |
| P102 | held in part | 18 files for 6 switches; no bad switch, no `decode` |
| P103 | **broken**: [ASK4](bugs/ASK4.md) |  |
| P104 | **broken**: [ASK14](bugs/ASK14.md) | impact 0/165 |
| P105 | **broken**: [ASK6](bugs/ASK6.md) | timeline 0/8; past names the alert 2/58; the 2 in the record are P19's case |
| P106 | held in part | directed: pcapng served 0/1; directed: nothing from elsewhere 0/1 |
| P107 | held in part | directed (26 switches): 10 ms read 12.1 |
| P108 | held in part | rules 0/2,244; expiry 0/1,123; directed: rule after restore 0/1 |
| P109 | not checked |  |
| P110 | not checked |  |
| P111 | held in part | one seed twice: the same but for log times; no spoilt record |
| P112 | not checked |  |

## The earlier record, at `a1d2b46b`

Two such runs, with 37 failures of nodes and 52 switch faults: 17 promises were broken, 27 held in part, 30 held, 37 were not checked, and 1 was not settled.
From it came the bugs [CLI1](bugs/CLI1.md) to [CLI14](bugs/CLI14.md).
