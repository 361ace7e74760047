# R11: A crash of an analyzer restarts its localizer too

- **State:** no bug
- **Kind:** other
- **Test:** none: it was not run under systemd

If systemd passes such a restart on through `PartOf=`, that localizer loses its evidence. That breaks no promise. An analyzer and its localizer are one node,
and every drill's `kill` ends both (`supervisor.COMMANDS`): a standby has the same evidence, and takes over. With a single analyzer, hopsight is blind
while that is down in any case.
