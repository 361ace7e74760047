// One alert: which switch, how sure, and on what evidence.

import { acknowledger, nameField } from "../acknowledge.js";
import { explain, request, withQuery } from "../api.js";
import { lossChart } from "../chart.js";
import { fill, h } from "../dom.js";
import { boundaryWords, evidenceLadder } from "../ladder.js";
import { alertRows, card, facts, link, links, quiet, stateTag } from "../parts.js";
import { capital, count, moment, percent, sentence } from "../words.js";

const DIRECTIONS = { down: "Down, towards the servers", up: "Up, away from the servers", across: "East-west", any: "Not narrowed down" };
const MOST_LADDERS = 2;

function summary({ line, loss, kind, chip, peer, direction }) {
  return facts({
    Switch: link("switch", line.switch),
    "Chip or link": [
      chip !== null && `Chip ${chip}${peer ? ", link" : ""}`, peer && [chip === null ? "Link" : "", " to ", link("switch", peer)],
      chip === null && !peer && "Not narrowed down",
    ],
    Direction: DIRECTIONS[direction],
    "When it fired": loss && `${percent(loss.estimate)} (${loss.lost} of ${count(loss.of, ["loss", "corruption"].includes(kind) ? "probe" : "flow")})`,
    "95% interval": loss && `${percent(loss.low)} to ${percent(loss.high)}`,
  });
}

function lossCard(alert) {
  return card("Loss over time",
    alert.loss && lossChart(alert),
    quiet(alert.curve.length
      ? "The first, narrow band raised the alert. The rest are rechecks of the flows that showed the fault. Some of those cross the switch more than once, and so read higher."
      : "This API node has seen no recheck of it. Curves are kept in memory, for each switch's last alert."));
}

function laddersCard(alert) {
  const rest = alert.ladders.length - MOST_LADDERS;
  return card("Where the probes were harmed",
    alert.ladders.slice(0, MOST_LADDERS).map((ladder, at) => h("div.path",
      h("p", h("strong", `Path ${at + 1}`), h("span.quiet", ` · ${count(ladder.probe_ids.length, "probe")}`)),
      evidenceLadder(ladder, alert))),
    rest > 0 && quiet(`The list of probes has ${count(rest, "more path")}.`));
}

const probeRows = (alert) => h("ul.rows", alert.ladders.map((ladder, at) => h("li", h("div",
  h("strong", `Path ${at + 1}, ${ladder.leg === "probe" ? "forward" : "return"}`),
  quiet(capital(boundaryWords(ladder, alert.kind))),
  links(ladder.probe_ids, (id) => link("probe", id))))));

const historyCard = ({ history, others }) => card("History",
  h("ul.rows", history.map((event) => h("li", stateTag(event), h("div", event.text, quiet(moment(event.at)))))),
  others.length > 0 && [h("h3", "Other alerts on this switch"), alertRows(others)]);

function captureButton(name, seq) {
  const problem = h("p.problem", { role: "status" });

  async function download() {
    fill(problem);
    try { // a plain link could not carry the token
      const reply = await request(withQuery("console/alert.pcapng", { switch: name, seq }), { patienceMs: 60_000 });
      const url = URL.createObjectURL(await reply.blob());
      h("a", { href: url, download: `${name}-${seq}.pcapng` }).click();
      URL.revokeObjectURL(url);
    } catch (error) {
      fill(problem, `No file: ${explain(error)}.`);
    }
  }
  return h("div.capture", h("button", { onclick: download }, "Download pcapng"),
    quiet("For Wireshark. Rebuilt from the sealed plans, not captured."), problem);
}

export function alertView(name, seq) {
  const [title, about, left, ruledOut, probes, history] = ["div.title", "div", "div.stack", "div", "div", "div"].map((tag) => h(tag));
  const [hand, by] = [acknowledger(name, Number(seq)), nameField()];

  function draw(_, alert) {
    fill(title, stateTag(alert.line), h("h1", sentence(alert.line)));
    fill(about, summary(alert));
    hand.draw(alert.line);
    by.hidden = alert.line.state !== "firing";
    fill(left, lossCard(alert), laddersCard(alert));
    fill(ruledOut, card("Ruled out", h("ul.rows", alert.ruled_out.map((text) => {
      const [what, ...why] = text.split(": ");
      return h("li", h("div", h("strong", capital(what)), quiet(capital(why.join(": ")))));
    }))));
    fill(probes, probeRows(alert));
    fill(history, historyCard(alert));
  }
  const element = h("div", title, h("div.stack",
    h("section.card", about, h("div.hand", by, hand.element)),
    h("div.columns.uneven", left, h("div.stack", ruledOut, card("Probes", probes, captureButton(name, seq)), history))));
  return { title: name, source: withQuery("console/alert", { switch: name, seq }), element, draw };
}
