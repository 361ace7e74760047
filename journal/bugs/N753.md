# N753: A sound leaf is paged for late replies that a spine ate as its fault ended

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_replies_for_a_spine_that_eats_what_comes_from_below_are_not_the_leafs`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8100013` spine-1-1 eats all that comes from below until 14 s. At 14.9 s leaf-1-1 was paged, for its link to a rack whose hosts answered 6 s late.

**Cause.** Those hosts' runs straddled the fault's end, so the replies that got through showed that the lost ones were bound for that spine. Its fault had last been fitted to east-west loopbacks alone,
so it did not explain replies. As a rival it fitted badly, since by then it passed all its probes.

**Fix.** A loss is not surely a switch's own if a far louder neighbour's known fault is on another way through the side that faces it.

**Cost.** A quiet fault beside such a neighbour must be proved on its other links.
