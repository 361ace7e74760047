// The open alerts as a table, with filters that are kept in the URL.

import { acknowledger } from "./acknowledge.js";
import { fill, h } from "./dom.js";
import { asked, choice, field, hrefWith, text } from "./forms.js";
import { alertLink, alertNotes, link, severityTag, stateOf, stateTag } from "./parts.js";

const STATES = { firing: "Firing", acknowledged: "Acknowledged", mitigated: "Mitigated" };
const SCOPES = { host_port: "A server's port", link: "A link", chip: "A chip", switch: "A switch", group: "Several switches" };
const HEADS = ["State", "Severity", "Fault", "Pod", "In whose hands"];

/** Those that nobody has taken come first. The API gives the worst first, and that order stays within each state. */
export function chosenAlerts(lines) {
  const { text: words = "", ...wanted } = asked();
  const rank = (line) => Object.keys(STATES).indexOf(stateOf(line));
  const valuesOf = (line) => ({ state: [stateOf(line)], severity: [line.severity], pod: line.pods, tier: line.tiers, scope: [line.scope] });
  const fits = (line) => Object.entries(valuesOf(line)).every(([name, values]) => !wanted[name] || values.includes(wanted[name]));
  const hasWords = (line) => [line.fault, line.by, line.note].join(" ").toLowerCase().includes(words.trim().toLowerCase());
  return lines.filter((line) => fits(line) && hasWords(line)).sort((a, b) => rank(a) - rank(b));
}

export function alertFilters(layout) {
  const wanted = asked();
  const byName = (names) => Object.fromEntries(names.filter(Boolean).map((name) => [name, name]));
  const select = (label, name, options) => field(label, choice(name, { "": "Any", ...byName([wanted[name]]), ...options }, wanted[name] ?? ""));
  const form = h("form.inject.filters", { "aria-label": "Filters", onsubmit: (event) => event.preventDefault() },
    select("State", "state", STATES), select("Severity", "severity", { critical: "Critical", warning: "Warning" }),
    select("Pod", "pod", byName(layout.pods.map((pod) => pod.name))),
    select("Tier", "tier", byName(layout.pods.flatMap((pod) => pod.rows.map((row) => row.tier)))),
    select("Scope", "scope", SCOPES), field("Text", text("text", { value: wanted.text })));
  form.addEventListener("input", () => history.replaceState(null, "", hrefWith("", Object.fromEntries(new FormData(form)))));
  return form;
}

const cells = (line) => [stateTag(line), severityTag(line), [alertLink(line), alertNotes(line)], line.pods.filter(Boolean).map((pod) => [link("pod", pod), " "])];

/** Rows are kept from one draw to the next, since someone may be typing a note in one. */
export function alertTable() {
  const [body, rows] = [h("ul.alerts", { role: "rowgroup" }), new Map()];
  const element = h("div", { role: "table" }, h("p.heads", { role: "row" }, HEADS.map((head) => h("span", { role: "columnheader" }, head))), body);

  function draw(lines) {
    const keys = lines.map((line) => `${line.switch}/${line.seq}`);
    element.hidden = !lines.length;
    for (const [key, row] of rows) if (!keys.includes(key) && rows.delete(key)) row.element.remove();
    lines.forEach((line, at) => {
      if (!rows.has(keys[at])) {
        const [hand, own] = [acknowledger(line.switch), HEADS.map(() => h("div", { role: "cell" }))];
        own.at(-1).append(hand.element);
        rows.set(keys[at], { hand, element: h("li", { role: "row" }, own) });
      }
      const row = rows.get(keys[at]);
      row.element.className = stateOf(line);
      cells(line).forEach((cell, column) => fill(row.element.children[column], cell));
      row.hand.draw(line);
      // A row that is moved loses the keyboard, so the others are moved round it.
      const isInUse = row.element.contains(document.activeElement);
      while (isInUse && body.children[at] !== row.element) body.append(body.children[at]);
      if (body.children[at] !== row.element) body.insertBefore(row.element, body.children[at]);
    });
  }
  return { element, draw };
}
