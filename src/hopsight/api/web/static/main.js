// Picks the view that the URL names, keeps its data coming, and says so when it stops coming.
//
// A view is {title, element, draw(world, data, {askedAt, problem})}. `source` is where its data comes from, if it has
// any of its own; with `isFinal`, that is asked only until it gives data that cannot change. With `hasForm` it is
// drawn even without its data. Otherwise `meanwhile(world)` may say what the page knows without it.
// When its source fails, a view keeps its last data, under a banner that says how old that is.

import { explain, isDefinite, read } from "./api.js";
import { fill, h } from "./dom.js";
import { href } from "./parts.js";
import { forgetButtons, holdMovedButtons } from "./steady.js";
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
const KNOWS_LESS = "this api node has restarted, and cannot read the ledger";
let page; // {view, data, askedAt, problem}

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
  forgetButtons();
  draw();
  while (source && page === mine && !(mine.data && isFinal?.(mine.data))) {
    try {
      const [askedAt, data] = [performance.now(), await read(source, { patienceMs: isFinal ? 70_000 : 2000 })];
      Object.assign(mine, world.knowsMoreThan(data) && mine.data ? { problem: KNOWS_LESS } : { data, askedAt, problem: null });
    } catch (error) {
      mine.problem = explain(error);
      if (isDefinite(error)) mine.data = undefined;
      if (isDefinite(error) && mine.view.hasForm) return draw();
    }
    draw();
    await sleep(mine.view.everyMs ?? VIEW_EVERY_MS);
  }
}

function draw() {
  const { view, data, askedAt, problem } = page;
  drawFrame();
  if (!world.overview || (!view.hasForm && view.source && !data)) {
    if (!main.querySelector(":scope > .meanwhile")) main.replaceChildren(h("div.meanwhile"));
    fill(main.firstChild, h("p.nothing", problem ? `${capital(problem)}.` : "Loading…"), problem && world.overview && view.meanwhile?.(world));
    return;
  }
  if (!view.element.isConnected) main.replaceChildren(view.element);
  view.draw(world, data, { askedAt, problem });
  holdMovedButtons(main);
}

function drawFrame() {
  const state = world.stale ? "stale" : world.overview.blind ? "blind" : "live";
  const waiting = world.overview?.alerts.filter((line) => line.state === "firing").length;
  document.body.dataset.state = state;
  document.title = `${state === "live" ? "" : `[${state}] `}${waiting ? `(${waiting}) ` : ""}${page.view.title} · hopsight`;
  document.querySelector("#lab-link").hidden = !world.layout?.lab;
  fill(pulse, world.overview ? capital(state) : "Connecting");
  fill(warning, world.overview && { stale: staleWarning, blind: blindWarning, live: troubleWarning }[state](),
    state !== "stale" && page.data && page.problem && oldViewWarning());
}

const oldViewWarning = () => h("p",
  h("strong", `This view is ${span((performance.now() - page.askedAt) / 1000)} old: `), `${page.problem}.`);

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
