# N400: A sound spine is paged for a leaf's fault, because its twin once had a loud one

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_link_whose_losses_are_put_on_a_loud_switch_does_not_clear_its_other_end`; `tests/localizer/test_all_clear.py::test_a_fault_that_is_long_over_explains_no_loss_until_it_is_proved_again`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500047`, `leaf-0-2` began to eat 0.1% from both of its spines. `spine-2-1` was paged for its link to it, and the leaf never was.

**Cause.** Two. The other spine had lost 1.2% until 28 s before, and its alert was still open. Three of the leaf's losses on their link were taken for that fault's
return, at its old rate, and all that followed were put on it. And the control for a link counted the probes over that other link as clearing the leaf, though it left out their losses.

**Fix.** A fault that has been gone for 10 s explains no loss until it is proved again. A link whose losses are put on a far louder fault does not clear its other end.
The seed, taken up from before the fault, now pages the leaf after 1.1 s, and no spine. Each test fails without its half of the fix.

**Cost.** A quiet link is not alerted while every other link of its far end, on that side, loses probes to a loud fault. Nothing then tells it from that far end.

**Tried.** Lowering the old fault's rate to what is being lost now. The spine was then spared, but the leaf's alert named one link.
