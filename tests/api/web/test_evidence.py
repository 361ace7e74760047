"""An alert's pcapng, read back by Scapy, against the packets that were really written."""

from dataclasses import replace
from io import BytesIO

import numpy as np
import pytest
from scapy.layers.inet import TCP
from scapy.utils import rdpcap

from hopsight.analyzer.paths import describe_probe
from hopsight.api.web.evidence import capture_of
from hopsight.base.records import AlertEvent, Evidence, Intent, Outcome, Seal
from hopsight.plan.rounds import BASELINE, NICS, RACKS, SWITCHES, segment
from hopsight.plan.site import Site

ROWS = [
    segment(NICS, 0, 6, span=2, purpose=BASELINE, key=1 << 30),
    segment(RACKS, 0, 2, run=4, large=True, key=5),
    segment(SWITCHES, 6, 2, run=4, key=9),
]
ROUTED = ["border-0", "spine-0-0", "leaf-0-0", "tor-0-0", "tor-0-0", "leaf-0-0", None, None]


@pytest.mark.parametrize(
    ("index", "last_point", "layers_left"),
    [(3, 6, 0), (11, 4, 0), (11, 10, None), (19, 4, 7), (19, 7, 5)],
    ids=["census", "routed", "its reset", "loopback entering", "loopback leaving"],
)
def test_a_probe_is_shown_as_sent_and_as_last_seen(site, write, index, last_point, layers_left):
    _, sent, packets, _ = write(ROWS)
    none, probe_id = np.zeros(0, np.uint32), sent.first + index
    seal = Seal(Intent(sent.first, sent.plan.count, sent.plan.encode()), Outcome.answered, none, none)
    path = describe_probe(site.fabric, seal, probe_id)["route"] or ROUTED
    probe = Evidence(probe_id=str(probe_id), leg="probe", last_seen=None, next=None, path=path, last_point=last_point)
    firing = AlertEvent(switch="leaf-0-0", seq=1, state="firing", kind="loss", at=0, evidence=[probe])
    as_sent, last_seen = rdpcap(BytesIO(capture_of(firing, {sent.first: seal}, {sent.plan.topology: site})))
    assert bytes(as_sent)[14:] == packets[index]
    if layers_left is None:
        assert (last_seen[TCP].flags, last_seen[TCP].dport) == ("RA", as_sent[TCP].sport)
    else:
        assert bytes(last_seen)[14:] == packets[index][20 * (len(path) - layers_left) * bool(layers_left) :]


def test_no_probe_is_rebuilt_with_another_secret_or_port_than_it_was_sent_with(site, write):
    _, sent, _, _ = write(ROWS, stamp=site.stamp)
    none = np.zeros(0, np.uint32)
    seal = Seal(Intent(sent.first, sent.plan.count, sent.plan.encode()), Outcome.answered, none, none)
    probe = Evidence(probe_id=str(sent.first), leg="probe", last_seen=None, next=None, path=ROUTED, last_point=6)
    firing = AlertEvent(switch="leaf-0-0", seq=1, state="firing", kind="loss", at=0, evidence=[probe])
    new_secret = Site.of(site.fabric, site.promise, site.probing, b"another test's secret")
    new_port = replace(site, probing=site.probing.model_copy(update={"port": 47012}))
    captures = [capture_of(firing, {sent.first: seal}, {0: each}) for each in (site, new_secret, new_port)]
    assert [*map(bool, captures)] == [True, False, False]
