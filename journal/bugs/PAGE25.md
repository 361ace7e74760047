# PAGE25: A switch that comes back sound while the ledger is away is paged

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_power.py::test_a_switch_that_comes_back_sound_while_the_ledger_is_away_pages_nobody`
- **Found by:** reading the fix of PAGE10

**How it shows.** gNMI holds back the page of a switch that is off. The switch comes back while there is no quorum, and forwards. It is paged 30 s later, with every cause, a moment before its alert resolves.

**Cause.** That it forwards is known only from a view of coverage, and views go through the ledger. A switch that comes back dead looks the same to the api nodes, and must be paged after 30 s.

**Left to try.** The localizers could send their open alerts' clean spells with each request to the stand-in.
