# N352: A leaf's alert goes to and fro between two bad links

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_simulation.py::test_a_second_bad_link_of_a_switch_is_alerted_while_the_first_is_open`, `tests/lab/sim/test_simulation.py::test_a_second_bad_link_is_alerted_where_the_first_was_named_from_their_common_end`
- **Found by:** the tests of the simulator, once other fixes had shifted its random draws

**How it showed.** Two links of one leaf lose 5%. If the first was named from the leaf's end, that alert moved to the second link, which was a false all-clear for the first, and often back again.
It did so in four seeds of six on `d24d86c`, and in five of six on `06bed35`. The test's own seed had happened to name the first link from the ToR's end.

**Cause.** The second link could not be named from its ToR. That needs the leaf's other links to be clear, and the first link's losses counted against those.

**Fix.** A link with a proved fault is left out of that control, its probes with its losses, so the leaf's remaining links must clear it. And while the first link still loses, the leaf
leaves the second to its far end for 5 s. Both tests' cases failed without the fix.

**Cost.** If the far end cannot name the second link, the leaf's alert moves to it 5 s later than before. A switch with line chips names its links itself, and is as it was.
