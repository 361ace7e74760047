// The first page: open alerts, the fabric, what cannot be seen, and host trouble. And the fabric by itself.

import { nameField } from "../acknowledge.js";
import { alertFilters, alertTable, chosenAlerts } from "../alert_table.js";
import { follow, withQuery } from "../api.js";
import { fill, h } from "../dom.js";
import { hrefWith } from "../forms.js";
import { fabricGrid } from "../grid.js";
import { MOST_DRAWN, drawMap } from "../map.js";
import { alertRows, card, isAboutHosts, link, links, mark, noticeRows, pauseRows, queueRows, quiet, untestedRows } from "../parts.js";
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

function fabricCard() {
  const [legend, grid] = [h("p.legend"), fabricGrid()];

  function draw(world, groups) {
    const warned = [...world.warned].filter((name) => world.meaningOf(name).coverage === "faulty").length;
    const counted = (state) => tally(groups, state) - (state === "faulty" ? warned : 0);
    fill(legend, STATES.map((state) => h("span", mark(state), `${counted(state).toLocaleString("en")} ${state}`)),
      warned > 0 && h("span", mark("warned"), `${warned.toLocaleString("en")} with only a warning`));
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
  const alerts = world.overview.alerts.filter((line) => line.names_a_host);
  const isAlerted = world.overview.alerts.length > 0;
  const whenQuiet = !world.sighted ? "Unknown."
    : isAlerted ? "There is no notice about a server. Those behind a part that has an alert may be losing packets there."
    : "No server is silent, no rack is overloaded, and no server's link is seen to lose probes.";
  return h("section.card.hosts",
    h("div.heading", h("h2", "Servers and their links"), !isAlerted && quiet("No switch is shown to be at fault")),
    alertRows(alerts),
    noticeRows(notices),
    !notices.length && !alerts.length && quiet(whenQuiet));
}

export function overviewView() {
  const [top, gaps, hosts, footer, filters, name] = [h("div.title"), h("div"), h("div.stack"), h("div"), h("div"), nameField()];
  const [alerts, fabric] = [alertTable(), fabricCard()];
  const open = h("section.card", h("div.heading", h("h2", "Open alerts"), name), filters, alerts.element, footer);

  function draw(world) {
    const [groups, all] = [world.groups(), world.overview.alerts];
    const lines = chosenAlerts(all);
    fill(top, headline(world, groups));
    if (!filters.hasChildNodes()) filters.append(alertFilters(world.layout));
    filters.hidden = !all.length;
    alerts.draw(lines);
    name.hidden = !lines.some((line) => line.state === "firing");
    fill(footer,
      !all.length && quiet(world.sighted ? "None." : "None that this page knows of."),
      lines.length < all.length && quiet(`The filters hide ${count(all.length - lines.length, "alert")}. `, h("a", { href: "#/" }, "Show all")));
    fill(gaps, blindSpots(world, groups, 12));
    const { pauses = [], queues } = world.overview;
    fill(hosts, suspectsCard(world), pauses.length > 0 && card("Pauses", pauseRows(pauses)),
      queues.length > 0 && card("Standing queues", queueRows(queues)), hostTrouble(world));
    fabric.draw(world, groups);
  }
  const element = h("div", top, h("div.stack", open, h("div.columns", h("div.stack", hosts, gaps), h("div.stack", fabric.element))));
  return { title: "Overview", element, draw };
}

export function fabricView() {
  const [fabric, wiring, lists, whole] = [fabricCard(), h("div"), h("div.columns"), follow("console/map", 1000)];

  function draw(world) {
    const [groups, { names, pods }] = [world.groups(), world.layout];
    const map = names.length <= MOST_DRAWN && whole().data;
    fabric.draw(world, groups);
    fill(wiring, card("Switches and links", links(pods.filter((pod) => pod.name), (pod) => link("pod", pod.name), Infinity), map && drawMap(world, map)));
    fill(lists, blindSpots(world, groups, 500), hostTrouble(world));
  }
  return { title: "Fabric", element: h("div.stack", fabric.element, wiring, lists), draw };
}

export function podView(pod) {
  const element = h("div.stack");
  const linesOf = (world) => world.overview.alerts.filter((line) => line.pods.includes(pod));

  function draw(world, map) {
    const lines = linesOf(world);
    fill(element,
      h("div.title", quiet(h("a", { href: "#/fabric" }, "Site"), " › Pod"), h("h1", pod)),
      lines.length > 0 && card("Open alerts", alertRows(lines)),
      h("section.card", h("div.heading", h("h2", "Switches and links"), h("a", { href: hrefWith("timeline", { where: pod }) }, "Its past")), drawMap(world, map)));
  }
  return { title: pod, source: withQuery("console/map", { pod }), element, draw, meanwhile: (world) => alertRows(linesOf(world)) };
}
