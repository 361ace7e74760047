// The first page: open alerts, the fabric, what cannot be seen, and host trouble. And the fabric by itself.

import { acknowledger, nameField } from "../acknowledge.js";
import { fill, h } from "../dom.js";
import { fabricGrid } from "../grid.js";
import { alertLink, alertNotes, card, isAboutHosts, link, links, mark, noticeRows, quiet, severityTag, untestedRows } from "../parts.js";
import { count } from "../words.js";

const STATES = ["faulty", "unobserved", "partial", "healthy"];

const tally = (groups, ...states) =>
  groups.filter((group) => states.includes(group.coverage)).reduce((sum, group) => sum + group.names.length, 0);

function headline(world, groups) {
  const { alerts } = world.overview;
  const waiting = alerts.filter((line) => line.state === "firing").length;
  const [healthy, unsure] = [tally(groups, "healthy"), tally(groups, "unobserved", "partial")];
  const title = alerts.length ? `${count(alerts.length, "switch has an open alert", "switches have open alerts")}`
    : world.sighted ? "No open alerts" : "The state of the network is unknown";
  return [
    h("h1", title),
    quiet(
      alerts.length > 0 && (waiting ? `${waiting} not yet acknowledged. ` : "All acknowledged. "),
      world.sighted ? `${healthy.toLocaleString("en")} of ${count(world.layout.names.length + world.layout.left_out.length, "switch", "switches")} watched and healthy` : "Nothing is known to be healthy",
      world.sighted && unsure > 0 && `; ${unsure.toLocaleString("en")} not fully seen`, "."),
  ];
}

/** Rows are kept from one draw to the next, since someone may be typing a note in one. */
function alertList() {
  const [element, rows] = [h("ul.alerts"), new Map()];

  function draw(lines) {
    const keys = lines.map((line) => `${line.switch}/${line.seq}`);
    for (const [key, row] of rows) if (!keys.includes(key) && rows.delete(key)) row.element.remove();
    lines.forEach((line, at) => {
      if (!rows.has(keys[at])) {
        const [words, hand] = [h("div"), acknowledger(line.switch)];
        rows.set(keys[at], { words, hand, element: h("li", mark("faulty"), h("div", words, hand.element)) });
      }
      const row = rows.get(keys[at]);
      row.element.className = line.state;
      fill(row.words, h("p", severityTag(line), " ", alertLink(line)), alertNotes(line));
      row.hand.draw(line);
      // A row that is moved loses the keyboard, so the others are moved round it.
      const isInUse = row.element.contains(document.activeElement);
      while (isInUse && element.children[at] !== row.element) element.append(element.children[at]);
      if (element.children[at] !== row.element) element.insertBefore(row.element, element.children[at]);
    });
  }
  return { element, draw };
}

function fabricCard() {
  const [legend, grid] = [h("p.legend"), fabricGrid()];

  function draw(world, groups) {
    fill(legend, STATES.map((state) => h("span", mark(state), `${tally(groups, state).toLocaleString("en")} ${state}`)));
    grid.draw(world);
  }
  return { element: h("section.card", h("div.heading", h("h2", "Fabric"), legend), grid.element), draw };
}

function blindSpots(world, groups, most) {
  const gaps = ["unobserved", "partial"].flatMap((state) => groups.filter((group) => group.coverage === state));
  const notices = world.overview.notices.filter((notice) => !isAboutHosts(notice));
  return card("What we cannot see",
    h("ul.rows", gaps.map(({ coverage, why, names }) => h("li", mark(coverage), h("div",
      h("p", h("strong", `${names.length.toLocaleString("en")} ${coverage}: `), why),
      links(names, (name) => link("switch", name), most))))),
    !gaps.length && quiet("Every switch is mirrored, and probed often enough."),
    notices.length > 0 && [h("h3", "Notices"), noticeRows(notices)],
    untestedRows(world.overview.untested));
}

const suspectsCard = ({ overview: { suspects } }) => suspects.length > 0 && card("Suspects, and why there is no alert yet",
  h("ul.rows", suspects.map((suspect) => h("li", link("switch", suspect.switch), h("span", suspect.text)))));

function hostTrouble(world) {
  const notices = world.overview.notices.filter(isAboutHosts);
  return h("section.card.hosts",
    h("div.heading", h("h2", "Servers and their links"), quiet("No switch is shown to be at fault")),
    noticeRows(notices),
    !notices.length && quiet(world.sighted ? "No server is silent, no rack is overloaded, and no server's link is seen to lose probes." : "Unknown."));
}

export function overviewView() {
  const [top, gaps, hosts, footer, name] = [h("div.title"), h("div"), h("div.stack"), h("div"), nameField()];
  const [alerts, fabric] = [alertList(), fabricCard()];
  const open = h("section.card", h("div.heading", h("h2", "Open alerts, worst first"), name), alerts.element, footer);

  function draw(world) {
    const [groups, lines] = [world.groups(), world.overview.alerts];
    fill(top, headline(world, groups));
    alerts.draw(lines);
    name.hidden = !lines.some((line) => line.state === "firing");
    fill(footer,
      !lines.length && quiet(world.sighted ? "None." : "None that this page knows of."),
      alerts.element.scrollHeight > alerts.element.clientHeight && quiet(`Scroll this list for all ${lines.length}.`));
    fill(gaps, blindSpots(world, groups, 12));
    fill(hosts, suspectsCard(world), hostTrouble(world));
    fabric.draw(world, groups);
  }
  const element = h("div", top, h("div.columns", h("div.stack", open, hosts, gaps), h("div.stack", fabric.element)));
  return { title: "Overview", element, draw };
}

export function fabricView() {
  const [fabric, lists] = [fabricCard(), h("div.columns")];

  function draw(world) {
    const groups = world.groups();
    fabric.draw(world, groups);
    fill(lists, blindSpots(world, groups, 500), hostTrouble(world));
  }
  return { title: "Fabric", element: h("div.stack", fabric.element, lists), draw };
}
