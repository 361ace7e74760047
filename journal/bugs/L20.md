# L20: A false `link_shut`

- **State:** open
- **Kind:** wrong answer
- **Test:** none: it was not reproduced
- **Known issue:** A `link_shut` notice was once given for a link that was up, on a machine short of cores; the cause is unknown.

**How it showed.** Once, in an audit on too few cores. No cause was found then.

None of about twenty simulations that were run for other false notices gave one.
