# FAB14: The `link_shut` notice of a paged, shut link ends and returns

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** Now and then on real processes, after an alert for corruption. It has not been reproduced or traced.
