// A probe's way out and its reply's way back, hop by hop, with the boundary at which it was harmed.

import { h } from "./dom.js";
import { link } from "./parts.js";
import { count } from "./words.js";

const NEAR_HOPS = 3, LONG_HOPS = 12;

export const rung = (state, who, remark) => h(`li.${state}`, h("span", who), remark && h("small", remark));

export const hopName = (name) => (name ? link("switch", name) : h("span.quiet", "unknown switch"));

export const legs = (forward, back) => h("div.ladders",
  h("div", h("h3", "Forward: the probe"), h("ol.ladder", forward)),
  h("div", h("h3", "Return: its reply"), back.length ? h("ol.ladder", back) : h("p.quiet", "None seen. A loopback probe visits no server, and has none.")));

export function boundaryWords({ last_point: point, last_seen: last, next, link: ends }, kind) {
  const [seen, after] = kind === "corruption" ? ["intact", "changed"] : ["seen", "not seen"];
  if (ends.length) return `on the link from ${ends[0]} to ${ends[1]}, or at one of its ports${last ? `; last ${seen} at ${last}` : ""}`;
  if (!last) return `${after} at ${next ?? "any switch"}`;
  const where = next !== last ? `at ${next ?? "any later switch"}` : point % 2 ? "coming back" : "leaving it";
  return `last ${seen} ${point % 2 ? "leaving" : "entering"} ${last}, ${after} ${where}`;
}

export function evidenceLadder(ladder, { kind, line }) {
  const { forward, back, after_hop: lastHop, host } = ladder;
  const isFromHost = host !== null && ladder.link[0] === host; // then the server comes between that hop and the harm
  const harm = kind === "corruption" ? "Corrupted here" : ladder.link.length ? "Lost here" : "Copies stop here";
  const boundary = rung("boundary", harm, boundaryWords(ladder, kind));
  const state = (hop) => (hop <= lastHop ? "passed" : "beyond");
  const isShown = (hop) => forward.length + back.length <= LONG_HOPS || Math.abs(hop - lastHop) <= NEAR_HOPS;
  const hops = (names, first) => names.map((name, at) => {
    const hop = first + at;
    if (isShown(hop)) return [rung(state(hop), hopName(name), name === line.switch && "named in this alert"), hop === lastHop && !isFromHost && boundary];
    if (at > 0 && !isShown(hop - 1)) return null;
    const run = names.slice(at).findIndex((_, later) => isShown(hop + later));
    return rung(`end.${state(hop)}`, count(run < 0 ? names.length - at : run, "more hop"));
  });
  const server = rung(`end.${isFromHost ? "passed" : state(forward.length)}`, host ? link("host", host) : "server");
  const home = rung("end.beyond", "prober");
  return legs(
    [rung("end.passed", "prober"), lastHop < 0 && boundary, hops(forward, 0), back.length ? server : home],
    back.length ? [server.cloneNode(true), isFromHost && boundary, hops(back, forward.length), home] : []);
}
