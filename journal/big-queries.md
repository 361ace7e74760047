# Queries over a large fleet's probes

`outcomes` and `unanswered` are spelt out from the seals by Python, in large batches, and only in the columns that a query reads.
Names go to DuckDB as dictionaries, and a compiled loop finds each probe's NIC without its route.

**The problem.** At 12,000 switches `unanswered` by ToR took 71 CPU-seconds and 4.8 GB, over an archive whose rows were not counted.
The view unnested each seal in SQL, and gave a Python function 2,048 rows at a time, each with its own copy of the batch's whole plan. That function worked out every route and all four names.

