// What happened: coverage as a strip, and under it a bar for each alert, notice and maintenance.

import { withQuery } from "../api.js";
import { fill, h, svg } from "../dom.js";
import { asked, field, inUnixTime, question, spanFields, text } from "../forms.js";
import { card, eventTag, eventTimes, eventWords, quiet } from "../parts.js";
import { capital, count, moment } from "../words.js";

const WIDTH = 1000, HEIGHT = 40, LEAST_WIDTH = 4;

const strip = (name, ...shapes) =>
  svg("svg", { class: name, viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none" }, shapes);

function box({ since, until }, [start, end], kind, height = HEIGHT, ...inside) {
  const [left, right] = [start, end].map((at) => (WIDTH * (Math.min(Math.max(at, since), until) - since)) / (until - since));
  const width = Math.max(right - left, LEAST_WIDTH);
  return svg("rect", { class: kind, x: Math.min(left, WIDTH - width), width, y: HEIGHT - height, height }, inside);
}

function coverage(found) {
  const points = found.coverage.map(({ start, end, recorded_s, unhealthy }) => {
    const isWhole = recorded_s > end - start - 0.01;
    const words = recorded_s ? `${count(unhealthy, "switch", "switches")} not healthy${isWhole ? "" : "; partly unrecorded"}` : "Not recorded";
    return [
      box(found, [start, end], isWhole ? "healthy" : "unrecorded", HEIGHT, svg("title", {}, `${moment(start)}: ${words}`)),
      unhealthy > 0 && box(found, [start, end], "unhealthy", Math.max(4, (HEIGHT * unhealthy) / found.switches))];
  });
  return h("li",
    h("div", h("strong", `Coverage of ${count(found.switches, "switch", "switches")}`),
      h("p.legend", [["healthy", "healthy"], ["unhealthy", "the share that was not"], ["unrecorded", "not recorded"]].map(
        ([kind, words]) => h("span", h(`span.swatch.${kind}`), words)))),
    h("div", strip("coverage", points), h("p.axis", h("span", moment(found.since)), h("span", moment(found.until)))));
}

const row = (found) => (event) => h("li",
  h("div", h("p", eventTag(event), " ", eventWords(event)), eventTimes(event)),
  strip("bars", event.spans.map((span) => box(found, span, event.source === "alert" ? event.kind : event.source))));

export function timelineView() {
  const [query, result] = [asked(), h("div.stack")];
  const form = question("timeline", "Show", spanFields(query, "1h"),
    field("Pod or switches", text("where", { value: query.where, placeholder: "all" })), field("With the text", text("text", { value: query.text })));

  function draw(_, found, { problem }) {
    fill(result, problem && !found ? h("p.problem", `${capital(problem)}.`) : !found ? quiet("Reading…") : card("The latest first",
      h("ul.timeline", coverage(found), found.events.map(row(found))),
      !found.events.length && quiet("No such alert, notice or maintenance was recorded."),
      found.more_events > 0 && quiet(`${found.more_events.toLocaleString("en")} more are left out. Narrow the question to see them.`)));
  }
  const source = withQuery("timeline", { ...query, since: inUnixTime(query.since ?? "1h"), until: inUnixTime(query.until) });
  const element = h("div.stack", h("div.title", h("h1", "Timeline")), h("section.card", form), result);
  return { title: "Timeline", source, isFinal: () => Boolean(query.until), everyMs: 10_000, hasForm: true, element, draw };
}
