"""A configuration under which nothing would ever be archived is refused."""

import pytest
from pydantic import ValidationError

from hopsight.base.config import Config


def config_with(second_api: str, **archive: str) -> Config:
    settings = {
        "topology": "topology.yaml",
        "secret_file": "secret",
        "probers": {"prober-0": {"mailbox": 1, "replies": 2, "gateway": 3}},
        "analyzers": {"analyzer-0": {"mailbox": 4, "localizer": 5, "capture": 6, "health": 7}},
        "apis": {"api-0": {"http": "192.0.2.1:8"}, "api-1": {"http": second_api}},
        "etcd": [10],
        "security": {"tokens_file": "tokens", "trusted_network": True},
    }
    return Config.model_validate(settings | {"archive": archive})


def test_api_nodes_on_different_machines_need_an_archive_that_they_share():
    with pytest.raises(ValidationError, match="different machines"):
        config_with("192.0.2.2:8")
    assert config_with("192.0.2.1:9") and config_with("192.0.2.2:8", path="/mnt/archive")
    assert config_with("192.0.2.2:8", url="s3://bucket/folder?endpoint_override=s3.example:443&region=here")


@pytest.mark.parametrize("url", ["bucket/folder", "https://s3.example/bucket", "s3:///folder", "s3://b/f?endpoint=a:1"])
def test_a_url_that_could_never_be_opened_is_refused(url):
    with pytest.raises(ValidationError, match=r"archive\.url"):
        config_with("192.0.2.2:8", url=url)
