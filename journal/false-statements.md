# No test hides a wrong answer

Every simulation in the tests is checked for false statements, whatever its test asserts, and also if it is expected to fail.
A statement passes only if an open bug's file names that statement and that test. The entry must go once the statement is no longer made.
A test that brings about what no scenario can say tells the checks what is true.

## The problem

Many tests check only that a page came in time. A review ran the checks on 50 expected failures, and two said something false. Nobody had looked at the other 930.

## What it found

Twenty checks were run on the records of all 978 tests in `tests/lab/sim/` that simulate, at about `9c473f95`. Of those, 52 had a complaint.

| cause | now |
| --- | --- |
| the false statement that the test was already expected to fail for | named in that bug's file, or mended since |
| a false statement of a known kind, in a test that passed or failed for lateness | named in the file of [SRCH3](bugs/SRCH3.md), [B-V2](bugs/B-V2.md) or [L13](bugs/L13.md), or mended since |
| a false statement that no bug had | [HID1](bugs/HID1.md), [HID2](bugs/HID2.md), [HID3](bugs/HID3.md), [HID4](bugs/HID4.md) |
| the checks did not know what was true | see below |
| the simulator numbered the wire's switches by the topology as told, so with a switch missing from that it blamed the wrong one | mended |

Within the hour it caught a regression: sound borders were paged in L13's test, which went on failing for lateness as expected.
In the first whole run after that, with the decider being changed in four places, 15 tests failed for a false statement. Five of those paged a sound switch.

## What the checks were told

| what is true | how they know |
| --- | --- |
| a switch that the topology lacks is not called healthy, and its alert ends without an all-clear | each reading lists those switches |
| hopsight is `blind` if every top switch, or every prober, loses everything | a rule in `checks/notices.py` |
| a prober that is cut off from the fabric loses its probes | likewise |
| a run that is cut short does not show what an alert would have narrowed to | `Record.cut_at` |
| a test has made a prober's kernel drop packets, or a localizer fail in part | `@pytest.mark.truth` adds that event to the record |

## Options

| option | why not |
| --- | --- |
| let an expected failure say anything that its own assertion's message has | it would need no entries, but a second false statement of the same check would pass unseen |
| make each such test an expected failure | its own assertions would then guard nothing |
| entries that may outlive their statement | less upkeep when a change moves the random draws, but the list would stop being true |

## Left out

Runs in other processes, as in a sweep's workers, are judged by their own tests alone. A run that is cut short is not checked beyond the cut.
An entry is for one seed, so a change that moves the draws can end one or bring a new one. An entry that goes so does not close its bug.
