// Round trips as a heat map: a row for each pod, and a cell for each rack.

import { fill, h } from "../dom.js";
import { asked, hrefWith } from "../forms.js";
import { card, href, link, pauseRows, queueRows, quiet, table } from "../parts.js";

const STEPS_MS = [0.1, 0.3, 1, 3, 10, 100], MOST_RACKS = 10, MOST_NAMED = 200;

const ms = (value) => (value === null ? "?" : `${value.toLocaleString("en", { maximumSignificantDigits: 2 })} ms`);

const heat = (value) => (value === null ? "none" : `h${STEPS_MS.filter((step) => value > step).length}`);

const legend = () => h("p.legend",
  STEPS_MS.map((step, at) => h("span", h(`span.swatch.h${at}`), `to ${ms(step)}`)),
  h("span", h(`span.swatch.h${STEPS_MS.length}`), "more"), h("span", h("span.swatch.none"), "not timed"));

function content(found, isStale) {
  const classes = Object.keys(found.p99_ms);
  const shown = { class: classes.includes(asked().class) ? asked().class : classes[0], rank: asked().rank === "p99" ? "p99" : "p50" };
  const racks = found.racks.map((name, at) =>
    ({ name, pod: found.pods[at], p50: isStale ? null : found.p50_ms[shown.class][at], p99: isStale ? null : found.p99_ms[shown.class][at] }));
  const tabs = (name, values) => h("nav", values.map((value) =>
    h("a", { href: hrefWith("delay", { ...shown, [name]: value }), "aria-current": shown[name] === value && "true" }, value)));
  const isNamed = racks.length <= MOST_NAMED;
  const cell = (rack) => h(`a.${heat(rack[shown.rank])}`, { href: href("switch", rack.name), title: `${rack.name}: p50 ${ms(rack.p50)}, p99 ${ms(rack.p99)}` },
    isNamed && [h("span.name", rack.name), ms(rack[shown.rank])]);
  const slowest = racks.filter((rack) => rack.p99 !== null).sort((a, b) => b[shown.rank] - a[shown.rank]).slice(0, MOST_RACKS);
  return [
    h("section.card", h("div.heading", h("div.heading", tabs("class", classes), tabs("rank", ["p50", "p99"])), legend()),
      h(isNamed ? "ul.heat.named" : "ul.heat", [...Map.groupBy(racks, (rack) => rack.pod)].map(([pod, own]) =>
        h("li", h("span", pod && link("pod", pod)), h("div", own.map(cell)))))),
    found.lossless.length > 0 && card("Pauses", pauseRows(found.pauses),
      !found.pauses.length && quiet(slowest.length ? `None was found in ${found.lossless.join(" or ")}.` : "Unknown.")),
    h("div.columns",
      card("Standing queues", queueRows(found.queues), !found.queues.length && quiet(slowest.length ? "None was found." : "Unknown."),
        quiet("Outside a lossless class, a queue towards a server looks like that server's own delay, and shows only in its rack's round trips.")),
      card("The slowest racks", table(["Rack", "p50", "p99"], slowest.map((rack) => [link("switch", rack.name), ms(rack.p50), ms(rack.p99)])) || quiet("None is timed."))),
  ];
}

export function delayView() {
  const result = h("div.stack");
  let drawn = [];

  function draw(world, found, { problem }) {
    const isStale = !world.sighted || Boolean(problem);
    if (drawn[0] !== found || drawn[1] !== isStale) fill(result, content(...(drawn = [found, isStale])));
  }
  const element = h("div.stack", h("div.title", h("h1", "Delay"), quiet("From a prober to each rack's servers and back, with the time that both ends take.")), result);
  return { title: "Delay", source: "delay", everyMs: 2000, element, draw };
}
