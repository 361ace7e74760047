"""What operators, and accidents, do during a run. Each takes its entry in the run's list, and returns what it saw."""

import json
import shutil
import socket
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from itertools import count
from random import Random
from typing import Any

import httpx
import pyarrow as pa

from hopsight_lab.audit.api import Api, Stopped
from hopsight_lab.audit.site import Site

SAMPLE = 211
PATIENCE_S, HELD_S = 1.0, 30.0  # until a request is also sent to the other node; until it is given up
HEDGE_S = 0.4  # the patience of a client that leaves time for two changes in a cut of a second


def _as_of(api: Api, url: str = "", http: httpx.Client | None = None) -> dict[str, Any]:
    """The query that dates a change. The node at `url` is asked first, since another may hold the question."""
    with suppress(httpx.TransportError, KeyError):
        if http:
            return {"as_of": http.get(f"{url}/maintenance", timeout=HEDGE_S).headers["Hopsight-As-Of"]}
    return {"as_of": api.insist("GET", "/maintenance").headers["Hopsight-As-Of"]}


def maintain(site: Site, api: Api, chore: dict) -> dict:
    path = f"/maintenance/{chore['switch']}"
    api.insist("PUT", path, {"by": "audit"}, **_as_of(api)).raise_for_status()
    confirmed_at = time.time()
    api.stop.wait(chore["for"])
    ending_at = time.time()
    api.insist("DELETE", path, **_as_of(api))
    return {"confirmed_at": confirmed_at, "ending_at": ending_at}


