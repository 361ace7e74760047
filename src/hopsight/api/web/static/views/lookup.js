// Search, and the pages that it leads to: a switch, a host and a probe.

import { follow, withQuery } from "../api.js";
import { fill, h } from "../dom.js";
import { hrefWith } from "../forms.js";
import { hopName, legs, rung } from "../ladder.js";
import { LINK_STATES } from "../map.js";
import { alertRows, answer, card, eventRows, facts, href, link, links, listCard, mark, noticeRows, quiet, table, unlessDoubted, untestedRows } from "../parts.js";
import { byNumber, capital, percent } from "../words.js";

const OUTCOMES = {
  answered: "It was answered in time.",
  host_timeout: "It got to its server's port, and no reply came back from there in time: the cause is the server, or its own link.",
  network_timeout: "It, or its reply, was lost in the network.",
  insufficient_evidence: "No reply came, and the copies do not show why.",
};
export const PORT_NOTICES = {
  hosts_off: "Nothing leaves the switch for it",
  hosts_silent: "No answer",
  host_port_silent: "No answer, though another of its ports answers",
  last_hop_loss: "Loses probes",
};

/** A view with no form in it, so it can be worked out afresh at each draw. */
function plainView(title, source, content, isFinal) {
  const element = h("div.narrow.stack");
  return { title, source, isFinal, element, draw: (...given) => fill(element, content(...given)) };
}

const heading = (kind, name) => h("div.title", quiet(kind), h("h1", name));

const markedSwitch = (world) => (name) => h("span", mark(world.markOf(name)), link("switch", name));

