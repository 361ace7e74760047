# STALL1: A warning grew tenfold for what its rack's stalled hosts had dropped

- **State:** open
- **Kind:** wrong answer
- **Test:** none. `hopsight sweep` shows it on `never-pages:85001000` at `ec8ff02a`
- **Found by:** a sweep of new seeds

**How it showed.** A ToR that lost 0.02% had a right warning. All its hosts then dropped a fifth of their probes for 12 s. About 3 s after that ended, the warning was updated to 0.2% and said that it had grown. It went back to 0.018% after 3 s, and never became `critical`.

**Likely cause.** The update's table has 53 of 26,784 small routed probes lost. That is the hosts' 20% times the 1% of copies that went missing, so probes that a host dropped and whose egress copy was lost were probably counted as the ToR's. That was not confirmed.
