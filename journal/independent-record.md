# An independent record of clients' requests, at `a1d2b46b`

Its recorder and checker were written apart from the project's, and are not kept here. Most of what it broke has been mended since: see each bug's file.

Two random runs (230 s and 200 s of load, then a pause of probing): 31 switches in several cells, with bonds and bundles; 10 nodes;
tokens, two clustered Alertmanagers, Prometheus with the shipped rules, three webhooks (good, flaky, slow), the Python client and the command line.
37 kills, pauses, stutters and cuts (5 lost quorums), 52 switch faults and 15 applies of a topology. In run 1, five nodes' clocks were off by -70 to +200 s. No store drew an old disk.
Outcomes are of 1 probe in 7. Events are dated by their arrival at a reader. `directed` is one run of hand-picked cases.
Counts are broken/checked, and the checker was not changed after its first run. **broken** comes from the named bug's own case unless a count shows it. Known bugs' scripts were not rerun.

In all: 17 broken, 27 held in part, 30 held, 37 not checked, 1 not settled.

| promise | result | counts |
| --- | --- | --- |
| P1 | **broken**: CLI5, CLI6 | 37 failures; wrong only with unequal clocks |
| P2 | held in part | 13 restarts with an old or empty disk, 4 of stores (all empty); judged only by P3, P8 and P22 |
| P3 | held | ack durable 0/306; maintenance 0/9,600 |
| P4 | held | no crash 0/2; ready at the end 0/4 |
| P5 | held | see P7 and P19; only a lost quorum or both api nodes excused |
| P6 | held | has an outcome 0/8,696,410; no repeat 0/11,571,119 |
| P7 | held | in 10 s 0/6,862,672 |
| P8 | held | unchanged 0/8,696,410 |
| P9 | held | dropped is not answered 0/116,893; shares 0/6 |
| P10 | held in part | no repeat 0/11,571,119; partitions 0/11,329,617 |
| P11 | held | trace 0/120; evidence known 0/105 |
| P12 | held in part | query 0/97 |
| P13 | not checked |  |
| P14 | held | not sound 0/37 |
| P15 | held in part | evidence true 0/212 |
| P16 | held in part | several probes 0/37 |
| P17 | held | not sound 0/37 |
| P18 | **broken**: CLI11 | precise 4/20; the 4 are dead bundle members called `blackhole`, which is fair: the checker expected `loss` |
| P19 | **broken**: CLI13 | in 10 s 0/26 |
| P20 | **broken**: CLI14 | no late news 0/37 |
| P21 | held | resolves 0/22; directed: kept while blind 0/1 |
| P22 | held | order 0/95 |
| P23 | held | ack durable 0/306; once, named 0/36 |
| P24 | held | /alerts 0/1,353; worst first 0/1,353 |
| P25 | held in part | silent mirror 0/163 |
| P26 | held | faulty 0/5,913; not healthy 0/1,366 |
| P27 | not checked |  |
| P28 | held in part | median healthy 0/2 |
| P29 | held in part | notices true 0/175 |
| P30 | held in part | status 0/72; directed: blind 0/1 |
| P31 | held | no false page 0/898; directed: blind pages 0/1 |
| P32 | held in part | maintenance 0/13 |
| P33 | **broken**: CLI6 | maintenance 0/9,600 |
| P34 | held in part | signed 0/380; same id 0/302; all, in order 0/285 |
| P35 | held | state 0/898; pager's all-clear 1/17; directed: kept while blind 0/1; the 1 is a repeated page (BRP11), 12 s before the record ended |
| P36 | held in part | 40 readers that never read; see P19 |
| P37 | not checked |  |
| P38 | not checked |  |
| P39 | not checked |  |
| P40 | held | topology reached 0/773; directed: broken refused by both 0/1; directed: removal 0/1 |
| P41 | not settled | nic_cap (1 in 7, x7) 5/49,698; estimated from 1 probe in 7, most 2,149 of 2,000: may be sampling error. `budget` not checked |
| P42 | held in part | codes 0/9,870; directed: bad input 0/1 |
| P43 | not checked |  |
| P44 | held in part | once, named 0/36; viewer 0/186; revoked 0/186 |
| P45 | not checked |  |
| P46 | not checked |  |
| P47 | held | floors 0/1,360 |
| P48 | held | interval (4 in 5) 4/20; 3 of the 4 are bundle members, whose rate is documented to lie between two |
| P49 | held | 0/8 |
| P50 | not checked |  |
| P51 | held | excluded 0/25 |
| P52 | held | excluded is unobserved 0/197; paused is unobserved 0/219; pause keeps alerts 0/2 |
| P53 | **broken**: known BRP11 | one set of labels 3/36; directed: old ack 0/1; 27 of 34 ended pages came again after their all-clear |
| P54 | **broken**: CLI11, CLI13 | directed: joins 0/1; directed: leaves 0/1 |
| P55 | held in part | standby 0/66 |
| P56 | held | directed: new cell_size 0/1 |
| P57 | not checked |  |
| P58 | not checked |  |
| P59 | not checked |  |
| P60 | not checked |  |
| P61 | not checked |  |
| P62 | not checked |  |
| P63 | not checked |  |
| P64 | held | heartbeat 0/898; directed: lapses 0/1 |
| P65 | not checked |  |
| P66 | held in part | no rule without cause 0/201 |
| P67 | not checked |  |
| P68 | held | client 0/895; commands 0/28 |
| P69 | held | topology reached 0/773; directed: fault on a new switch is paged 0/1; directed: operators' state 0/1 |
| P70 | held in part | directed: never healthy before 0/1 |
| P71 | held in part | bond 0/5 |
| P72 | **broken**: CLI5, CLI7 | clear 0/58; network 1/81; not clear 0/10; past is not clear 0/60; directed: label of gone hosts 0/1; directed: blind 0/1 |
| P73 | **broken**: CLI8, CLI3 | one set of labels 3/36; labels 0/2,712 |
| P74 | **broken**: CLI1, CLI4, CLI9, CLI10 | not safe 0/32; directed: blind 0/1 |
| P75 | **broken**: CLI4 | one of two 0/1,356 |
| P76 | **broken**: CLI13 | held back 0/335 |
| P77 | held | mitigated only while shut 0/336 |
| P78 | **broken**: CLI2 | passed 0/13; shut link 0/8; failed 0/1 |
| P79 | held | notice is a warning 0/58 |
| P80 | held in part | 0/4 |
| P81 | not checked |  |
| P82 | not checked |  |
| P83 | held in part | directed: broken refused by both 0/1 |
| P84 | held in part | directed: empty rack paged 0/1 |
| P85 | held in part | notice and warning came in CLI12's runs |
| P86 | held | member 0/5 |
| P87 | **broken**: CLI12 | warning resolves 0/221 |
| P88 | not checked |  |
| P89 | not checked |  |
| P90 | not checked |  |
| P91 | held in part | directed: 0.01% 0/1 |
| P92 | held in part | corruption's switch and kind only, within P18 |
| P93 | not checked |  |
| P94 | not checked |  |
| P95 | not checked |  |
| P96 | not checked |  |
| P97 | not checked |  |
| P98 | not checked |  |
| P99 | not checked |  |
| P100 | not checked |  |
| P101 | not checked |  |
| P102 | not checked |  |
| P103 | not checked |  |
| P104 | **broken**: CLI3 | impact 0/174 |
| P105 | **broken**: CLI5, CLI7 | timeline 0/6; past names the alert 3/60 |
| P106 | not checked |  |
| P107 | held in part | 50 ms read 56.2; 0/1 |
| P108 | **broken**: CLI6 | rules 0/2,710; expiry 0/1,356 |
| P109 | held in part | directed: foreign name 0/1 |
| P110 | held in part | directed:  0/3 |
| P111 | not checked |  |
| P112 | not checked |  |
