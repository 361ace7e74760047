# N96: A link that loses both ways is said to lose on the way up

- **State:** open
- **Kind:** wrong answer
- **Test:** none: seen once, on real processes, and not yet tried in the simulator
- **Known issue:** A link's alert can give one direction though the link loses packets in both; the link that it names is right.

**How it showed.** In the audit's run `together` (seed 9003, the last of three), the link between `tor-6-5` and `leaf-6-0` lost 1% in any direction. The alert named it from the leaf
after 1.2 s, with `direction: up`, and was never updated. The drill's `alert_details_true` found it; the audit's own check allows it.

**Cause.** Not looked for.
