# N446: Stores with full disks are taken for damaged, and their guards crash

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_passing_trouble.py::test_stores_that_are_short_of_room_are_not_to_be_given_up`, `::test_a_guard_outlives_a_disk_that_takes_no_new_copy_and_joins_once_it_does`
- **Found by:** a tester of the operator's tools

**How it showed.** With two stores' disks filled by another program, `status` advised giving them up, or a restore, and never said that they were full. With one full, its guard ended 26 times in 75 s,
each time after making the others change their leader.

**Cause.** Only a serving leader looked at the free space, and three failed starts count as damage. An error from the disk while a start was prepared ended the guard, and its back-off with it.

**Fix.** While there is no quorum and a disk is short, the advice is to make room first. Such an error is logged and counts as a failed start. Both tests were seen to fail without the fix.

**Cost.** If a disk is short and another is damaged, the cure for that is named only once there is room.

**A bug in the first fix.** Three failed joins in a row, before the log had ever been read, ended the guard all the same. The second test now waits for more than three.
