# XDP3: An analyzer takes ERSPAN that is addressed to another machine

- **State:** fixed
- **Kind:** other
- **Test:** `tests/wire/test_xdp.py::test_copies_for_another_machine_are_left_to_the_kernel`

**How it showed.** In an independent test on veths, ERSPAN for a foreign address reached our ring and never the kernel. A collector that is bridged or routed behind the interface would lose its mirror.

**Cause.** The XDP program tested no destination.

**Fix.** It takes only what is addressed to this machine. The configuration does not name the analyzers' address, so any that the machine has at the start counts.

**Cost.** Copies for an address that is added later come by the packet socket until the analyzer restarts. Another collector on the same machine and interface still needs `xdp: false`.
