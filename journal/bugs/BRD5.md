# BRD5: A configuration that shares the default archive folder starts no upgraded node

- **State:** no bug: a deliberate break, with its step in the changelog
- **Kind:** other

**How it showed.** An independent test of the upgrade had api nodes on two addresses, which shared the default `archive` folder. Every upgraded node refused to start, and said why.

**Cause.** Since [DAT5](DAT5.md), a configuration with api nodes on several machines must name its archive. The default folder is mostly not shared, and then nothing is ever archived.

**Fix.** None: `path: archive` says that it is shared.
