# OPS8: `import-netbox --apply --every` does not recover from a restore

- **State:** fixed
- **Kind:** lost page
- **Test:** `tests/cli/test_inventory.py`
- **Found by:** an independent test of the restore, on real processes with a mock of NetBox

**How it showed.** A ToR was imported after a backup. After the restore it was not watched, and the importer said nothing.

**Cause.** It applied only when its own file changed.

**Fix.** Each round it also asks what was last applied, and applies again if that is from before its own last apply. What a person has applied since stands until NetBox changes.

**Cost.** One request a round.