def toggle_maintenance(site: Site, api: Api, chore: dict) -> dict:
    """Starts and ends it in turn, and reads it back. A request that a node holds is left open, to be served late."""
    path, changes, readings = f"/maintenance/{chore['switch']}", 0, []
    until, turns = time.time() + chore["for"], count()

    def is_confirmed(method: str, body: dict | None) -> bool:
        # Only the request itself may be late: one that began after the next change would rightly undo it.
        query = _as_of(api)
        sent = pool.submit(http.request, method, site.urls[next(turns) // 3 % 2] + path, json=body, params=query)
        with suppress(httpx.TransportError, TimeoutError):
            return sent.result(PATIENCE_S).status_code in (200, 204, 404)
        return False

    with site.http(site.token, HELD_S) as http, ThreadPoolExecutor(64) as pool:
        while time.time() < until:
            note = None if changes % 2 else f"turn {changes}"
            request = ("PUT", {"by": "audit", "note": note}) if note else ("DELETE", None)
            while not is_confirmed(*request):
                if api.stop.wait(0.1):
                    break
            changes += 1
            for _ in range(4):
                rows = api.insist("GET", "/maintenance").raise_for_status().json()
                found = next((row["note"] for row in rows if row["switch"] == chore["switch"]), None)
                readings.append({"note": found, "wanted": note, "seen_at": time.time()})
                time.sleep(0.2)
    return {"changes": changes, "readings": readings}


def hedge_maintenance(site: Site, api: Api, chore: dict) -> dict:
    """Changes a maintenance by requests straight to one node. If one waits there, it is confirmed and then undone at
    the other node.

    That state is held until the request has ended, so that no later change can hide a late one.
    """
    path, until = f"/maintenance/{chore['switch']}", time.time() + chore["for"]
    requests, readings, waiting, changes, node = list[dict](), list[dict](), set[Future](), 0, 0
    seen = _as_of(api)

    def send(url: str, note: str | None, query: dict[str, Any]) -> bool:
        requests.append(row := {"url": url, "note": note, "sent_at": time.time(), "code": None})
        with suppress(httpx.TransportError):
            method, body = ("PUT", {"by": "audit", "note": note}) if note else ("DELETE", None)
            answer = http.request(method, url + path, json=body, params=query)
            row |= {"code": answer.status_code, "seen_at": time.time()}
        return row["code"] in ((200,) if note else (204, 404))

    def change() -> str | None:
        nonlocal changes, node, seen
        note = None if changes % 2 else f"turn {changes}"
        while not api.stop.is_set():
            sent = pool.submit(send, site.direct_urls[node], note, seen)
            if wait([sent], HEDGE_S).not_done:
                waiting.add(sent)
            elif sent.result():
                changes += 1
                seen = _as_of(api, site.direct_urls[node], http)
                return note
            node = 1 - node
            time.sleep(0.05)
        raise Stopped

    with site.http(site.token, HELD_S) as http, ThreadPoolExecutor(256) as pool:
        while time.time() < until:
            note = change()
            if waiting:
                note = change()
                wait(waiting)
                waiting.clear()
            rows = api.insist("GET", "/maintenance").raise_for_status().json()
            found = next((row["note"] for row in rows if row["switch"] == chore["switch"]), None)
            readings.append({"note": found, "wanted": note, "seen_at": time.time()})
            node = len(readings) // 3 % 2
            time.sleep(0.1)
    return {"changes": changes, "readings": readings, "requests": requests}


def crowd_readers(site: Site, api: Api, chore: dict) -> dict:
    """Opens many readers. Half ask for the whole history, and half wait for an alert. None of them ever reads."""
    paths = [
        "/feeds/outcomes?cursor=",
        "/feeds/alerts?wait_s=20&cursor=" + api.insist("GET", "/alerts").json()["cursor"],
    ]
    with ExitStack() as held:
        for number in range(chore["readers"]):
            reader = held.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            reader.connect(("127.0.0.1", site.ports("apis", "http")[number % 2]))
            reader.sendall(f"GET {paths[number // 2 % 2]} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        api.stop.wait(chore["for"])
    return {}


def hold_cursors(site: Site, api: Api, chore: dict) -> dict:
    """A reader of both feeds that is away, and comes back once they have grown past where it was."""
    cursors = {"alerts": api.insist("GET", "/alerts").json()["cursor"], "outcomes": _read_outcomes(api)["cursor"]}
    api.stop.wait(chore["for"])
    answers = {feed: api.insist("GET", f"/feeds/{feed}", cursor=cursor) for feed, cursor in cursors.items()}
    return {"codes": {feed: answer.status_code for feed, answer in answers.items()}}


def back_up(site: Site, api: Api, chore: dict) -> dict:
    return site.run("backup-ledger", site.folder / "backup.db")


def restore(site: Site, api: Api, chore: dict) -> dict:
    return site.run("restore-ledger", "store-0", site.folder / "backup.db")


def damage_disk(site: Site, api: Api, chore: dict) -> dict:
    """One byte in every page of a store's database, while it is down. Later, what `status` asks of a person."""
    chance, files = Random(0), list((site.folder / "state" / chore["store"]).glob("**/snap/db"))
    for file in files:
        data = bytearray(file.read_bytes())
        for page in range(2 * 4096, len(data), 4096):
            data[page + chance.randrange(4096)] ^= 0x10
        file.write_bytes(data)
    api.stop.wait(chore["for"])
    if needed_a_person := "give-up-store" in api.insist("GET", "/status").text:
        site.run("give-up-store", chore["store"])
    return {"files": len(files), "needed_a_person": needed_a_person}


def spoil_archive(site: Site, api: Api, chore: dict) -> dict:
    """Reads the feed with the archive's largest file sound, then spoilt, and then put back."""
    file = max((site.folder / "archive").glob("**/*.parquet"), key=lambda file: file.stat().st_size)
    data, before = file.read_bytes(), _read_outcomes(api)
    middle = len(data) // 2
    file.write_bytes(data[:middle] + bytes(byte ^ 0xFF for byte in data[middle : middle + 64]) + data[middle + 64 :])
    spoilt, query = _read_outcomes(api), site.run("query", "SELECT count(*) FROM outcomes")
    file.write_bytes(data)
    api.stop.wait(chore["for"])
    return {"before": before, "spoilt": spoilt, "query_code": query["code"], "after": _read_outcomes(api)}


def unmount_archive(site: Site, api: Api, chore: dict) -> dict:
    """An empty folder takes its place, so the ledger fills."""
    archive, away = site.folder / "archive", site.folder / "archive-away"
    archive.rename(away)
    archive.mkdir(exist_ok=True)
    api.stop.wait(chore["for"])
    shutil.rmtree(archive)
    away.rename(archive)
    return {}


def change_topology(site: Site, api: Api, chore: dict) -> dict:
    """Changes the topology, first to a broken file, and then to one in which a switch has no mirror."""
    file, new = site.folder / site.config["topology"], site.folder / "topology.new"
    topology = json.loads(file.read_text())
    next(switch for switch in topology["switches"] if switch["name"] == chore["switch"])["mirror"] = None
    for text, pause_s in ((json.dumps(topology)[:-9], chore["for"]), (json.dumps(topology), 0)):
        new.write_text(text)
        new.replace(file)
        api.stop.wait(pause_s)
    return {}


def query(site: Site, api: Api, chore: dict) -> dict:
    outcomes = f"SELECT probe_id, outcome FROM outcomes WHERE probe_id % {SAMPLE} = 0"
    alerts = "SELECT switch, seq FROM alert_events"
    return {"outcomes": site.run("query", outcomes, "--json"), "alerts": site.run("query", alerts, "--json")}


def mistype(site: Site, api: Api, chore: dict) -> dict:
    commands = [
        ["trace", "probe"],
        ["trace", str(2**70)],
        ["switch", "nothing"],
        ["ack", "nothing"],
        ["query", "SELEC"],
        ["maintenance", "start", "tor-0-0", "--hours", "-1"],
        ["restore-ledger", "store-9", "nothing.db"],
        ["status", "--api", "127.0.0.1:99999"],
    ]
    return {"commands": [{"words": words} | site.run(*words) for words in commands]}


def _read_outcomes(api: Api) -> dict:
    """A sample of the whole feed, going on after each hole."""
    cursor, ids, holes = "", [], 0
    while True:
        answer = api.insist("GET", "/feeds/outcomes", cursor=cursor, sample=SAMPLE)
        if answer.status_code == 410:
            cursor, holes = answer.json()["hole"]["cursor"], holes + 1
            continue
        ids += pa.ipc.open_stream(answer.raise_for_status().content).read_all()["probe_id"].to_pylist()
        cursor = answer.headers["Hopsight-Cursor"]
        if answer.headers["Hopsight-Caught-Up"].lower() in ("true", "1"):
            return {"cursor": cursor, "ids": ids, "holes": holes}
