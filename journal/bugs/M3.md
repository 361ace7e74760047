# M3: A switch that drops all that leaves by one side is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_switch_that_drops_all_that_leaves_by_one_side_is_not_taken_for_one_link`

**How it showed.** In the simulator, for a border, a leaf and a ToR.

**Cause.** Where no copy showed the next hop, `rivals._put_unnamed` let a single link lose all of that side's probes, and
`probing.py` left those probes out of the far ends' counts.

**Fix.** One link can lose no more than it carries. The three are alerted in 0.6 to 1.1 s. (Commit 31781f3.)

**Cost.** It takes an advantage from a rival explanation, and was among the suspects for the false pages of X4.

**Attacked.** With one of two uplinks shut, a neighbour that ate 60% or all on the other was named, and the sound switch below it was not.
