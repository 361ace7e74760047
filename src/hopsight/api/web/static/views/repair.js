// Any part's drain and verification, and all that is in maintenance.

import { nameField } from "../acknowledge.js";
import { explain } from "../api.js";
import { fill, h } from "../dom.js";
import { asked, question, text, wide } from "../forms.js";
import { card, labelLinks, link, links, partLink, quiet, table } from "../parts.js";
import { endWorks, followWorks, partOf, repairSteps } from "../repair.js";
import { byNumber, capital, count, moment } from "../words.js";

const MOST_RACKS = 6;

const details = (found) => [
  table(["Rack", "Paths that it keeps", "Uplinks"], found.racks.slice(0, MOST_RACKS).map((rack) =>
    [link("switch", rack.rack), `${rack.paths.toLocaleString("en")} of ${rack.of.toLocaleString("en")}`, `${rack.uplinks} of ${rack.of_uplinks}`])),
  found.racks_affected > MOST_RACKS && quiet(`The worst off of ${count(found.racks_affected, "rack")}.`),
  found.cut_off > 0 && [h("h3", `Cut off: ${count(found.cut_off, "server")}`), links(found.cut_off_servers.toSorted(byNumber), (host) => link("host", host), 200)],
  labelLinks(found.labels),
  found.already.length > 0 && [h("h3", "Not counted on"), links(found.already, ({ part, why }) => h("span", partLink(part), ` (${why})`))],
  found.unseen.length > 0 && [h("h3", "Not shown to be healthy"), links(found.unseen, (name) => link("switch", name))],
  quiet(`Not known: ${found.untested.join("; ")}.`),
];

export function repairView() {
  const [{ parts, server }, works, list, problem] = [asked(), followWorks(), h("div"), h("p.problem", { role: "status" })];
  const steps = server ? repairSteps([server], details, "", true) : parts?.trim() && repairSteps(parts.trim().split(/\s+(?!\d+(?:\s|$))/), details); // as in leaf-1:port 4

  // A redraw may keep a button and change its row, so the button carries its own part.
  const end = ({ currentTarget: { dataset } }) =>
    endWorks([dataset.part]).then(() => fill(problem), (error) => fill(problem, `Not done: ${explain(error)}.`));
  const row = (work) => h("li",
    h("div", partLink(partOf(work)), quiet(`By ${work.by}, until ${moment(work.until)}`, work.note && `: ${work.note}`)),
    h("button", { "data-part": partOf(work), onclick: end }, "End"));

  function draw(world) {
    const { data: all, problem: why } = works();
    if (steps) steps.draw(world);
    fill(list, all?.length ? h("ul.rows", all.map(row)) : !why && quiet(all ? "Nothing." : "Asking…"),
      why && quiet(all?.length ? `That is as last known: ${why}.` : `${capital(why)}.`));
  }
  const form = question("repair", "Check",
    wide("Switches or links; or a server, to verify it", text("parts", { value: server ?? parts, required: true, placeholder: "leaf-3-1  spine-0-*  leaf-3-1:tor-3-7" })));
  const element = h("div.narrow.stack",
    h("div.title", h("h1", "Drain and repair"), quiet("hopsight changes nothing on a switch.")),
    h("section.card", form, steps && nameField()), steps?.element, card("In maintenance", list, problem));
  return { title: "Repair", element, draw };
}
