// Breaking things in the stand-in network. Only a cluster that has a lab offers this.

import { explain, request } from "../api.js";
import { fill, h } from "../dom.js";
import { choice, field } from "../forms.js";
import { card, link, quiet } from "../parts.js";
import { percent } from "../words.js";

const EVENTS = "console/lab/events";
const FAULTS = {
  loss: "Drops packets", corruption: "Corrupts packets", blackhole: "Black-holes flows",
  switch_down: "Goes down", mirror_off: "Stops mirroring", link_down: "Its link is shut",
};
const KINDS = { ...FAULTS, host_stall: "Its servers' CPUs surge", congestion: "Its queues fill", pfc_storm: "Is paused", host_off: "Is switched off" };

const text = (name) => h("input", { name, required: true, spellcheck: "false", autocomplete: "off" });
const number = (name, value, max) => h("input", { name, value, max, type: "number", min: 0, step: "any", required: true });

function fault({ kind, target, peer, share, direction, seconds }) {
  const [partial, link] = [!["switch_down", "mirror_off", "link_down"].includes(kind), peer.trim() && { peer: peer.trim() }];
  return { kind, switch: target, for: Number(seconds), ...link, ...(partial && { rate: share / 100, direction }) };
}

const surge = ({ target, seconds }) =>
  ({ kind: "host_stall", rack: target, delay_ms: [200, 6000], drop: 0.2, for: Number(seconds) });

/** Calls the API, and leaves the outcome in `status`. */
async function attempt(status, done, path, options) {
  try {
    await request(path, options);
    fill(status, done);
  } catch (error) {
    fill(status, h("span.problem", `Not done: ${explain(error)}.`));
  }
}

function injector(action, toEvent, ...fields) {
  const status = h("p.quiet", { role: "status" });
  const form = h("form.inject", { "aria-label": action }, fields, field("Seconds", number("seconds", 30)), h("button.primary", action), status);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const body = { fields: toEvent(Object.fromEntries(new FormData(form))) };
    attempt(status, ["Begun. ", h("a", { href: "#/" }, "Watch the overview")], EVENTS, { method: "POST", body });
  });
  return form;
}

export function labView() {
  const [running, status, targets] = [h("div"), h("p.quiet", { role: "status" }), [text("target"), text("target")]];
  const row = ([index, event]) => h("li", { "data-event": index },
    event.switch || event.rack ? link("switch", event.switch ?? event.rack) : event.host,
    h("div", KINDS[event.kind] ?? event.kind, event.peer && `, towards ${event.peer}`, event.rate && `: ${percent(event.rate)}`, event.for && `, for ${event.for} s`),
    h("button", { onclick: () => attempt(status, "Ended.", `${EVENTS}/${index}`, { method: "DELETE" }) }, "End"));

  function draw(world, events) {
    targets.forEach((input, at) => (input.defaultValue = world.layout.names.at(-1 - at)));
    const rows = Object.entries(events).map(row);
    fill(running, rows.length ? h("ul.rows", rows) : quiet("Nothing."));
  }
  const element = h("div.narrow.stack",
    h("div.title", h("h1", "Lab"), quiet("These act on the stand-in network. The probers and analyzers are not told.")),
    card("Break a switch", injector("Inject fault", fault,
      field("Switch", targets[0]), field("Only its link to", h("input", { name: "peer", spellcheck: "false", autocomplete: "off" })),
      field("Fault", choice("kind", FAULTS)), field("Percent", number("share", 0.1, 100)),
      field("Direction", choice("direction", { down: "Down", up: "Up", across: "East-west", any: "Any" })))),
    card("Surge a rack's CPUs", injector("Start surge", surge, field("Its ToR", targets[1]))),
    card("Under way", running, status));
  return { title: "Lab", source: EVENTS, element, draw };
}
