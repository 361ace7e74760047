// Loss over time on a log scale, each stretch with its 95% interval, beside that of the switches not at fault.

import { h, svg } from "./dom.js";
import { clock, percent } from "./words.js";

const WIDTH = 760, HEIGHT = 250, LEFT = 68, RIGHT = 14, TOP = 10, BOTTOM = 24;
const ZERO_BAND = 20; // zero has no place on a log scale, so it gets a line of its own underneath
const SHORTEST_S = 60, TIME_TICKS = 4;

const describe = (who, loss) =>
  `${who}: ${loss.lost} of ${loss.of.toLocaleString("en")} probes, ${percent(loss.low)} to ${percent(loss.high)}`;

export function lossChart({ curve, history, line }) {
  const claims = history.filter((event) => event.loss);
  const all = [...claims.map((claim) => claim.loss), ...curve.flatMap((point) => [point.own, point.peers])].filter(Boolean);
  const highest = Math.ceil(Math.log10(Math.max(...all.map((one) => one.high))));
  const lowest = Math.min(highest - 3, Math.floor(Math.log10(Math.min(...all.map((one) => one.estimate || one.high)))));
  const start = Math.min(line.fired_at, curve[0]?.start ?? Infinity);
  const seconds = Math.max(SHORTEST_S, (curve.at(-1)?.end ?? start) - start, claims.at(-1).at - start);
  const floor = HEIGHT - BOTTOM;
  const x = (at) => LEFT + 14 + ((at - start) / seconds) * (WIDTH - LEFT - RIGHT - 14);
  const y = (share) => Math.min(floor, TOP + ((highest - Math.log10(share)) / (highest - lowest)) * (floor - ZERO_BAND - TOP));

  const rule = (share) => [
    svg("line", { class: "rule", x1: LEFT, x2: WIDTH - RIGHT, y1: y(share), y2: y(share) }),
    svg("text", { x: LEFT - 8, y: y(share) + 4, "text-anchor": "end" }, percent(share)),
  ];
  const stretch = (kind, who, one, left, right) => svg("g", { class: kind },
    svg("title", {}, describe(who, one)),
    svg("rect", { x: left, width: right - left, y: y(one.high), height: Math.max(1, y(one.low) - y(one.high)) }),
    svg("line", { x1: left, x2: right, y1: y(one.estimate), y2: y(one.estimate) }));
  const tick = (number) => {
    const at = start + (seconds * number) / TIME_TICKS;
    return svg("text", { x: x(at), y: HEIGHT - 4, "text-anchor": number === TIME_TICKS ? "end" : "middle" }, clock(at));
  };

  return h("figure.chart",
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Loss over time" },
      rule(0),
      Array.from({ length: highest - lowest + 1 }, (_, step) => rule(10 ** (lowest + step))),
      Array.from({ length: TIME_TICKS + 1 }, (_, number) => tick(number)),
      curve.map((point) => point.peers && stretch("peers", "Its peers", point.peers, x(point.start), x(point.end))),
      curve.map((point) => stretch("own", line.switch, point.own, x(point.start), x(point.end))),
      claims.map(({ state, loss, at }) => stretch("own claim", state === "firing" ? "When it fired" : "Updated", loss, x(at) - 10, x(at) - 2))),
    h("figcaption",
      h("span.key.own", line.switch),
      h("span.key.peers", "Its peers: all switches without a fault"),
      h("span", "Bands are 95% intervals")));
}
