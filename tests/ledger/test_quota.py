"""An etcd that reaches its quota refuses every write for good, also those that would make room."""

import pytest
from pydantic import ValidationError

from hopsight.config import Archive
from hopsight.ledger.store.node import FLAGS


def test_the_backlog_cannot_be_allowed_to_reach_the_quota():
    with pytest.raises(ValidationError, match="backlog_mb"):
        Archive(backlog_mb=FLAGS["quota-backend-bytes"] >> 20)
