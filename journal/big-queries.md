# Queries over a large fleet's probes

`outcomes` and `unanswered` are spelt out from the seals by Python, in large batches, and only in the columns that a query reads.
Names go to DuckDB as dictionaries, and a compiled loop finds each probe's NIC without its route.

**The problem.** At 12,000 switches `unanswered` by ToR took 71 CPU-seconds and 4.8 GB, over an archive whose rows were not counted.
The view unnested each seal in SQL, and gave a Python function 2,048 rows at a time, each with its own copy of the batch's whole plan. That function worked out every route and all four names.

`benchmarks/big_queries.py`, seed 84700003: five minutes at Larkfield, with 10.3 billion probes of which 40 million were not answered. The machine was busy with other work.
The old code was run once, and the new twice. The three answers were the same bytes as before.

| query over `unanswered` | before: CPU-seconds, MB | after |
| --- | --- | --- |
| by ToR and outcome | 169, 1,476 | 12.2 and 12.5, 585 |
| marked network timeouts, by host | 184, 2,073 | 15.8 and 15.5, 639 |
| one ToR's probes | 128, 1,319 | 12.4 and 11.9, 651 |

By itself, holding DuckDB to four threads took the first from 1,298 MB to 585, and left its time alone.
**The aim of 5 s is missed.** Starting takes 3 to 5 s, most of it imports, Numba's among them. Of the rest, decoding the plans takes 2.5 s, the compiled loop 1 s and Parquet 1 s.

| option | why not |
| --- | --- |
| give the SQL function a key for the plan, and not its bytes | it is still called for each 2,048 rows, and returns strings |
| store each probe's NIC in the archive | old files would need the other way too |

## Many programs that poll `between`

Questions take turns, and get 35% of an api node's time. So a question that takes 190 ms lets two through in a second.
`benchmarks/many_askers.py`, seed 84700006: fifty programs each ask every 5 s, five times, at one node. Each row is one run, on a machine whose load differed between them.

| with | the present: median, worst | over 10 minutes |
| --- | --- | --- |
| the old code | 27.4 s, 29.4 s | 35.9 s, 41.0 s |
| a job's ways kept; one picture's parts shared; one noting of the timeline for all who wait | 5.0 s, 8.4 s | 5.7 s, 12.0 s |
| and one picture's notices shared; two runs | 7.8 s, 15.1 s; 6.6 s, 9.9 s | 5.7 s, 9.4 s; 5.5 s, 8.2 s |
| and one reading of the ledger for all who wait | 1.5 s, 4.0 s | 4.9 s, 7.2 s, with that reading, which spans then went back to doing without |

The notices' gain by itself is lost in the noise; in a profile they fell from 18% of a question's time to under 10%.
A job's first question still searches the whole fleet, for about 55 ms, and so does its first after a change of topology. Questions about spans still use up their share at about seven a second.
