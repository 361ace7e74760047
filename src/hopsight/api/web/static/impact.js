// Beside an alert: who is behind its parts.

import { follow, withQuery } from "./api.js";
import { h } from "./dom.js";
import { card, labelLinks, link, links, quiet } from "./parts.js";
import { byNumber, count } from "./words.js";

const MOST_SERVERS = 24;

export function impactCard(name) {
  const latest = follow(withQuery("impact", { switch: name, limit: MOST_SERVERS }), 3000);
  return () => {
    const { data: found, problem } = latest();
    if (!found) return card("Who is behind it", quiet(problem ? `Unknown: ${problem}.` : "Asking…"));
    const rest = found.count - found.servers.length;
    return card(`Who is behind it: ${count(found.count, "server")}`,
      labelLinks(found.labels) || quiet("None of them has a label."),
      links(found.servers.toSorted(byNumber), (host) => link("host", host)),
      rest > 0 && quiet(`And ${rest.toLocaleString("en")} more: `, h("code", `hopsight impact ${name}`), " lists them all."));
  };
}
