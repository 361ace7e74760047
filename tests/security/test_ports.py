"""A real cluster with everything on. At each of its ports the right client gets in, and no other."""

import json
import os
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import grpc
import httpx
import psutil
import pyarrow.fs
import pytest
import zmq
from zmq.utils.monitor import recv_monitor_message

from hopsight.api.client import ApiUnavailable, Client, Refused
from hopsight.base.config import LOOPBACK, Tls, split_address
from hopsight.cluster.supervisor import group_members
from hopsight.cluster.transport import configured_transports
from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.etcd.channels import CallFailed, Credentials, credentials
from hopsight.ledger.store.reports import ask
from hopsight.security import keys, tls, tokens
from hopsight.security.curve import key_pair
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.cluster.objects import BUCKET
from hopsight_lab.scenario.schema import Scenario, SwitchFault

pytestmark = pytest.mark.cluster

FAULT = SwitchFault.model_validate({"at": 0, "for": 60, "kind": "loss", "switch": "tor-0-1", "rate": 0.02})


@pytest.fixture(scope="module")
def cluster(small_scenario: Scenario, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(small_scenario, tmp_path_factory.mktemp("secure"), secure=True) as running:
        running.wait_until_ready()
        running.lab.inject(FAULT)
        eventually(lambda: running.client.alerts().events)
        yield running


@pytest.fixture(scope="module")
def foreign(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Tls:
    """Trusts our authority, but was certified by another."""
    (folder,), ours = keys.make_keys(cluster.config, tmp_path_factory.mktemp("other")), cluster.config.security.tls
    return Tls(certificate=folder / keys.CERTIFICATE, key=folder / keys.KEY, authority=ours.authority)


@pytest.fixture(scope="module")
def outsiders(foreign: Tls) -> list[ssl.SSLContext | None]:
    """No TLS, no certificate, and the wrong one."""
    return [None, tls.trusting(foreign.authority), tls.calling(foreign)]


def eventually(attempt):
    give_up_at = time.monotonic() + 60
    while not (result := attempt()):
        assert time.monotonic() < give_up_at
        time.sleep(0.2)
    return result


def browser(cluster: Cluster, url: str, authorization: str | None = None) -> httpx.Client:
    headers = {"Authorization": authorization} if authorization else {}
    trust = tls.trusting(cluster.config.security.https.authority)
    return httpx.Client(base_url=url, headers=headers, verify=trust, trust_env=False)


def hopsight(cluster: Cluster, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"HOPSIGHT_CONFIG": str(cluster.config_path)} | environment
    command = [sys.executable, "-m", "hopsight", *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def test_the_nodes_listen_on_loopback_and_only_where_the_configuration_says(cluster: Cluster):
    groups = group_members(cluster.nodes.process_groups()).values()
    pids = [process.pid for members in groups for process in members]
    ours = [each for pid in pids for each in psutil.Process(pid).net_connections()]
    labs = [each for pid in cluster.lab.pids for each in psutil.Process(pid).net_connections()]
    # gRPC calls an IPv4 address from an IPv6 socket.
    assert {each.laddr.ip.removeprefix("::ffff:") for each in ours + labs} == {LOOPBACK}
    listening = {"{}:{}".format(*each.laddr) for each in ours if each.status == psutil.CONN_LISTEN}
    assert listening == {service.listen for service in cluster.config.services().values()}


def test_every_route_needs_a_token_and_every_change_an_operators(cluster: Cluster):
    viewer = tokens.grant(cluster.config.security.tokens_file, tokens.Holder("val", tokens.Role.viewer))
    for url in cluster.config.api_urls:
        with browser(cluster, url) as anonymous:
            paths = anonymous.get("/openapi.json").json()["paths"]
        routes = [(method, path) for path, methods in paths.items() for method in methods]
        routes += [("get", "/metrics"), ("get", "/added-later"), ("post", "/"), ("delete", "/static/x")]
        for wrong in (None, "Bearer", f"Bearer {viewer}x", f"Basic {viewer}", viewer):
            with browser(cluster, url, wrong) as stranger:
                assert {stranger.request(*route).status_code for route in routes} == {401}
                assert stranger.get("/static/%2e%2e/status").is_client_error
        with browser(cluster, url, f"Bearer {viewer}") as reader:
            assert {reader.request(*route).status_code for route in routes if route[0] != "get"} == {403}
            assert reader.get("/status").is_success


def test_the_api_speaks_only_tls_and_its_client_trusts_only_the_authority(cluster: Cluster):
    for urls in (cluster.addresses, cluster.config.api_urls):
        with Client(urls, cluster.lockdown.token) as client, pytest.raises(ApiUnavailable):
            client.status()


def test_the_tokens_holder_is_recorded_and_a_revoked_token_stops_at_once(cluster: Cluster):
    token = hopsight(cluster, "keys", "grant", "olga", "--operator").stdout.strip()
    assert token not in cluster.config.security.tokens_file.read_text()
    assert hopsight(cluster, "ack", FAULT.switch).returncode == 2
    elsewhere = {"HOPSIGHT_API": cluster.addresses[1], "HOPSIGHT_AUTHORITY": str(cluster.config.security.tls.authority)}
    acked = hopsight(cluster, "ack", FAULT.switch, "--by", "mallory", "--json", HOPSIGHT_TOKEN=token, **elsewhere)
    assert json.loads(acked.stdout)["by"] == "olga"
    assert hopsight(cluster, "keys", "revoke", "olga").returncode == 0
    with Client.of(cluster.config, token) as client, pytest.raises(Refused, match="token"):
        client.status()


def test_etcd_takes_only_certified_clients(cluster: Cluster, foreign: Tls):
    def read(address: str, context: Credentials) -> object:
        with closing(Member(address, context)) as member:
            return member.call("KV/Range", rpc.RangeRequest(key=b"any"), 5)

    ours = cluster.config.security.tls
    for address in cluster.config.etcd_endpoints:
        assert read(address, credentials(ours))
        for context in (None, grpc.ssl_channel_credentials(ours.authority.read_bytes()), credentials(foreign)):
            with pytest.raises(CallFailed):
                read(address, context)


def test_etcd_takes_only_certified_peers(cluster: Cluster, foreign: Tls):
    def members(address: str, context: ssl.SSLContext | None) -> httpx.Response:
        url = f"{'https' if context else 'http'}://{address}/members"
        return httpx.get(url, verify=context or True, trust_env=False).raise_for_status()

    ours = cluster.config.security.tls
    for store in cluster.config.stores.values():
        assert len(members(store.peer.reach, tls.calling(ours)).json()) == len(cluster.config.stores)
        for context in (None, tls.trusting(ours.authority), tls.calling(foreign)):
            with pytest.raises(httpx.HTTPError):
                members(store.peer.reach, context)


def test_a_guard_answers_only_certified_callers_and_a_silent_one_blocks_nobody(cluster: Cluster, outsiders):
    for store in cluster.config.stores.values():
        with socket.create_connection(split_address(store.guard.reach)):
            assert ask(store.guard.reach, tls.calling(cluster.config.security.tls)).state == "serving"
        assert not any(ask(store.guard.reach, context) for context in outsiders)


def admitted(address: str, inbox_key: bytes | None = None, own_keys: tuple[bytes, bytes] | None = None) -> bool:
    with zmq.Context() as context, context.socket(zmq.PUSH) as sender:
        if own_keys:
            sender.curve_serverkey, (sender.curve_publickey, sender.curve_secretkey) = inbox_key, own_keys
        with sender.get_monitor_socket(zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED) as monitor:
            sender.connect(f"tcp://{address}")
            assert monitor.poll(10_000)
            event = recv_monitor_message(monitor)["event"]
            sender.disable_monitor()
    return event == zmq.EVENT_HANDSHAKE_SUCCEEDED


def test_a_transport_admits_only_holders_of_the_secret(cluster: Cluster):
    secret, other = cluster.config.secret(), b"another cluster's secret"
    for node, service in configured_transports(cluster.config).items():
        inbox_key, sender_keys = key_pair(secret, node)[0], key_pair(secret, "sender")
        assert admitted(service.reach, inbox_key, sender_keys)
        assert not admitted(service.reach)
        assert not admitted(service.reach, key_pair(other, node)[0], key_pair(other, "sender"))
        assert not admitted(service.reach, key_pair(secret, "prober/another")[0], sender_keys)
        assert not admitted(service.reach, inbox_key, zmq.curve_keypair())
        assert not admitted(service.reach, inbox_key, (sender_keys[0], zmq.curve_keypair()[1]))


def test_outcomes_reach_the_s3_archive_which_takes_only_its_key(cluster: Cluster):
    files, everything = cluster.lockdown.objects.files(), pyarrow.fs.FileSelector(BUCKET, recursive=True)
    path = eventually(lambda: [each.path for each in files.get_file_info(everything) if each.extension == "parquet"])[0]
    assert any(page.table.num_rows for page in cluster.client.read_outcomes(sample=101))
    assert not cluster.config.archive.path.exists()
    for key in ({"anonymous": True}, {"access_key": "someone", "secret_key": "else"}):
        with pytest.raises(OSError, match=r"ACCESS_DENIED|InvalidAccessKeyId|INVALID_ACCESS_KEY_ID"):
            pyarrow.fs.S3FileSystem(**cluster.lockdown.objects.endpoint, **key).open_input_file(path)


@pytest.mark.parametrize("real_names", [True, False])
def test_schemathesis_draws_no_server_error(cluster: Cluster, tmp_path: Path, real_names: bool):
    fixed: dict[str, object] = {"query.wait_s": 0}  # long polls would only add waiting
    if real_names:  # or little would get past a 404
        firing = cluster.client.switch(FAULT.switch).alerts[0]
        fixed |= dict.fromkeys(("path.switch", "query.switch", "query.name"), firing.switch)
        fixed |= {"query.seq": firing.seq, "path.probe_id": firing.evidence[0].probe_id}
    lines = ["[parameters]", *(f'"{name}" = {json.dumps(value)}' for name, value in fixed.items())]
    (tmp_path / "schemathesis.toml").write_text("\n".join(lines))
    command = [sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.config.api_urls[0]}/openapi.json"]
    command += ["--checks=not_a_server_error", "--max-examples=60", "--seed=1", "--no-color"]
    command += [f"--tls-verify={cluster.config.security.https.authority}"]
    command += [f"--header=Authorization: Bearer {cluster.lockdown.token}"]
    ran = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, env=os.environ | {"NO_PROXY": LOOPBACK})
    assert ran.returncode == 0, ran.stdout + ran.stderr
