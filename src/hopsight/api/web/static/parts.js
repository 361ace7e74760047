// Pieces that several views share.

import { h } from "./dom.js";
import { capital, moment, sentence, span } from "./words.js";

export const href = (...parts) => `#/${parts.map(encodeURIComponent).join("/")}`;

export const link = (kind, name) => h("a.name", { href: href(kind, name) }, name);

/** The same shapes as the fabric's grid. */
export const mark = (coverage) => h(`span.mark.${coverage}`, { role: "img", "aria-label": coverage });

export const card = (title, ...children) => h("section.card", h("h2", title), children);

export const quiet = (...text) => h("p.quiet", text);

export const facts = (entries) =>
  h("dl.facts", Object.entries(entries).map(([name, value]) => value && h("div", h("dt", name), h("dd", value))));

export function links(names, toLink, most = 60) {
  const rest = names.length - most;
  return h("p.links", names.slice(0, most).map(toLink), rest > 0 && h("span.quiet", `and ${rest.toLocaleString("en")} more`));
}

export const stateOf = (line) => (line.mitigated ? "mitigated" : line.state);

export const stateTag = (line) => h(`span.tag.${stateOf(line)}`, capital(stateOf(line)));

export const severityTag = ({ severity }) => h(`span.tag.${severity}`, capital(severity));

export const alertLink = (line) => h("a.sentence", { href: href("alert", line.switch, line.seq) }, sentence(line));

/** Why an alert needs acknowledging again, and what it said at its worst. */
export const alertNotes = ({ unconfirmed, mitigated, grew, worst }) => [
  unconfirmed && h("p", h("strong", "Unconfirmed: "), "the ledger does not have this yet, so it cannot be acknowledged until that is back."),
  mitigated && h("p", h("strong", "Mitigated: "), `${mitigated}.`),
  grew && h("p", h("strong", "Paged again: "), `${grew}.`),
  worst && h("p", h("strong", "At its worst: "), worst)];

export const alertRows = (lines) =>
  h("ul.rows", lines.map((line) => h("li", stateTag(line), h("div", alertLink(line), alertNotes(line), quiet(`${capital(line.severity)} · ${moment(line.fired_at)}`)))));

const subject = ({ kind, switch: name }) => name && (kind === "prober_loss" ? h("span.name", name) : link("switch", name));

/** A server with a NIC under each of eight switches has eight notices, which are one row. */
export function noticeRows(notices, most = 20) {
  const groups = [...Map.groupBy(notices, (notice) => Object.values(notice.ports).length ? [notice.kind, ...Object.values(notice.ports)].join() : notice).values()];
  const row = ([notice, ...alike]) => h("li", subject(notice), h("div", h("p", notice.text),
    alike.length > 0 && quiet("Likewise at ", alike.map((each) => [subject(each), " "])), notice.since && quiet(`Since ${moment(notice.since)}`)));
  return h("ul.rows", groups.slice(0, most).map(row),
    groups.length > most && h("li", h("a", { href: "#/timeline?since=10s" }, "The timeline has more")));
}

export const untestedRows = (untested) => untested.length > 0 && [
  h("h3", "Healthy says nothing of"), h("ul.rows", untested.map((text) => h("li", capital(text))))];

export const isAboutHosts = ({ kind }) => kind.startsWith("host") || kind === "last_hop_loss";

const VERDICT_MARKS = {
  network: "faulty", maybe: "faulty", unsafe: "faulty", failed: "faulty", port: "partial", hosts: "partial", running: "partial",
  clear: "healthy", safe: "healthy", passed: "healthy",
};

export const verdictMark = (verdict) => VERDICT_MARKS[verdict] ?? "unobserved";

/** An answer as [verdict, words]. One that reassures is withdrawn while there is a `doubt` about it. */
export const unlessDoubted = (doubt, verdict, words) =>
  doubt && verdictMark(verdict) === "healthy" ? ["unknown", `hopsight cannot say: ${doubt}.`] : [verdict, words];

export const answer = (verdict, text) => h("p.answer", mark(verdictMark(verdict)), text);

export const partLink = (part, words = part) => h("a.name", { href: `#/repair?${new URLSearchParams({ parts: part })}` }, words);

export const queueRows = (queues) => h("ul.rows", queues.map((queue) => h("li", link("switch", queue.switch),
  h("div", `a standing queue towards ${queue.peer} holds the ${queue.traffic_class} class for about ${queue.added_ms} ms`))));

export const pauseRows = (pauses) => h("ul.rows", pauses.map((pause) =>
  h("li", pause.address ? link("host", pause.peer) : link("switch", pause.peer), h("div", pause.sentence))));

export const listCard = (title, texts) => texts.length > 0 && card(title, h("ul.rows", texts.map((text) => h("li", capital(text)))));

export const table = (heads, rows) => rows.length > 0 && h("table",
  h("thead", h("tr", heads.map((head) => h("th", head)))),
  h("tbody", rows.map((cells) => h("tr", cells.map((cell, at) => h("td", { "data-head": heads[at] }, cell))))));

export const labelLinks = (labels) => Object.keys(labels).length > 0 && links(Object.entries(labels), ([name, servers]) =>
  h("a.label", { href: `#/between?${new URLSearchParams({ hosts: name })}` }, name, h("small", servers.toLocaleString("en"))));

export const eventTag = ({ source, kind }) => source === "alert" ? severityTag({ severity: kind }) : h("span.tag", capital(source));

export const eventWords = (event) =>
  event.source === "alert" ? h("a", { href: href("alert", event.switch, event.seq) }, event.text)
  : [event.source !== "maintenance" && [subject(event), " "], event.text];

export const eventTimes = ({ spans }) => quiet(
  `From ${moment(spans[0][0])}, for ${span(spans.reduce((sum, [start, end]) => sum + end - start, 0))}`, spans.length > 1 && ` in ${spans.length} spells`);

export const eventRows = (events, withTimes) =>
  h("ul.rows", events.map((event) => h("li", eventTag(event), h("div", h("p", eventWords(event)), withTimes && eventTimes(event)))));