export const searchView = (text) => plainView("Search", withQuery("console/search", { q: text }), (_, matches) => {
  const exact = matches.filter((match) => match.exact);
  if (exact.length === 1) location.replace(href(exact[0].kind, exact[0].name));
  if (!matches.length && /^[^\s,=:]+:[^,=]+$/.test(text)) location.replace(hrefWith("repair", { parts: text }));
  else if (!matches.length && /[\s,=*?[]/.test(text)) location.replace(hrefWith("between", { hosts: text }));
  return [
    heading("Search", text),
    card("Best matches",
      h("ul.rows", matches.map(({ kind, name }) => h("li", h("span.tag", capital(kind)), link(kind, name)))),
      !matches.length && quiet("No pod, switch or host has that in its name, or has that address.")),
  ];
}, () => true);

const portRow = (world, { interface: name, peer, peer_kind: kind, peer_interfaces: far, part, state }) => [
  name, { switch: markedSwitch(world), host: () => link("host", peer), prober: () => h("span.name", peer) }[kind](peer), far.join(", "),
  state && h(`span.tag.${state}`, LINK_STATES[state]), kind !== "prober" && h("a", { href: hrefWith("repair", { parts: part }) }, "Drain or verify"),
];

const openOn = (world, switches) => world.overview.alerts.filter((line) => line.ends.some((end) => switches.includes(end)));

/** The answer's alerts; or, if its node has forgotten them or the page has read on since, the open ones on these switches. */
const alertsOf = (world, found, switches) =>
  world.knowsMoreThan(found) || (world.stale && found.alert_events < world.overview.alert_events) ? openOn(world, switches) : found.alerts;

function switchContent(name, world, found, doubt, ports) {
  const [{ coverage, why }, alerts] = [world.meaningOf(name), alertsOf(world, found, [name])];
  const floor = !doubt && found.floor < 1 ? `Under ${percent(found.floor)}` : "No bound, at present";
  return [
    heading([h("a", { href: "#/fabric" }, "Site"), " › ", found.pod && [h("a", { href: href("pod", found.pod) }, found.pod), " › "], "Switch"], name),
    h("section.card",
      h("p.answer", mark(world.markOf(name)), h("span", h("strong", `${capital(coverage)}: `), `${why}.`)),
      facts({ Tier: found.tier, Pod: found.pod, Address: found.address, "Measured one-way loss": floor }),
      found.suspect && h("p", h("strong", "Probes are being lost near it. No alert yet: "), found.suspect.text),
      noticeRows(found.notices),
      coverage === "healthy" && untestedRows(found.untested),
      h("p.links", h("a", { href: hrefWith("repair", { parts: name }) }, "Drain or verify it"), h("a", { href: hrefWith("timeline", { where: name }) }, "Its past"))),
    card("Recent alerts", alertRows(alerts),
      found.lacking ? quiet(`${capital(found.lacking)}.`) : !alerts.length && quiet(doubt ? "None that this page knows of." : "None.")),
    card("Ports", table(["Port", "Leads to", "Its port", "State", ""], (ports.data ?? []).map((port) => portRow(world, port)))),
  ];
}

export function switchView(name) {
  const ports = follow(withQuery("console/ports", { name }), 2000);
  const view = plainView(name, withQuery("console/switch", { name }), (world, found, asking) => switchContent(name, world, found, world.doubtAbout(asking), ports()));
  return { ...view, meanwhile: (world) => alertRows(openOn(world, [name])) };
}

function portState({ notice, floor, is_alerted: isAlerted }, doubt) {
  if (isAlerted && !notice) return h("strong", "See its switch's alert");
  if (notice) return h("strong", PORT_NOTICES[notice]);
  return h("span.quiet", floor < 1 && !doubt ? `Lost under ${percent(floor)}` : "Not measured, at present");
}

export const hostView = (name) => plainView(name, withQuery("console/host", { name }), (world, host, asking) => {
  const doubt = world.doubtAbout(asking);
  const [verdict, words] = unlessDoubted(doubt, host.verdict, host.answer);
  return [
    heading("Server", name),
    card("Is it the network?", answer(verdict, words), alertRows(alertsOf(world, host, host.nics.map((nic) => nic.switch))), noticeRows(host.notices),
      host.events.length > 0 && eventRows(host.events),
      h("p.links", h("a", { href: hrefWith("between", { hosts: name, since: "1h" }) }, "Its past, or more servers"), h("a", { href: hrefWith("repair", { server: name }) }, "Verify it"))),
    host.gaps.length > 0 && card("Not fully seen on its paths",
      h("ul.rows", host.gaps.map((gap) => h("li", markedSwitch(world)(gap.switch), capital(gap.why))))),
    card("Its ports", table(["Address", "Switch", "Port", "State"], host.nics.map((nic) =>
      [h("span.name", nic.address), markedSwitch(world)(nic.switch), nic.interface, portState(nic, doubt)]))),
    listCard("Not tested", host.untested),
  ];
});

function probeRung({ switch: name, ingress, egress, changed }) {
  const seen = [ingress && "entering", egress && "leaving"].filter(Boolean).join(" and ");
  const remark = changed ? "its payload had changed" : seen ? `seen ${seen}` : "no copy";
  return rung(changed ? "boundary" : seen ? "passed" : "beyond", hopName(name), remark);
}

/** An alert keeps a probe's path, but of its copies only the last good one. */
function listedRungs(hops) {
  const last = hops.findIndex((hop) => hop.ingress || hop.egress);
  return hops.map((hop, at) => rung(at <= last ? "passed" : "beyond", hopName(hop.switch),
    at === last && `last seen well ${hop.ingress ? "entering" : "leaving"}`));
}

function pathOf({ hops, hops_from_alert: alerted }) {
  const rungs = alerted ? listedRungs(hops) : hops.map(probeRung);
  return [
    alerted && quiet("From the alert on ", link("switch", alerted), ", which keeps only the last good copy."),
    legs(...["probe", "reply"].map((leg) => rungs.filter((_, at) => hops[at].leg === leg))),
  ];
}

export const probeView = (id) => plainView(`Probe ${id}`, `probes/${encodeURIComponent(id)}`, (_, probe) => [
  heading("Probe", id),
  h("section.card",
    h("p.answer", probe.outcome && h("span.tag", probe.outcome),
      OUTCOMES[probe.outcome] ?? "It has no outcome yet, which takes a few seconds, or that is past its retention."),
    facts({
      From: probe.prober && `${probe.prober}, port ${probe.source_port}`,
      To: probe.target ? link("host", probe.target) : probe.prober && "Itself: a loopback probe",
      Payload: probe.payload_bytes && `${probe.payload_bytes} bytes`,
      Mirrored: probe.marked !== null && (probe.marked ? "Yes" : "No"),
    })),
  card("Its path", probe.hops.length
    ? pathOf(probe)
    : [quiet("Hops are kept only for mirrored probes that were lost."), links(probe.route, (name) => link("switch", name))]),
], (probe) => probe.outcome);
