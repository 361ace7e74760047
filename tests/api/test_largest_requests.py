"""At 12,000 switches, no request costs an api node over 200 MB or 5 s: it is answered within that, or refused."""

import json
import re
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import product
from pathlib import Path
from urllib.parse import quote

import httpx
import psutil
import pytest

from hopsight.api.readers.protocol import MOST_TOPOLOGY_BYTES
from tests.api.conftest import Desk

pytestmark = pytest.mark.cluster

LARKFIELD = {"pods": 200, "tors_per_pod": 50, "leaves_per_pod": 8, "spines_per_plane": 48, "borders": 16}
MOST_MB, MOST_CPU_S = 200, 5
USUAL = {
    **dict.fromkeys(("switch", "part", "q"), "border-0"),
    **{"hosts": ["*"], "parts": ["border-0"], "by": "ada", "action": "exclude", "sql": "nothing", "fields": {}},
    **{"name": "team=a", "id": "a", "seq": 1, "probe_id": 2**60 + 1, "index": 1},
    **{"import_id": "an-import", "keys": ["team"], "labels": 0},
}
NUMBERS = 0, 1, 10**7, 2**64
TEXTS = "*", "*:*", "border-0", "pod-0", "x[0-99999]" + "x" * 480, "t[0-249999]", "20000d", "7d", "x" * 60_000
LISTS = (
    *([text] for text in ("*", "*:*", "spine-*:*", "x" * 2000 + "[0-999][0-999]", "[0-999][0-999]", "[1-200000]")),
    ["x" * 50 + "[0-240][0-999]"],
    ["\N{GHOST}" * 50 + "[0-240][0-999]"],
    ["10.[0-2].[0-255].[0-255]"],
    ["tor-[0-199]-[0-49]"],
    ["tor-[0-19]-[0-49]"],
    ["leaf-[0-124]-[0-7]"],
    ["leaf-[0-199]-[0-4]:tor-*-0"],
    ["spine-*"],
    ["*?" * 7000 + "[10-73]"],
    ["*" * stars + "?" * marks for stars in range(1, 9) for marks in range(8)],
    ["*"] * 1000,
    ["*:*"] * 1000,
    ["tor-[0-199]-[0-49]"] * 1000,
    ["a" + ":" * 20_000],
)
ITEMS = {"names": b'"x",', "lists": b"[],", "numbers": b"1,"}
ITEMS |= {"words": b'"' + b"x " * 100_000 + b'",', "ranges": b'"' + b"[1]" * 100_000 + b'",'}
AS_JSON = {"content-type": "application/json"}


@pytest.fixture(scope="module")
def desk(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Desk]:
    with ExitStack() as stack:
        desk = Desk(tmp_path_factory.mktemp("desk"), stack, LARKFIELD | {"hosts_per_tor": 20})
        desk.await_ready()
        desk.supervisor.kill("api-1")
        desk.append("border-0")
        yield desk


def cost_of(desk: Desk, method: str, path: str, **request) -> tuple[int, float, float]:
    """The status, or 0 if the node hung up; and the node's rise in memory and its processor time."""
    node = psutil.Process(next(pid for pid, name in desk.supervisor.process_groups().items() if name == "api-0"))
    Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
    held, used_s, status = node.memory_info().rss, sum(node.cpu_times()[:2]), 0
    with suppress(httpx.NetworkError, httpx.RemoteProtocolError):
        status = httpx.request(
            method, f"http://{desk.addresses[0]}{path}", timeout=60, verify=False, **request
        ).status_code
    peak_kb = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]
    return status, (int(peak_kb) * 1024 - held) / 2**20, sum(node.cpu_times()[:2]) - used_s


def extremes(schema: dict) -> tuple:
    kinds = {each.get("type") for each in schema.get("anyOf", [schema])}
    by_kind = {"array": LISTS, "string": TEXTS, "integer": NUMBERS, "number": NUMBERS, "boolean": (True,)}
    return tuple(value for kind in kinds for value in by_kind.get(kind, ()))


def requests_for(description: dict, path: str, method: str) -> Iterator[tuple[str, dict]]:
    """One with usual values, and then each parameter and each field in turn at each extreme of its type."""
    route = description["paths"][path][method]
    fields = {(each["in"], each["name"]): each["schema"] for each in route.get("parameters", ())}
    needed = [(each["in"], each["name"]) for each in route.get("parameters", ()) if each["required"]]
    for model in re.findall(r"schemas/(\w+)", json.dumps(route.get("requestBody"))):
        body = description["components"]["schemas"][model]
        fields |= {("body", name): schema for name, schema in body["properties"].items()}
        needed += [("body", name) for name in body.get("required", ())]
    changes = ({field: value} for field, schema in fields.items() for value in extremes(schema))
    for change in ({}, *changes):
        given: dict[str, dict] = {"path": {}, "query": {}, "body": {}}
        for (place, name), value in ({field: USUAL[field[1]] for field in needed} | change).items():
            given[place][name] = quote(str(value)) if place == "path" else value
        yield path.format(**given["path"]), {"params": given["query"], "json": given["body"] or None}


@pytest.mark.parametrize("methods", ["get", "put delete", "post"])
def test_every_route_is_bounded(desk, methods):
    description, costly = httpx.get(f"http://{desk.addresses[0]}/openapi.json").json(), []
    for (route, operations), method in product(description["paths"].items(), methods.split()):
        for path, request in requests_for(description, route, method) if method in operations else ():
            request["params"] = (desk.as_of() if method != "get" else {}) | request["params"]
            status, megabytes, cpu_s = cost_of(desk, method, path, **request)
            if status == 500 or megabytes > MOST_MB or cpu_s > MOST_CPU_S:
                costly.append(f"{status}, {megabytes:.0f} MB, {cpu_s:.1f} s: {method} {path[:50]} {str(request)[:150]}")
    assert not costly, "\n".join(costly)


@pytest.mark.parametrize("kind", ITEMS)
def test_a_labels_long_body_is_bounded(desk, kind):
    for size in (490_000, 3 << 20, 15 << 20, 200 << 20):
        body = b'{"by":"ada","hosts":[' + ITEMS[kind] * (size // len(ITEMS[kind])) + b'"x"]}'
        status, megabytes, cpu_s = cost_of(desk, "PUT", "/labels/team=a", content=body, headers=AS_JSON)
        assert status in (400, 404, 422) and megabytes < MOST_MB and cpu_s < MOST_CPU_S


def test_a_body_of_many_fields_and_the_longest_topology_are_refused_cheaply(desk):
    for path, body in (
        ("/labels/team=a", json.dumps(dict.fromkeys(range(240_000), 1))),
        ("/topology?by=ada", b"x" * (MOST_TOPOLOGY_BYTES - 1000)),
    ):
        status, megabytes, cpu_s = cost_of(desk, "PUT", path, content=body, headers=AS_JSON)
        assert status == 422 and megabytes < MOST_MB and cpu_s < MOST_CPU_S


def test_what_a_large_fleet_needs_is_not_refused(desk):
    every_host = {"by": "ada", "hosts": desk.fabric.nic_host}
    globs = [f"{host[:-1]}*" for host in desk.fabric.nic_host[::3125]]
    links = [f"spine-0-{spine}:leaf-{pod}-*" for pod in range(25) for spine in range(40)]
    assert cost_of(desk, "PUT", "/labels/team=all", json=every_host)[0] == 200
    assert cost_of(desk, "GET", "/between", params={"hosts": globs})[0] == 200
    assert cost_of(desk, "GET", "/drain-check", params={"parts": links})[0] == 200
