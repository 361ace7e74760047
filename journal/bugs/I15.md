# I15: The open alert of a removed switch cannot be acknowledged, and odd options give a traceback

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_careless_requests.py::test_an_open_alert_can_be_acknowledged_though_its_switch_has_left_the_topology`, `tests/api/test_careless_requests.py::test_an_option_that_the_api_would_refuse_gets_one_line`

The same cause as [C23](C23.md) and [C24](C24.md).
