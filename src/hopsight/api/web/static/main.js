// Picks the view that the URL names, keeps its data coming, and says so when it stops coming.
//
// A view is {title, element, draw(world, data)}. `source` is where its data comes from, if it has any of its own;
// with `isFinal`, that is asked only until it gives data that cannot change. With `hasForm` it is drawn even
// without its data, and is given the `problem`.

import { Refusal, explain, read } from "./api.js";
import { fill, h } from "./dom.js";
import { href } from "./parts.js";
import { alertView } from "./views/alert.js";
import { betweenView } from "./views/between.js";
import { delayView } from "./views/delay.js";
import { fabricView, overviewView, podView } from "./views/overview.js";
import { labView } from "./views/lab.js";
import { hostView, probeView, searchView, switchView } from "./views/lookup.js";
import { probingView } from "./views/probing.js";
import { queryView } from "./views/query.js";
import { repairView } from "./views/repair.js";
import { timelineView } from "./views/timeline.js";
import { capital, span } from "./words.js";
import { World } from "./world.js";

const WORLD_EVERY_MS = 400, VIEW_EVERY_MS = 1000, WATCHDOG_EVERY_MS = 250;
const VIEWS = new Map(Object.entries({
  "": overviewView, fabric: fabricView, probing: probingView, lab: labView, search: searchView,
  alert: alertView, switch: switchView, host: hostView, probe: probeView,
  between: betweenView, timeline: timelineView, repair: repairView, delay: delayView, pod: podView, query: queryView,
}));

const world = new World();
const [main, pulse, warning, search] = ["main", "#pulse", "#warning", "#search"].map((at) => document.querySelector(at));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
let page; // {view, data, problem}

function named(hash) {
  try {
    const [kind, ...names] = hash.replace(/^#\/?|\?.*/gs, "").split("/").map(decodeURIComponent);
    return (VIEWS.get(kind) ?? overviewView)(...names);
  } catch {
    return overviewView();
  }
}

async function open() {
  const mine = (page = { view: named(location.hash) });
  const { source, isFinal } = mine.view;
  for (const link of document.querySelectorAll("header nav a")) {
    link.ariaCurrent = link.hash === (location.hash.split("?")[0] || "#/") ? "page" : null;
  }
  scrollTo(0, 0);
  draw();
  while (source && page === mine && !(mine.data && isFinal?.(mine.data))) {
    try {
      [mine.data, mine.problem] = [await read(source, { patienceMs: isFinal ? 70_000 : 2000 }), null];
    } catch (error) {
      mine.problem = explain(error);
      if (mine.view.hasForm && error instanceof Refusal && [400, 404, 422].includes(error.status)) return draw();
    }
    draw();
    await sleep(mine.view.everyMs ?? VIEW_EVERY_MS);
  }
}

function draw() {
  const { view, data, problem } = page;
  drawFrame();
  // With the API gone, the last data stays up under the warning. Otherwise nothing would say that it is old.
  if (!world.overview || (!view.hasForm && ((view.source && !data) || (problem && !world.stale)))) {
    main.replaceChildren(h("p.nothing", problem ? `${capital(problem)}.` : "Loading…"));
    return;
  }
  if (!view.element.isConnected) main.replaceChildren(view.element);
  view.draw(world, data, problem);
}

function drawFrame() {
  const state = world.stale ? "stale" : world.overview.blind ? "blind" : "live";
  const waiting = world.overview?.alerts.filter((line) => line.state === "firing").length;
  document.body.dataset.state = state;
  document.title = `${state === "live" ? "" : `[${state}] `}${waiting ? `(${waiting}) ` : ""}${page.view.title} · hopsight`;
  document.querySelector("#lab-link").hidden = !world.layout?.lab;
  fill(pulse, world.overview ? capital(state) : "Connecting");
  fill(warning, world.overview && { stale: staleWarning, blind: blindWarning, live: troubleWarning }[state]());
}

function staleWarning() {
  const others = world.layout.apis.filter((address) => address !== location.origin);
  return h("p",
    h("strong", "This page is stale. "),
    `The API last answered ${span(world.ageMs / 1000)} ago. Nothing here is known to be healthy, and there may be new alerts.`,
    others.map((address) => [" ", h("a", { href: `${address}/${location.hash}` }, `Try ${address}`)]));
}

const pauseWarning = () => h("p",
  h("strong", "No switch is watched: "), world.overview.troubles.join("; "), ". ", h("a", { href: "#/probing" }, "Probing"));

const blindWarning = () => world.overview.paused ? pauseWarning() : h("p",
  h("strong", "hopsight is blind. "), "Nothing is known to be healthy",
  world.overview.stale && ", and the alerts are as last known", ": ", world.overview.troubles.join("; "), ".");

const troubleWarning = () => world.overview.troubles.length > 0 && h("p",
  h("strong", "hopsight itself needs attention: "), world.overview.troubles.join("; "), ".");

search.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = href("search", search.elements.text.value.trim());
  search.reset();
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input, select, textarea")) return;
  event.preventDefault();
  search.elements.text.focus();
});
addEventListener("hashchange", open);
document.addEventListener("visibilitychange", draw);
// A request that hangs must not hold up the warning.
setInterval(() => world.overview && world.stale && draw(), WATCHDOG_EVERY_MS);

open();
for (;;) {
  await world.refresh().then(draw, () => {}); // a failure shows as staleness
  await sleep(WORLD_EVERY_MS);
}
