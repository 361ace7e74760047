// Pieces that several views share.

import { h } from "./dom.js";
import { capital, moment, sentence } from "./words.js";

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

export const stateTag = (line) => h(`span.tag.${line.state}`, capital(line.state));

export const severityTag = ({ severity }) => h(`span.tag.${severity}`, capital(severity));

export const alertLink = (line) => h("a.sentence", { href: href("alert", line.switch, line.seq) }, sentence(line));

/** Why an alert needs acknowledging again, and what it said at its worst. */
export const alertNotes = ({ grew, worst }) => [
  grew && h("p", h("strong", "Paged again: "), `${grew}.`),
  worst && h("p", h("strong", "At its worst: "), worst)];

export const alertRows = (lines) =>
  h("ul.rows", lines.map((line) => h("li", stateTag(line), h("div", alertLink(line), alertNotes(line), quiet(`${capital(line.severity)} · ${moment(line.fired_at)}`)))));

const subject = ({ kind, switch: name }) => name && (kind === "prober_loss" ? h("span.name", name) : link("switch", name));

export const noticeRows = (notices) =>
  h("ul.rows", notices.map((notice) =>
    h("li", subject(notice), h("div", h("p", notice.text), notice.since && quiet(`Since ${moment(notice.since)}`)))));

export const untestedRows = (untested) => untested.length > 0 && [
  h("h3", "Healthy says nothing of"), h("ul.rows", untested.map((text) => h("li", capital(text))))];

export const isAboutHosts = ({ kind }) => kind.startsWith("host") || kind === "last_hop_loss";
