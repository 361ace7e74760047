"""Chores that ask about jobs, drains and pauses, and that ask for changes while the stores are away."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx

from hopsight_lab.audit.api import Api
from hopsight_lab.audit.site import Site

ANSWER_S = 10  # a drain check takes up to 7 s, and a node without the ledger tries it for a few


def run_job(site: Site, api: Api, chore: dict) -> dict:
    """Labels a rack's hosts for a while, as a scheduler does. It asks about the job as it ends, and again later."""
    name = f"job={chore['rack']}"
    set_between = _change_label(api, "PUT", name, {"by": "audit", "hosts": [chore["rack"]]})
    listed = [_hosts_with(api, name) for _ in site.urls]
    api.stop.wait(chore["for"])
    removed_between = _change_label(api, "DELETE", name, None)
    listed_after = [_hosts_with(api, name) for _ in site.urls]
    answers = []
    for ask_at in (0, chore["again_at"] - chore["at"] + set_between[0]):
        api.stop.wait(max(0, ask_at - time.time()))
        answers += [api.insist("GET", "/between", hosts=name, during=name).raise_for_status().json() for _ in site.urls]
    spans = {"set_between": set_between, "removed_between": removed_between}
    return spans | {"listed": listed, "listed_after": listed_after, "answers": answers}


def ask_to_drain(site: Site, api: Api, chore: dict) -> dict:
    """Asks each node in turn whether a part may be drained."""
    answers, until = [], time.time() + chore["for"]
    with site.http(site.token, ANSWER_S) as http:
        while time.time() < until and not api.stop.wait(0.5):
            for url in site.urls:
                with suppress(httpx.TransportError):
                    asked_at, answer = time.time(), http.get(f"{url}/drain-check", params={"parts": chore["part"]})
                    if answer.status_code != 503:
                        answers.append({"asked_at": asked_at, "verdict": answer.raise_for_status().json()["verdict"]})
    return {"answers": answers}


def watch_pauses(site: Site, api: Api, chore: dict) -> dict:
    """Asks the nodes in turn at which ports a lossless queue is paused."""
    readings, until = [], time.time() + chore["for"]
    while time.time() < until and not api.stop.wait(0.25):
        pauses = api.insist("GET", "/delay").raise_for_status().json()["pauses"]
        readings.append({"seen_at": time.time(), "ports": [[pause["switch"], pause["peer"]] for pause in pauses]})
    return {"readings": readings}


def ask_without_stores(site: Site, api: Api, chore: dict) -> dict:
    """Begins just before the stores go. Asks both nodes to acknowledge an alert and to start a maintenance."""
    as_of = api.insist("GET", "/maintenance").headers["Hopsight-As-Of"]
    requests, until = list[dict](), time.time() + chore["for"]

    def ask(url: str) -> None:
        with suppress(httpx.TransportError):
            unconfirmed = http.get(f"{url}/unconfirmed-alerts").json()
            changes: list[tuple[str, str, dict, dict]]
            changes = [("POST", f"/alerts/{it['switch']}/ack", {"seq": it["seq"]}, {}) for it in unconfirmed[-1:]]
            changes.append(("PUT", f"/maintenance/{chore['switch']}", {}, {"as_of": as_of}))
            for method, path, body, query in changes:
                code = http.request(method, url + path, json=body | {"by": "audit"}, params=query).status_code
                requests.append({"request": f"{method} {path}", "code": code, "seen_at": time.time()})

    with site.http(site.token, ANSWER_S) as http, ThreadPoolExecutor() as pool:
        while not api.stop.wait(5) and time.time() < until:
            list(pool.map(ask, site.urls))
    in_maintenance = [row["switch"] for row in api.insist("GET", "/maintenance").raise_for_status().json()]
    return {"requests": requests, "in_maintenance": in_maintenance}


def pause_without_stores(site: Site, api: Api, chore: dict) -> dict:
    return site.run("probing", "pause", "--note", "audit")


def _change_label(api: Api, method: str, name: str, body: dict | None) -> tuple[float, float]:
    """When it was first asked for, and when it was confirmed. A 409 means that an unanswered try took effect."""
    asked_at = time.time()
    while True:
        as_of = api.insist("GET", "/labels", name=name).headers["Hopsight-As-Of"]
        if (answer := api.insist(method, f"/labels/{name}", body, as_of=as_of)).status_code != 409:
            answer.raise_for_status()
            return asked_at, time.time()


def _hosts_with(api: Api, name: str) -> int:
    return sum(label["hosts"] for label in api.insist("GET", "/labels", name=name).raise_for_status().json())
