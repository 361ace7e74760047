"""The clients that use the cluster during the drill, and write down what they are told."""

import json
import time
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from random import Random
from threading import Event, Thread

import httpx
import pyarrow as pa
import pyarrow.parquet as pq

from hopsight_lab.audit.api import Api, Stopped
from hopsight_lab.audit.site import Site

PARTITIONS = 3
PROBERS_PER_READER = 2  # of the unsampled feed: one reader of eight probers fell 50 s behind
LOST_PAGES = 0.05  # the share that a reader throws away, as if it had crashed before saving the cursor


class Clients:
    def __init__(self, site: Site, sample: int) -> None:
        self.site, self._sample = site, sample
        self._urls, self._stop, self._threads = site.urls, Event(), list[Thread]()
        self._rows: defaultdict[str, list[dict]] = defaultdict(list)
        self._pages: defaultdict[str, list[pa.Table]] = defaultdict(list)
        self._recent_ids: deque[int] = deque(maxlen=400)
        self._acknowledging: set[tuple[str, int, float]] = set()
        self._chance = Random(0)

    def start(self, restart_s: float) -> None:
        """Call it when the cluster is ready, which is the drill's second 0. All restarts at `restart_s`."""
        for number, url in enumerate(self._urls):
            self.spawn(self._follow_alerts, [url], f"pinned-{number}")
            self.spawn(self._follow_outcomes, [url], f"pinned-{number}", sample=self._sample)
            self.spawn(self._watch, [url], f"api-{number}")
        for part in range(PARTITIONS):
            query = {"sample": self._sample, "partition": part, "partitions": PARTITIONS}
            self.spawn(self._follow_outcomes, self._urls, f"part-{part}", **query)
        self.spawn(self._follow_alerts, self._urls, "hopping")
        parts = max(1, len(self.site.config["probers"]) // PROBERS_PER_READER)
        for part in range(parts):
            self.spawn(self._follow_outcomes, self._urls, "ranges", ranges=True, partition=part, partitions=parts)
        for job in (
            self._look_up_probes,
            self._list_alerts,
            self._list_switches,
            self._run_commands,
            self._ask_wrongly,
        ):
            self.spawn(job, self._urls)
        self.spawn(self._follow_alerts, self._urls, "again", after_s=restart_s)
        self.spawn(self._follow_outcomes, self._urls, "again", after_s=restart_s, sample=self._sample)

    def stop_and_save(self, folder: Path) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()
        folder.mkdir()
        (folder / "answers.json").write_text(json.dumps(self._rows))
        for reader, pages in self._pages.items():
            pq.write_table(pa.concat_tables(pages), folder / f"{reader}.parquet")

    def spawn(self, job: Callable, urls: list[str], *args, after_s: float = 0, **query) -> None:
        def run() -> None:
            self._stop.wait(after_s)
            try:
                job(Api(self.site, urls, self._stop), *args, **query)
            except Stopped:
                pass
            except Exception as error:
                self.note("surprises", client=f"{job.__name__}{args}", error=repr(error))

        thread = Thread(target=run, daemon=True)
        thread.start()
        self._threads.append(thread)

    def note(self, topic: str, **fields) -> None:
        self._rows[topic].append({"seen_at": time.time(), **fields})

    def _follow_alerts(self, api: Api, reader: str) -> None:
        cursor = ""
        while True:
            answer = api.insist("GET", "/feeds/alerts", cursor=cursor, wait_s=1)
            if went_back := self._went_back(answer, f"alerts/{reader}"):
                cursor = went_back["cursor"]
                continue
            page = answer.raise_for_status().json()
            if reader == "hopping" and self._chance.random() < LOST_PAGES:
                continue
            cursor = page["cursor"]
            for event in page["events"]:
                self.note(f"alerts/{reader}", event=event)
                alert = event["switch"], event["seq"], event["at"]
                if event["state"] in ("firing", "updated") and alert not in self._acknowledging:
                    self._acknowledging.add(alert)
                    for url in self._urls:
                        self.spawn(self._acknowledge, [url], *alert)
                        self.spawn(self._look_up_evidence, [url], event)

    def _look_up_evidence(self, api: Api, event: dict) -> None:
        for item in event["evidence"][:2]:
            answer = api.insist("GET", f"/probes/{item['probe_id']}")
            self.note("evidence", switch=event["switch"], item=item, code=answer.status_code, body=answer.json())

    def _went_back(self, answer: httpx.Response, reader: str) -> dict | None:
        if went_back := answer.status_code == 410 and answer.json().get("went_back"):
            self.note("went_back", reader=reader, had_read=len(self._rows[reader]), void=went_back["void"])
        return went_back or None

    def _acknowledge(self, api: Api, switch: str, seq: int, at: float) -> None:
        """Races the same request at the other node, and the drill runner's. After an update it is mostly a repeat."""
        answer = api.insist("POST", f"/alerts/{switch}/ack", {"by": f"audit at {api.urls[0]}", "seq": seq, "at": at})
        self.note("acks", switch=switch, seq=seq, code=answer.status_code, event=answer.json())
        answer = api.insist("POST", f"/alerts/{switch}/ack", {"by": "audit", "seq": seq + 1000})
        self.note("refusals", request="an acknowledgement of a future alert", wanted=409, code=answer.status_code)

    def _follow_outcomes(self, api: Api, reader: str, **query) -> None:
        cursor, pinned = "", len(api.urls) == 1
        while True:
            answer = api.insist("GET", "/feeds/outcomes", cursor=cursor, wait_s=1, **query)
            if went_back := self._went_back(answer, f"outcomes/{reader}"):
                cursor = went_back["cursor"]
                continue
            seen_at, page = time.time(), pa.ipc.open_stream(answer.raise_for_status().content).read_all()
            if not pinned and self._chance.random() < LOST_PAGES:
                continue
            cursor = answer.headers["Hopsight-Cursor"]
            if len(page):
                self._pages[reader].append(page.append_column("seen_at", pa.repeat(seen_at, len(page))))
                if pinned:
                    self._recent_ids.append(page["probe_id"][self._chance.randrange(len(page))].as_py())
            if answer.headers["Hopsight-Caught-Up"].lower() in ("true", "1"):
                if reader == "again":
                    self.note("read_again")
                time.sleep(0.2)

    def _watch(self, api: Api, node: str) -> None:
        while not self._stop.wait(0.5):
            for path in ("coverage", "status", "metrics"):
                asked_at = time.time()
                if (answer := api.attempt("GET", f"/{path}")) is None:
                    break
                body = answer.raise_for_status().text if path == "metrics" else answer.raise_for_status().json()
                self.note(path, node=node, asked_at=asked_at, body=body)
                if path == "coverage" and answer.json()["blind"]:
                    other = 1 - self._urls.index(api.urls[0])
                    self.spawn(self._ask_whether_it_sees, [self._urls[other]], f"api-{other}")

    def _ask_whether_it_sees(self, api: Api, node: str) -> None:
        """Asks the other node for coverage at once, since its own watcher may not for another second."""
        asked_at = time.time()
        if (answer := api.attempt("GET", "/coverage")) is not None:
            self.note("coverage", node=node, asked_at=asked_at, body=answer.raise_for_status().json())

    def _list_switches(self, api: Api) -> None:
        while not self._stop.wait(3):
            asked_at, rows = time.time(), api.insist("GET", "/switches").raise_for_status().json()
            body = {row["switch"]: (row["coverage"], row["reason"], row["floor"]) for row in rows}
            self.note("switches", asked_at=asked_at, body=body)

    def _look_up_probes(self, api: Api) -> None:
        """Looks up probes whose outcome a feed has given: the newest, and older ones."""
        while not self._stop.wait(0.2):
            if self._recent_ids:
                probe_id = self._recent_ids[self._chance.choice([-1, 0])]
                answer = api.insist("GET", f"/probes/{probe_id}")
                self.note("lookups", probe_id=probe_id, code=answer.status_code, body=answer.json())

    def _list_alerts(self, api: Api) -> None:
        while not self._stop.wait(0.7):
            asked_at, page = time.time(), api.insist("GET", "/alerts").raise_for_status().json()
            seen_at, rest = time.time(), api.insist("GET", "/feeds/alerts", cursor=page["cursor"], wait_s=1)
            if not self._went_back(rest, "listings"):
                listed, following = (
                    [(event["switch"], event["seq"]) for event in events]
                    for events in (page["events"], rest.raise_for_status().json()["events"])
                )
                self.note("listings", asked_at=asked_at, seen_at=seen_at, listed=listed, following=[*following, ()][0])

    def _run_commands(self, _: Api) -> None:
        while not self._stop.wait(12) and self._recent_ids:
            for words in (["status"], ["trace", str(self._recent_ids[0])]):
                self.note("commands", words=words, asked_at=time.time(), **self.site.run(*words, "--json"))

    def _ask_wrongly(self, api: Api) -> None:
        switch = api.insist("GET", "/switches").raise_for_status().json()[0]["switch"]
        requests: list[tuple[int, str, str, dict | None, dict]] = [
            (400, "GET", "/feeds/outcomes", None, {"sample": 0}),
            (400, "GET", "/feeds/outcomes", None, {"partition": 3, "partitions": 3}),
            (410, "GET", "/feeds/outcomes", None, {"cursor": "9" * 15}),
            (422, "GET", "/feeds/alerts", None, {"cursor": "-1"}),
            (404, "GET", f"/probes/{2**64 - 1}", None, {}),
            (404, "GET", "/switches/nothing", None, {}),
            (404, "POST", "/alerts/nothing/ack", {"by": "audit"}, {}),
            (409, "POST", f"/alerts/{switch}/ack", {"by": "audit", "seq": 999}, {}),
        ]
        for wanted, method, path, body, query in requests:
            code = api.insist(method, path, body, **query).status_code
            self.note("refusals", request=f"{method} {path} {query}", wanted=wanted, code=code)
