# CON3: A click could acknowledge an alert that had grown in place, and a link's pass outlasted its ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_beside_an_alert.py`
- **Found by:** a test of the console in a browser

**How it showed.** A click 150 ms after a cable's alert had become a dead switch acknowledged that, with the cable's note. A link's green "Passed" stayed after its ToR had died.

**Cause.** Only a button that had moved was held back. `isNamed` matched only the first end of a link.

**Fix.** For 1.2 s after a growth, and once for a note that was typed before it, the form says that the alert has grown and sends nothing. Both ends of a link count.
