# SITE1: `drain-check` calls a drain safe that cuts two buildings apart

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unprobed.py`

**How it showed.** On two buildings that are joined spine to spine, `drain-check a-spine1 b-spine2` was `safe`, and took both links between them.

**Cause.** The built topology had only what is probed. Of a link between two switches of one level, or of a switch behind a rack, it kept a sentence.

**Fix.** It keeps every such port, and the drain is judged on the whole wiring too: see [unprobed-parts.md](../unprobed-parts.md).
