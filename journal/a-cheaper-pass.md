# A cheaper pass

A trial now finds its losses through an index, and the small array steps of a weighing, a table and a look are compiled loops. No order, alert or view changed.
With 125 faults in one cell, its owner needs a third less CPU. On an ordinary day the localizers need a tenth less.
**The aim was several times less, and it was missed:** once the searches of whole logs were gone, only one line had over a twentieth of the owner's time in the storm.

## The problem

With 125 faults at once, a cell's owner [would need 2.5 cores](a-thousand-faults.md), and it has one. Each trial read the whole log of losses several times for each weighing, so the work grew with the square of the faults.

## How it was checked

`benchmarks/replay.py` records what a simulation's localizers hear, and plays it to other code. After each tick it compares a digest of the messages, the calls to the ledger and the counted work.
Arrays must be the same byte for byte, and other numbers to ten digits.

    python benchmarks/replay.py record benchmarks/eighth/rollout.yaml:81201 out/rollout.tape --marked 400000 --until 35
    python benchmarks/replay.py play out/rollout.tape

Changes 1 to 4 below gave the same digests on 16 recordings: that one, the same fleet with eight faults of 0.1%, and one seed each of 14 campaigns, which include bundles, bonds, back ends, buildings and cells.
Some sums are taken in another order than before, so a decision that hangs on a last digit could differ. None did.
A recording cannot follow a change of topology, and of a node that restarts it keeps only the last process.

## What each change gained

The versions played one recording at the same time on one core of a busy machine. One after another, the same code differed by half. These are CPU-seconds for 38 s, from one run each.

| change | the owner, with 125 faults | all four localizers, with 8 faults |
| --- | --- | --- |
| none | 38.1 | 15.8 |
| 1. The logs of losses, flows and passages have an index. A table, its rate and its comparisons are filled in by loops | 29.8 | 15.4 |
| 2. A fit reads only the rows near its switch, and takes logarithms once. Rivals are listed without counting references | 28.9 | 15.3 |
| 3 and 4. Loops take the place of the small array steps of a weighing and a table, and of reading a look | 25.5 | 14.2 |

The run of change 3 by itself was spoilt by compiling. Single loops, timed alternately on recorded arguments from the storm: `best_fault` went from 148 to 83 µs, and `list_rivals` from 88 to 53 µs.
A fifth change came after [the changes to what is weighed when](a-thousand-faults.md), and was checked on six new recordings. It has a trial read less of the log for its hosts' losses and for a fault's end, and converts a cell's faults for sharing in one step.
In two runs of the new storm the owner went from 25.4 to 24.8 and from 17.5 to 17.1.

Compiling the localizer's loops now takes 114 CPU-seconds, and took 101.

## What failed

`explain.compare` is the dearest loop: a tenth of the owner's time in the storm, and a quarter in a small fabric. Over half of it is `gain_of`, which a weighing calls 3,000 times for three entries each.

| tried in `gain_of` | µs for a comparison, storm | small fabric |
| --- | --- | --- |
| Rows of one weight share a logarithm, and a gain that cannot have changed is not worked out twice | 525 to 512 | 697 to 677 |
| Each step is taken for all causes before the next, so that no division waits for the last | 492 to 538 | 638 to 725 |

Neither was kept. The work that it counts decides where a search stops, so it cannot try fewer causes and give the same results.

Two guesses were wrong:

- **That cold caches made the array steps dear.** A table that was read three times in a row took 1.8, 1.6 and 1.5 ms. The cost is the number of NumPy calls.
- **That real processes spend much outside the decider.** In a drill of the storm, the decider held the interpreter for 90% of an owner's samples, and for 82 to 85% of a standby's.

## What is left

This is the owner in the storm, before the fifth change: comparing explanations 9%, the rest of a weighing 19%, the check before an alert 11%, alerts and their tables 17%, orders 12%, reading evidence 12%, views 4%.
On an ordinary day, counting crossings is 7% and the screen 3%. Nothing else reaches 2%.

`LossBounds.revise` is 2%. It takes each loss's odds off and puts them back, so skipping the unchanged ones would change the last digits of a view.

Nearly all the rest is NumPy calls of about a microsecond, on a few dozen items each. Halving it would mean compiling the ten doubts and the orders whole, or weighing and ordering less often, which changes results.
