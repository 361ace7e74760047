// Is it the network? For a set of hosts, now or over a past span.

import { withQuery } from "../api.js";
import { fill, h } from "../dom.js";
import { asked, inUnixTime, question, spanFields, text, wide } from "../forms.js";
import { answer, card, eventRows, facts, labelLinks, link, links, listCard, quiet, table, unlessDoubted } from "../parts.js";
import { capital, count, moment, percent } from "../words.js";
import { PORT_NOTICES } from "./lookup.js";

const TROUBLES = { ...PORT_NOTICES, alert: "An alert names it", pause: "A pause holds it", rule: "A rule holds probes back from it" };

const bound = (floor) => (floor < 1 ? `Under ${percent(floor)}` : "No bound");

const nicState = ({ loss, trouble, floor }) =>
  loss ? h("strong", `Loses ${percent(loss)}`) : trouble ? h("strong", TROUBLES[trouble] ?? trouble) : h("span.quiet", bound(floor));

const report = (found) => [
  h("section.card",
    answer(found.verdict, found.answer),
    facts({
      When: found.since ? `${moment(found.since)} to ${moment(found.until)}` : "Now",
      Servers: `${found.hosts.toLocaleString("en")}, with ${count(found.nics, "NIC")}`,
      "On their paths": `${count(found.switches, "switch", "switches")}, ${count(found.links, "link")}`,
      "Loss at each switch": bound(found.floor),
      "Loss on their own links": bound(found.port_floor),
    }),
    labelLinks(found.labels),
    found.unknown_hosts.length > 0 && [h("h3", "No such probed host"), links(found.unknown_hosts, (name) => h("span.name", name))]),
  found.events.length > 0 && card("On their paths", eventRows(found.events, Boolean(found.since)),
    found.more_events > 0 && quiet(`And ${found.more_events.toLocaleString("en")} more.`)),
  card("The worst NICs", table(["Server", "Address", "Switch", "Port", "Loss"], found.worst_nics.map((nic) =>
    [link("host", nic.host), h("span.name", nic.address), link("switch", nic.switch), nic.interface, nicState(nic)]))),
  found.gaps.length > 0 && card("Not healthy on their paths", h("ul.rows", found.gaps.map((gap) => h("li", h("div",
    h("p", h("strong", `${gap.count.toLocaleString("en")}: `), capital(gap.why)), links(gap.switches, (name) => link("switch", name))))))),
  listCard("Not tested", found.untested),
];

/** The troubles that it lists stay, as last known. */
function withoutBounds(found, doubt) {
  const [verdict, words] = unlessDoubted(doubt, found.verdict, found.answer);
  return { ...found, verdict, answer: words, floor: 1, port_floor: 1, worst_nics: found.worst_nics.map((nic) => ({ ...nic, floor: 1 })) };
}

export function betweenView() {
  const [query, result] = [asked(), h("div.stack")];
  const form = question("between", "Ask",
    wide("Servers", text("hosts", { value: query.hosts, required: true, placeholder: "gpu[01-64], db-*, job=4711" })), spanFields(query, "now; or 2h"));

  function draw(world, found, asking) {
    if (!found) return fill(result, asking.problem ? h("p.problem", `${capital(asking.problem)}.`) : query.hosts && quiet("Asking…"));
    const doubt = !found.since && world.doubtAbout(asking);
    fill(result, report(doubt ? withoutBounds(found, doubt) : found));
  }
  const element = h("div.narrow.stack",
    h("div.title", h("h1", "Is it the network?"), quiet("Give names, ranges, globs, addresses, ToRs or labels.")),
    h("section.card", form), result);
  const source = query.hosts && withQuery("between", { hosts: query.hosts, since: inUnixTime(query.since), until: inUnixTime(query.until) });
  return { title: "Is it the network?", source, isFinal: query.since && (() => true), everyMs: 3000, hasForm: true, element, draw };
}
