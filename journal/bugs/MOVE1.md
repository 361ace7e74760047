# MOVE1: Adding one rack leaves another, unchanged pod unwatched for 12 to 24 s

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_moved_pods.py::test_faults_in_a_pod_that_has_just_moved_and_in_its_new_cell_are_paged_in_time`; for what is left, the one that `tests/known_failures/MOVE1.txt` lists
- **Found by:** an independent check of the clients' record

**How it showed.** With several cells, a rack was added to pod 0, and pod 1 no longer fitted in that cell. A loss of 5% in pod 1 was paged after 11.8 s, or after 23.9 s if another change had come just before.

**Cause.** From the change on, the pod's evidence goes to its new cell. That cell's decider does not know the pod, and its successor stayed silent for the usual 12 s.
A successor that had begun for an earlier change did not know the pod either, and was still waited for.

**Fix.** Switches that arrive from another cell count as held, as those beside many new spines do. So the successor takes over after 3 s, and `HopsightBlind` pages if further changes draw that out past 7 s.
A successor that lacks such switches is started again at once, unless it is hurried already. Then it takes over first, so that a stream of changes cannot keep every successor from the cell.

**Cost, and what is left.** In the simulator the moved pod reads unobserved for 3 s, where it did for 12 s. But the whole cell then reads `partial` for 4 s, where its other pods used to stay healthy.
A switch that changes its place in the file, or its address, still counts as a new one and waits for 12 s.

| other designs | why not |
| --- | --- |
| The old cell keeps the pod until the new one is ready. | Probers and analyzers divide their reports by the new cells, so it hears nothing. They would have to divide them both ways. |
| Pods stay in the cells that the base topology gave them. | This would end the moves. But every reader of a view would need the base too, and nodes of the last release would divide the fabric otherwise during an upgrade. |
| The successor speaks for the moved pods alone while it learns. | Probers keep one set of orders for each cell, and the ledger one view, so two deciders' would have to be merged. |
