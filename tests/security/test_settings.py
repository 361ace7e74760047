"""What the configuration refuses, and the files that `hopsight keys` writes."""

import stat
from pathlib import Path

import pytest
from cryptography import x509

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput, validate
from hopsight.security import keys, tokens

FILES = {"certificate": "machine.pem", "key": "machine.key", "authority": "authority.pem"}
EVERYTHING = {"tokens_file": "tokens.yaml", "https": FILES, "tls": FILES}
OUTSIDE = ["0.0.0.0:80", "192.0.2.1:80", "box.example:80", {"listen": 80, "advertise": "192.0.2.1:80"}]


def config(security: dict | None = None, archive: dict | None = None, **ports: object) -> Config:
    def ports_of(*fields: str) -> dict[str, object]:
        return {field: ports.get(field, 1) for field in fields}

    store = {"stores": {"store-0": ports_of("client", "peer", "guard")}}
    settings = {
        "topology": "topology.json",
        "secret_file": "secret",
        "probers": {"prober-0": ports_of("mailbox", "replies", "gateway")},
        "analyzers": {"analyzer-0": ports_of("mailbox", "localizer", "capture", "health")},
        "apis": {"api-0": ports_of("http")},
        "security": security or {},
        "archive": archive or {},
    }
    return validate(settings | ({"etcd": ports["etcd"]} if "etcd" in ports else store), Config, "hopsight.yaml")


def test_a_port_alone_means_loopback():
    assert {service.listen for service in config().services().values()} == {"127.0.0.1:1"}
    assert config().analyzers["analyzer-0"].capture == config().probers["prober-0"].replies == "127.0.0.1:1"


@pytest.mark.parametrize("address", OUTSIDE)
@pytest.mark.parametrize(
    ("port", "needed"),
    [("http", "tokens_file"), ("http", "https")] + [(port, "tls") for port in ("client", "peer", "guard")],
)
def test_a_port_off_loopback_needs_its_protection(port, needed, address):
    config(EVERYTHING, **{port: address})
    with pytest.raises(BadInput, match=rf"^hopsight.yaml: security.{needed}: .*\.{port} is not on loopback"):
        config({name: value for name, value in EVERYTHING.items() if name != needed}, **{port: address})


def test_someone_elses_etcd_needs_tls_too():
    with pytest.raises(BadInput, match=r"security\.tls"):
        config(etcd=["192.0.2.1:2379"])


def test_a_trusted_network_waives_encryption_but_never_tokens():
    ports = dict.fromkeys(("http", "mailbox", "client", "peer", "guard"), "192.0.2.1:80")
    config({"trusted_network": True, "tokens_file": "tokens.yaml"}, **ports)
    with pytest.raises(BadInput, match="tokens_file"):
        config({"trusted_network": True}, **ports)


def test_an_access_key_in_the_archives_url_is_refused_and_not_repeated():
    with pytest.raises(BadInput, match=r"archive\.url") as refusal:
        config(archive={"url": "s3://someone:hunter2@bucket/folder"})
    assert "hunter2" not in str(refusal.value)


def test_each_machine_gets_its_own_key_and_renewal_keeps_the_secret_and_the_authority(tmp_path: Path):
    two_machines = config(EVERYTHING, http={"listen": "0.0.0.0:443", "advertise": "api.example:443"})
    folders = keys.make_keys(two_machines, tmp_path)
    assert [folder.name for folder in folders] == ["127.0.0.1", "api.example"]
    before = {path.name: path.read_bytes() for path in folders[1].iterdir()}
    assert set(before) == {keys.SECRET, keys.AUTHORITY, keys.CERTIFICATE, keys.KEY}
    names = x509.load_pem_x509_certificate(before[keys.CERTIFICATE]).extensions.get_extension_for_class(
        x509.SubjectAlternativeName
    )
    assert {str(name.value) for name in names.value} == {"api.example", "127.0.0.1"}
    keys.make_keys(two_machines, tmp_path)
    assert {name for name in before if (folders[1] / name).read_bytes() == before[name]} == {
        keys.SECRET,
        keys.AUTHORITY,
    }
    private = [*tmp_path.rglob("*.key"), *tmp_path.rglob(keys.SECRET)]
    assert {stat.S_IMODE(path.stat().st_mode) for path in private} == {0o600}


def test_the_roster_follows_its_file_and_refuses_everyone_while_that_is_broken(tmp_path: Path):
    path, olga = tmp_path / "tokens.yaml", tokens.Holder("olga", tokens.Role.operator)
    old, roster = tokens.grant(path, olga), tokens.Roster(path)
    assert roster.holder_of(old) == olga
    new = tokens.grant(path, olga)
    assert (roster.holder_of(old), roster.holder_of(new), roster.holder_of("")) == (None, olga, None)
    whole = path.read_text()
    path.write_text(whole + "[")
    assert roster.holder_of(new) is None
    path.write_text(whole)
    assert roster.holder_of(new) == olga
