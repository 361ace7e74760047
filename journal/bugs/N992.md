# N992: Probes that hosts drop while their ToR's mirror is dark are called network_timeout

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_verdict.py::test_a_mirror_speaks_for_many_missing_copies_only_if_it_made_one_in_their_round`
- **Found by:** a sweep of new seeds

**How it showed.** In `flickering-mirrors:8200015`, 280 of the recorded probes that a host had dropped were put on the network, where 215 are allowed. No alert was false.

**Cause.** A ToR's mirror was off for 1.5 s, and its hosts dropped everything for just as long. So no copy was known to be due. The mirror had worked earlier in the same batch, and was taken to have worked throughout.

**Fix.** Where more than two long runs of a round end just above a ToR that copied nothing of that round, they are `insufficient_evidence`. So now are those of a ToR that really eats everything for a round, which gives the same packets.
