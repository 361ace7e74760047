# N607: A leaf is paged for replies that one of its spines eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_proof.py::test_a_leaf_is_not_named_for_lone_replies_that_one_of_its_spines_eats`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6600007`, a chip of `spine-2-0` ate 5% of the replies on their way up, with their copies. The spine was paged. Eight seconds later so was the sound `leaf-0-2`.

**Cause.** The spines dealt out each packet afresh, so no lost reply could be tied to the link that the spine's fault had been put on, and that fault stopped explaining them.
A lone reply that it ate was last seen at the leaf, with no next hop. The control for such losses passed: the loopbacks on the leaf's uplinks turn down again at the spine, and were spared;
and it allows for one other leaf losing alike, where the plane had only one other in service. Yet each loss whose run did show the next hop was bound for that one spine.

**Fix.** If, of the replies lately last seen at a switch, those with a known next hop were nearly all bound for one neighbour, those with none cannot name the switch, unless they are over 16 times as many.
Nor can either sort name the link that they came in by: with only the first rule, the leaf was paged 5 s later for its link from a ToR. The test fails without the fix, and the seed, taken up at 9 s, no longer names the leaf.

**Cost.** A switch's own loss of replies may wait until one is lost on the way to a second neighbour.

**Its limit.** It takes two losses in runs that show the next hop. A trial sends such runs.
