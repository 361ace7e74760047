from tests.api.conftest import client, desk, running_desk, until

__all__ = ["client", "desk", "running_desk", "until"]
