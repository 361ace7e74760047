"""The worked configuration and the systemd units in deploy/."""

import shutil
import ssl
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from hopsight.base.config import Config, load_config, split_address
from hopsight.cli.roles import ROLES
from hopsight.security import keys, tls

DEPLOY = Path(__file__).parents[2] / "deploy"


@pytest.fixture(scope="module")
def machines(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Config]:
    """Each machine's /etc/hopsight, laid out as deploy/README.md says."""
    root, found = tmp_path_factory.mktemp("machines"), {}
    for folder in keys.make_keys(load_config(DEPLOY / "hopsight.yaml"), root / "all-keys"):
        shutil.copytree(folder, root / folder.name / "keys")
        found[folder.name] = load_config(Path(shutil.copy(DEPLOY / "hopsight.yaml", root / folder.name)))
    return found


def shake_hands(client: ssl.SSLContext, server: ssl.SSLContext, host: str) -> None:
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = client.wrap_bio(back, there, server_hostname=host), server.wrap_bio(there, back, server_side=True)
    for end in ends * 2:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert all(end.version() for end in ends)


def test_everything_is_switched_on_and_each_node_has_a_machine(machines):
    config = next(iter(machines.values()))
    security = config.security
    assert security.tokens_file and security.https and security.tls
    assert not security.trusted_network and config.archive.url.startswith("s3://")
    assert len(machines) == sum(map(len, (config.probers, config.analyzers, config.stores, config.apis)))
    assert len({each.secret() for each in machines.values()}) == 1
    assert len({each.security.tls.key.read_bytes() for each in machines.values()}) == len(machines)


def test_every_machine_can_call_every_store_and_none_can_pose_as_one(machines):
    for caller, config in machines.items():
        for host, _ in map(split_address, config.etcd_endpoints):
            shake_hands(tls.calling(config.security.tls), tls.answering(machines[host].security.tls), host)
            if caller != host:
                with pytest.raises(ssl.SSLCertVerificationError):
                    shake_hands(tls.calling(machines[host].security.tls), tls.answering(config.security.tls), host)


def test_the_authority_vouches_for_each_api_node_by_name(machines):
    config = next(iter(machines.values()))
    for host, _ in (split_address(api.http.reach) for api in config.apis.values()):
        shake_hands(tls.trusting(config.security.https.authority), tls.serving(machines[host].security.https), host)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_a_unit_for_every_role(tmp_path: Path):
    units = shutil.copytree(DEPLOY / "systemd", tmp_path / "units")
    common = units / "hopsight-.service.d" / "common.conf"
    common.write_text(common.read_text().replace("/opt/hopsight/.venv/bin/hopsight", sys.executable))
    names = [f"{units}/hopsight-{role}@node-0.service" for role in ROLES]
    verified = subprocess.run(["systemd-analyze", "verify", *names], capture_output=True, text=True)
    assert verified.returncode == 0, verified.stderr
    assert "hopsight" not in verified.stderr
