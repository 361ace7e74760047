// Switches by name, a column for each level, with their links between them.

import { h, svg } from "./dom.js";
import { hrefWith } from "./forms.js";
import { href, mark } from "./parts.js";

export const MOST_DRAWN = 160; // as in maps.py
export const LINK_STATES = {
  critical: "Critical alert", warning: "Warning", shut: "Shut", maintenance: "In maintenance", queue: "Standing queue or pause", notice: "Has a notice",
};
const WORST_FIRST = ["faulty", "warned", "unobserved", "partial", "healthy"], HEIGHT = 1000, MANY_LINKS = 100;

function node(world, { switches: [name, ...others] }) {
  const states = [name, ...others].map((each) => world.markOf(each));
  const worst = WORST_FIRST.find((state) => states.includes(state));
  const shown = [name, ...others][states.indexOf(worst)];
  return h("li", h("a.name", { href: href("switch", shown), title: world.meaningOf(shown).why }, mark(worst), h("span", shown, others.length > 0 && ` +${others.length}`)));
}

export function drawMap(world, { nodes, links }) {
  const columns = [...Map.groupBy(nodes, (each) => each.level)].sort(([a], [b]) => a - b).map(([, own]) => own);
  const heights = new Map(columns.flatMap((own) => own.map((each, at) => [each, (HEIGHT * (at + 0.5)) / own.length])));

  function line({ upper, lower, state, part }) {
    const [from, to] = [upper, lower].map((at) => heights.get(nodes[at]).toFixed(1));
    const isSideways = nodes[upper].level === nodes[lower].level;
    const d = isSideways ? `M100 ${from}C60 ${from} 60 ${to} 100 ${to}` : `M0 ${from}C40 ${from} 60 ${to} 100 ${to}`;
    return svg("a", { href: hrefWith("repair", { parts: part }), tabindex: state ? 0 : -1, "aria-hidden": !state && "true" },
      svg("title", {}, state ? `${part}: ${LINK_STATES[state]}` : part), svg("path", { class: state, d }));
  }

  function linksInto(own) {
    const drawn = links.filter((each) => nodes[each.lower].level === own[0].level).sort((a, b) => a.state.length - b.state.length);
    return h(drawn.length > MANY_LINKS ? "div.many" : "div", svg("svg", { viewBox: `0 0 100 ${HEIGHT}`, preserveAspectRatio: "none" }, drawn.map(line)));
  }
  const states = Object.entries(LINK_STATES).filter(([state]) => links.some((each) => each.state === state));
  return [
    h("div.map", columns.map((own, at) => [(at > 0 || links.some((each) => nodes[each.lower].level === own[0].level)) && linksInto(own), h("ul", own.map((each) => node(world, each)))])),
    h("p.legend", states.map(([state, words]) => h("span", svg("svg", { class: "line", viewBox: "0 0 24 8" }, svg("path", { class: state, d: "M0 4H24" })), words))),
  ];
}
