# N133: A true alert lists probes that its switch did not drop

- **State:** open
- **Kind:** wrong answer
- **Test:** none: a cut of the seed did not show it, and the whole takes minutes. Run `hopsight sweep replay production:2600101`
- **Known issue:** An alert for heavy loss at a ToR without IP-in-IP can name the right switch but list probes that it did not drop, and too high a rate.

**How it showed.** In `production:2600101`, `tor-0-1` ends no IP-in-IP and loses 83% on its way up from 18.8 s. It is rightly paged 3.3 s later, but for 100%,
and the wire bears out none of the three probes listed.

It was not traced, and no fix was tried. [X8](X8.md) failed the same check; whether the cause is the same is not known.
