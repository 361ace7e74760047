# PAGE25: A switch that comes back sound while the ledger is away is paged

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_power.py::test_a_switch_that_comes_back_while_the_ledger_is_away_pages_only_if_it_is_dead`
- **Found by:** reading the fix of PAGE10

**How it shows.** gNMI holds back the page of a switch that is off. The switch comes back while there is no quorum, and forwards. It is paged 30 s later, with every cause, a moment before its alert resolves.

**Cause.** That it forwards is known only from a view of coverage, and views go through the ledger. A switch that comes back dead looks the same to the api nodes, and must be paged after 30 s.

**Fix.** While the api nodes stand in, a localizer sends them its open alerts' clean spells with each view, and gNMI's holds go by those.
On real processes with two of three stores killed, a ToR that came back sound paged nobody, and one that came back dead was paged 30 s later.

**Cost.** One more request to each api node for each view, only during an outage and while an alert is open.

**What is left.** A page that several switches share has no clean spell. It goes by their coverage, which still needs the ledger, so it is sent 30 s after they come back.
