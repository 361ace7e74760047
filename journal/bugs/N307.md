# N307: `alerts --follow` leaves out a second notice of one kind at one switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_terminal.py::test_a_follower_is_told_of_each_shut_link_of_a_switch_and_each_server_that_is_off`
- **Found by:** a tester of the clients and connectors

**How it showed.** Two links of a leaf were shut in turn, and the first came back. The screen still said only that the first was shut.

**Cause.** Notices were told apart by kind and switch alone.

**Fix.** Those for a link or a moved host are told apart by their text too, and a changed list of servers is printed again. The test fails without the
fix.
