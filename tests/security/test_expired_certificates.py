"""Certificates run out while their connections live on. Nothing else looks wrong until a node restarts."""

from contextlib import closing
from datetime import timedelta
from types import SimpleNamespace

import pytest

from hopsight.base.config import Security, Tls
from hopsight.ledger.store.advice import ask_about_tls, ask_for_advice
from hopsight.ledger.store.reports import serve_reports
from hopsight.ledger.store.rules import Report
from hopsight.security import keys, tls
from hopsight.security.expiry import expiry_times
from hopsight.status.tracker import Tracker
from hopsight.topology.load import load_fabric
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario


@pytest.fixture
def certify(tmp_path, monkeypatch):
    """Gives a machine's files, with a certificate that lasts for so many more days."""
    keys._found_authority(tmp_path)

    def lasting(days: int) -> Tls:
        monkeypatch.setattr(keys, "CLOCK_SLACK", timedelta(keys.MACHINE_DAYS - days))
        keys.certify(tmp_path, folder := tmp_path / str(days), {"127.0.0.1"})
        return Tls(certificate=folder / keys.CERTIFICATE, key=folder / keys.KEY, authority=folder / keys.AUTHORITY)

    return lasting


@pytest.mark.parametrize(("ours", "theirs"), [(100, -1), (-1, 100)], ids=["the stores'", "our own"])
def test_a_store_with_which_tls_fails_is_not_to_be_given_up(certify, ours, theirs):
    own, stores = certify(ours), {}
    with closing(Ports()) as ports:
        for name, days in {"store-0": 100, "store-1": theirs, "store-2": theirs}.items():
            stores[name] = SimpleNamespace(guard=SimpleNamespace(reach=f"127.0.0.1:{ports.take()}"))
            serve_reports(stores[name].guard.reach, tls.answering(certify(days)), lambda: Report(state="waiting"), {})
        config = SimpleNamespace(stores=stores, security=Security(tls=own), archive=SimpleNamespace(min_free_mb=0))
        advice = ask_for_advice(config) or ""
        assert "store-1 is running" in advice and "expired" in advice and "give-up-store" not in advice
        assert "expired" in ask_about_tls(config)


@pytest.mark.parametrize(
    ("days", "said", "is_paged"), [(100, "", False), (5, "expires at", False), (-1, "expired at", True)]
)
def test_the_status_names_a_certificate_near_its_end_and_the_page_one_that_is_past_it(
    certify, tmp_path, days, said, is_paged
):
    fabric = {
        "pods": 2,
        "tors_per_pod": 2,
        "leaves_per_pod": 2,
        "spines_per_plane": 2,
        "borders": 2,
        "hosts_per_tor": 2,
    }
    (file := tmp_path / "topology.json").write_text(topology_of(Scenario(duration=1, fabric=fabric)).model_dump_json())
    times = expiry_times(Security(tls=certify(days)))
    tracker = Tracker(SimpleNamespace(probers=[]), load_fabric(file), None, None, expiry_times=times)
    assert said in (tracker.certificate_trouble or "") and bool(tracker.certificate_trouble) == bool(said)
    assert ("machine.pem expired" in "; ".join(tracker.picture().blindness)) == is_paged
