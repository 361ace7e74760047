# OUT3: An import gives a ToR's owner to all of its servers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_repair_desk.py::test_an_inventorys_other_devices_give_their_owner_to_no_server`

**How it showed.** By reading. `labels import` and `import-netbox` sent every device's name as a search term. So a ToR stood for its rack, and `srv1 bmc` for `srv1`. Pages are routed by those labels.

**Fix.** An import asks with `literal`: each entry is one device's name or address, and switches are passed over.
