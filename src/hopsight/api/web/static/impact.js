// Beside an alert: who is behind its parts, their ports' counters, and the steps of their repair.

import { follow, withQuery } from "./api.js";
import { fill, h } from "./dom.js";
import { card, labelLinks, link, links, quiet, table } from "./parts.js";
import { repairSteps } from "./repair.js";
import { byNumber, capital, count } from "./words.js";

const MOST_SERVERS = 24, MOST_PARTS = 4;

const perSecond = (rate) => (rate === null ? "?" : rate ? h("strong", rate.toLocaleString("en", { maximumFractionDigits: 1 })) : "0");

function impactCard(name, { data: found, problem }) {
  if (!found) return card("Who is behind it", quiet(problem ? `Unknown: ${problem}.` : "Asking…"));
  const rest = found.count - found.servers.length;
  if (!found.are_listed) return card("Who is behind it", h("p", "That is not known: the topology lists no servers in this fabric."));
  return card(`Who is behind it: ${count(found.count, "server")}${found.perhaps ? " for certain" : ""}`,
    found.perhaps > 0 && h("p", `${found.perhaps.toLocaleString("en")} more may be: the topology's tiers and pods do not show which way is up.`),
    labelLinks(found.labels) || (found.count > 0 && quiet("None of them has a label.")),
    links(found.servers.toSorted(byNumber), (host) => link("host", host)),
    rest > 0 && quiet(`And ${rest.toLocaleString("en")} more: `, h("code", `hopsight impact ${name}`), " lists them all."));
}

const countersCard = ({ data: found, problem }) => !problem && (found?.trouble || found?.ports.length > 0 || found?.readings.length > 0) && card(`Its ports, by ${found.source}`,
  found.trouble && quiet(`${capital(found.trouble)}.`),
  found.readings.map((reading) => h("p", `${capital(reading)}.`)),
  table(["Switch", "Port", "Link", "Discards/s", "FCS errors/s"], found.ports.map((port) =>
    [link("switch", port.switch), port.interface, port.link ?? "?", perSecond(port.discards), perSecond(port.fcs_errors)])));

/** All three are of the switch's last alert, so an earlier one's page goes without them. */
export function surroundings(name, seq) {
  const impact = follow(withQuery("impact", { switch: name, limit: MOST_SERVERS }), 5000);
  const ports = follow(withQuery("port-counters", { switch: name }), 10_000);
  const [behind, counters, repair, steps] = [h("div"), h("div"), h("div.stack"), new Map()];

  function draw(world, isLast) {
    fill(behind, isLast && impactCard(name, impact()));
    fill(counters, isLast && !world.stale && countersCard(ports()));
    const parts = isLast ? (impact().data?.parts.slice(0, MOST_PARTS) ?? [...steps.keys()]) : [];
    for (const [part, { element }] of steps) if (!parts.includes(part) && steps.delete(part)) element.remove();
    for (const part of parts) {
      if (!steps.has(part)) repair.append(steps.set(part, repairSteps([part], null, `${name}/${seq}`)).get(part).element);
      steps.get(part).draw(world);
    }
  }
  return { behind, counters, repair, draw };
}
