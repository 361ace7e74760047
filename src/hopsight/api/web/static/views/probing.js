// Pausing all probes, and holding them back from pods, racks and hosts.

import { nameField } from "../acknowledge.js";
import { change, explain, request } from "../api.js";
import { fill, h } from "../dom.js";
import { choice, field } from "../forms.js";
import { card, quiet } from "../parts.js";
import { capital, moment } from "../words.js";

const PATH = "probing";
const KINDS = { exclude: "Exclude", limit: "Limit", only: "Probe only (pods)" };
const SCOPES = { pod: "Pod", rack: "Rack (its ToR)", host: "Host" };
const EFFECTS = { exclude: "is excluded", only: "is among the only ones probed" };

const signature = ({ by, note, at }) => quiet(`By ${by}, ${moment(at)}`, note && `: ${note}`);
const effect = ({ kind, limit }) => EFFECTS[kind] ?? `is limited to ${limit} probes a second for each NIC`;

const changeRow = (change) => h("li", h("strong", capital(change.action)), h("div",
  h("p", change.limit && `${change.limit} a second: `, change.places.map(({ scope, name }) => `${scope} ${name}`).join(", ")),
  signature(change)));

export function probingView() {
  const [state, rules, changes, status] = [h("div"), h("div"), h("div"), h("p.quiet", { role: "status" })];
  const note = h("input", { maxlength: 2000, autocomplete: "off" });

  let asked = 0; // a confirmation is slow, and must not be taken for that of a later request
  async function send(fields) {
    const by = document.querySelector("#by");
    if (!by.reportValidity()) return;
    fill(status, "Asking…");
    const own = ++asked;
    const options = { method: "POST", body: { ...fields, by: by.value, note: note.value } };
    try {
      await change(PATH, options).catch((error) => {
        if (error.status !== 503 || ["resume", "lift"].includes(fields.action)) throw error;
        return request(PATH, options); // it is refused, but stops the probes that go on without the ledger
      });
      if (own !== asked) return;
      note.value = "";
      fill(status, "Confirmed. It is in effect within 2 s.");
    } catch (error) {
      fill(status, h("span.problem", `Not confirmed: ${explain(error)}.`));
    }
  }

  // Two buttons, so that a click can never undo what somebody else has just done.
  const [pause, resume] = [
    h("button.primary", { onclick: () => send({ action: "pause" }) }, "Pause all probing"),
    h("button.primary", { onclick: () => send({ action: "resume" }) }, "Resume probing")];
  const limit = field("Probes a second for each NIC", h("input", { name: "limit", type: "number", min: 20, value: 100 }));
  const form = h("form.inject", { "aria-label": "Add a rule" },
    field("Rule", choice("action", KINDS)), field("For", choice("scope", SCOPES)),
    field("Name", h("input", { name: "place", required: true, spellcheck: "false", autocomplete: "off" })),
    limit, h("button.primary", "Add the rule"));
  const showLimit = () => (limit.hidden = form.elements.action.value !== "limit");
  form.addEventListener("change", showLimit);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const { action, scope, place, limit: rate } = Object.fromEntries(new FormData(form));
    send({ action, [`${scope}s`]: [place.trim()], ...(action === "limit" && { limit: Number(rate) }) });
  });
  showLimit();

  // A redraw may keep a button and change its row, so the button carries its own place.
  const lift = ({ currentTarget: { dataset } }) => send({ action: "lift", [`${dataset.scope}s`]: [dataset.name] });
  const ruleRow = (rule) => h("li", h("span.name", rule.name), h("div", h("p", `This ${rule.scope} ${effect(rule)}`), signature(rule)),
    h("button", { "data-scope": rule.scope, "data-name": rule.name, onclick: lift }, "Lift"));

  function draw(world, report, { problem }) {
    if (!report) { // without the ledger a pause is refused, and still stops the probes
      [pause.hidden, resume.hidden] = [!problem, true];
      return fill(state, quiet(problem ? `The rules are not known: ${problem}.` : "Loading…"));
    }
    [pause.hidden, resume.hidden] = [Boolean(report.paused), !report.paused];
    fill(state, h("p", h("strong", report.paused ? "Paused. No switch is watched." : "Probing is on.")), report.paused && signature(report.paused));
    fill(rules, report.rules.length ? h("ul.rows", report.rules.map(ruleRow)) : quiet("None: every host is probed."));
    fill(changes, report.changes.length ? h("ul.rows", report.changes.map(changeRow)) : quiet("None."));
  }
  const element = h("div.narrow.stack",
    h("div.title", h("h1", "Probing"), quiet("What is not probed reads unobserved. Open alerts stay open.")),
    card("All probing", state, h("div.inject", nameField(), field("Note (optional)", note), pause, resume), status),
    card("Limits and exclusions", rules, form),
    card("The latest changes", changes));
  return { title: "Probing", source: PATH, hasForm: true, element, draw };
}
