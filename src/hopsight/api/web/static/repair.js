// The steps of a repair: may these parts be drained, their maintenance, and are they mended.

import { change, explain, follow, read, withQuery } from "./api.js";
import { fill, h } from "./dom.js";
import { hrefWith } from "./forms.js";
import { mark, partLink, quiet, table, unlessDoubted, verdictMark } from "./parts.js";
import { capital, moment, percent } from "./words.js";

const MOST_LEGS = 6;

const verdictLine = (verdict, ...words) => h("p.verdict", { "data-verdict": verdict }, mark(verdictMark(verdict)), h("span", words));

const ofParts = (path, parts) => withQuery(path, parts.map((part) => ["parts", part]));

export const partOf = (work) => (work.peer ? `${work.switch}:${work.peer}` : work.switch);

export const followWorks = () => follow("maintenance?links=true", 1000);

export const endWorks = (parts) => change(ofParts("maintenance", parts), { method: "DELETE" });

const legTable = ({ legs }) => legs.length > 1 && table(["The worst links", "Class", "Lost", "Bound"], legs.slice(0, MOST_LEGS).map(({ loss, ...leg }) =>
  [h("span.name", leg.name), leg.traffic_class, loss ? `${loss.lost} of ${loss.of.toLocaleString("en")}` : "No probe", loss && percent(loss.high)]));

/** The page must also hold a `nameField`. `details` gives more on a drain's report; without it there is a link.
 * A verification is shown again only on a page of the same `occasion`. A server can only be verified. */
export function repairSteps(parts, details, occasion = "", isServer = false) {
  const [check, works] = [isServer ? () => ({}) : follow(ofParts("drain-check", parts), 5000), followWorks()];
  const [drain, result, problem] = [h("div.stack"), h("div.stack"), h("p.problem", { role: "status" })];
  const hours = h("input", { type: "number", required: true, min: 0.1, max: 168, step: "any", value: 4 });
  const remembered = `verification ${occasion} ${parts}`; // so that it outlasts a look at another page
  const followed = (id) => id && follow(`verifications/${id}`, 1000);
  let begun = JSON.parse(sessionStorage.getItem(remembered)); // {id, pages}
  let [verification, pages] = [followed(begun?.id), []]; // those seen for these parts

  const action = (label, send) => h("button", {
    async onclick({ currentTarget: button }) {
      const by = document.querySelector("#by");
      if (!by.reportValidity()) return;
      button.disabled = true;
      fill(problem);
      await send(by.value).catch((error) => fill(problem, `Not done. ${capital(explain(error))}`));
      button.disabled = false;
    },
  }, label);
  const start = (force) => async (by) => hours.reportValidity() && change("maintenance", { method: "POST", body: { parts, by, force, for_s: hours.value * 3600 } });
  const [reserve, force, end] = [action("Begin maintenance", start(false)), action("Begin it all the same", start(true)), action("End maintenance", () => endWorks(parts))];
  const lasting = h("label.by", "Hours", hours);
  const verify = action("Verify", async (by) => {
    verification = null;
    const before = pages;
    const { id } = await read("verifications", { method: "POST", body: { part: parts[0], by } });
    sessionStorage.setItem(remembered, JSON.stringify((begun = { id, pages: before })));
    verification = followed(id);
  });

  function draw(world) {
    const [checked, verified] = [check(world.doubtedAt), verification?.() ?? {}];
    const [{ data: found, problem: why }, { data: tested }] = [checked, verified];
    const names = [...parts, ...(found?.parts ?? [])]; // the answer's have the far end in place of an interface
    const isNamed = (end) => names.some((part) => part === end || part.startsWith(`${end}:`) || part.endsWith(`:${end}`));
    pages = [...world.pages].filter(([, ends]) => ends.some(isNamed)).map(([page]) => page);
    const isOutdated = tested?.verdict === "passed" && pages.some((page) => !begun.pages.includes(page));
    const own = (works().data ?? []).filter((work) => found?.parts.includes(partOf(work)));
    const onLinks = (works().data ?? []).filter((work) => work.peer && [work.switch, work.peer].some((end) => found?.parts.includes(end)));
    const isWorkedOn = own.length === found?.parts.length;
    const [verdict, words] = found ? unlessDoubted(world.doubtAbout(checked), found.verdict, found.answer)
      : ["unknown", why ? `${capital(why)}.` : "Asking…"];
    const [testVerdict, testWords] = unlessDoubted(world.doubtAbout(verified), tested?.verdict, tested?.answer);
    fill(drain,
      verdictLine(verdict, words,
        !details && [" ", h("a", { href: hrefWith("repair", { parts: parts.join(" ") }) }, "Details")]),
      isWorkedOn && quiet(`In maintenance, by ${own[0].by}, until ${moment(own[0].until)}.`),
      onLinks.map((work) => quiet("Its link ", partLink(partOf(work)), ` is in maintenance, by ${work.by}, until ${moment(work.until)}.`)),
      found && verdict === found.verdict && details?.(found));
    lasting.hidden = isWorkedOn || !found;
    const isOffered = world.sighted && found?.verdict === "safe"; // the API checks again before it begins
    [reserve.hidden, force.hidden, end.hidden] = [lasting.hidden || !isOffered, lasting.hidden || isOffered, !own.length];
    fill(result, isOutdated ? quiet("An alert has come since it last passed. Verify it again.") : tested
      ? [verdictLine(testVerdict, testVerdict === "running" && `Probing for ${tested.seconds} s. `, testWords), legTable(tested),
        quiet(`From ${moment(tested.at)}. Not tested: ${tested.untested.join("; ")}.`)]
      : quiet("Once it is up again, probe it hard before it takes traffic."));
  }
  const element = h("section.card.steps", h("h2", "Repair ", h("span.name", parts.join(" "))),
    !isServer && [h("h3", "May I drain it?"), drain, h("div.capture", reserve, force, lasting, end)],
    parts.length === 1 && [h("h3", "Is it mended?"), result, h("div.capture", verify)], problem);
  return { element, draw };
}
