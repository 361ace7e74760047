# N754: As a leaf or a border dies, the ToRs below it get a notice of loss at the last hop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_replies_that_seem_lost_at_the_hosts_as_a_leaf_dies_are_no_loss_at_the_last_hop`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8100001`, `8100037` and `8100108`, 3 runs of 60, up to 13 sound ToRs had a `last_hop_loss` notice for a second.

**Cause.** A lost reply that lacks its ToR's copy seems lost at its host. The replies that do have that copy are set against those, but a lone one is told of only at a second look, half a second later.

**Fix.** An excess that comes all at once must last for 1.5 s.

**Cost.** The notice of loud loss at the last hop comes that much later. The ToR is `partial` meanwhile, as before.
