"""Certificates that near their end."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from cryptography import x509

from hopsight.api.certificates import CertificateWatch
from hopsight.base.config import Security, Tls, load_config
from hopsight.security import keys
from hopsight.security.expiry import ENDS_COUNTER, WARNED_S, expiry_times, in_words

CONFIG = Path(__file__).parents[2] / "deploy" / "hopsight.yaml"


def days_left(machine: Path) -> dict[str, int]:
    files = Tls(certificate=machine / keys.CERTIFICATE, key=machine / keys.KEY, authority=machine / keys.AUTHORITY)
    return {
        Path(path).name: round((at - time.time()) / 86_400) for path, at in expiry_times(Security(tls=files)).items()
    }


def certificates(machine: Path) -> list[x509.Certificate]:
    return [
        x509.load_pem_x509_certificate((machine / name).read_bytes()) for name in (keys.CERTIFICATE, keys.AUTHORITY)
    ]


def test_a_renewal_outlasts_an_old_authority_and_can_go_one_machine_at_a_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as long_ago:
        long_ago.setattr(keys, "AUTHORITY_DAYS", 11)
        machine = keys.make_keys(load_config(CONFIG), tmp_path)[0]
    assert days_left(machine) == {keys.CERTIFICATE: 824, keys.AUTHORITY: 10}
    old, old_authority = certificates(machine)
    keys.make_keys(load_config(CONFIG), tmp_path)
    assert days_left(machine) == {keys.CERTIFICATE: 824, keys.AUTHORITY: 3649}
    new, new_authority = certificates(machine)
    old.verify_directly_issued_by(new_authority)
    new.verify_directly_issued_by(old_authority)


def test_a_file_that_only_openssl_reads_stops_no_node(tmp_path: Path) -> None:
    authority = (machine := keys.make_keys(load_config(CONFIG), tmp_path)[0]) / keys.AUTHORITY
    authority.write_text(authority.read_text().replace(" CERTIFICATE", " TRUSTED CERTIFICATE"))
    assert days_left(machine) == {keys.CERTIFICATE: 824}


def test_the_other_nodes_certificates_are_watched_also_once_they_have_stopped_reporting() -> None:
    config, now = load_config(CONFIG), time.time()
    prober, tracker = next(iter(config.probers)), SimpleNamespace(expiry_times={"machine.pem": now + 1e8})
    watch = CertificateWatch(config, tracker)
    watch.look({prober: {ENDS_COUNTER: now + 60}, "removed": {ENDS_COUNTER: now + 1}}, {"store-2": now + 600})
    assert {*tracker.expiry_times} == {"machine.pem", f"{prober}:tls", "removed:tls", "store-2:tls"}
    watch.look({}, {})
    assert f"{prober}:tls expired" in in_words(tracker.expiry_times, now + 61)
    watch.look({prober: {ENDS_COUNTER: now + 1e8}}, {})
    assert not in_words(tracker.expiry_times, now + 61, WARNED_S)
