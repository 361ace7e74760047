// One alert: which switch, how sure, and on what evidence.

import { acknowledger, nameField } from "../acknowledge.js";
import { explain, request, withQuery } from "../api.js";
import { lossChart } from "../chart.js";
import { fill, h } from "../dom.js";
import { surroundings } from "../impact.js";
import { boundaryWords, evidenceLadder } from "../ladder.js";
import { alertNotes, alertRows, card, facts, href, link, links, quiet, severityTag, stateTag } from "../parts.js";
import { capital, count, moment, percent, sentence } from "../words.js";

const DIRECTIONS = { down: "Down, towards the servers", up: "Up, away from the servers", across: "East-west", any: "Not narrowed down" };
const MOST_LADDERS = 2;

const isRough = ({ low, high }) => high > 6 * low; // as ROUGH_RATE in status/wording.py

function summary({ line, loss, kind, chip, peer, direction, ...alert }) {
  if (alert.either?.seen) return facts({ "Filed under": link("switch", line.switch) }); // it claims no loss there
  return facts({
    Switch: link("switch", line.switch),
    "Chip or link": [
      chip !== null && `Chip ${chip}${peer ? ", link" : ""}`,
      peer && [chip === null ? "Link" : "", " to ", link(alert.peer_is_switch ? "switch" : "host", peer)],
      chip === null && !peer && "Not narrowed down",
    ],
    Interface: alert.bundle.length ? `One of these, or several: ${alert.bundle.join(", ")}` : alert.interface,
    "At the far end": alert.peer_interfaces.join(", ") || null,
    Direction: DIRECTIONS[direction],
    Class: alert.traffic_class,
    Packets: alert.large_packets && "Mainly large",
    Congestion: alert.congestion && capital(alert.congestion),
    Loss: loss && `${isRough(loss) ? "Too few for a rate" : percent(loss.estimate)} (${loss.lost} of ${count(loss.of, ["blackhole", "down"].includes(kind) ? "flow" : "probe")})`,
    "95% interval": loss && `${percent(loss.low)} to ${percent(loss.high)}`,
  });
}

const partRows = ({ line, parts }) => [
  h("h2", `${parts.length} faults on `, link("switch", line.switch)),
  h("ul.rows", parts.map(({ loss, peer, ...part }) => h("li", severityTag(part), h("div", h("p", capital(part.fault)),
    quiet(
      loss && `${loss.lost} of ${count(loss.of, "probe")}; 95% interval ${percent(loss.low)} to ${percent(loss.high)} · `,
      `${count(part.servers_affected, "server")} affected`,
      peer && [" · ", link(part.peer_is_switch ? "switch" : "host", peer)]))))),
];

const causesCard = ({ either }) => either && card("Possible causes",
  quiet("Each of these gives the same packets, so hopsight cannot tell which it is."),
  h("ul.rows", either.causes.map(({ text, switches }) => h("li", h("div", h("strong", text), quiet(switches.join(", ")))))));

function measuredCard({ parts, measured }) {
  const tables = (parts.length ? parts : [{ measured }]).filter((part) => part.measured.length);
  return tables.length > 0 && card("What was measured", tables.map((part) =>
    [part.fault && h("h3", capital(part.fault)), h("ul.rows", part.measured.map((line) => h("li", capital(line))))]));
}

function lossCard(alert) {
  return card("Loss over time",
    alert.history.some((event) => event.loss) && lossChart(alert),
    quiet(alert.curve.length
      ? "The narrow bands are what the alert said, at first and at each update. The rest are the probes that have crossed the named part since."
      : "The bands are what the alert said. This API node has no other measurement of it. Curves are kept in memory, for each switch's last alert."));
}

function laddersCard(alert) {
  const rest = alert.ladders.length - MOST_LADDERS;
  return card("Where the probes were harmed",
    alert.ladders.slice(0, MOST_LADDERS).map((ladder, at) => h("div.path",
      h("p", h("strong", `Path ${at + 1}`), h("span.quiet", ` · ${count(ladder.probe_ids.length, "probe")}`)),
      evidenceLadder(ladder, alert))),
    rest > 0 && quiet(`The list of probes has ${count(rest, "more path")}.`),
    quiet("These places are by the mirror copies. Where one went missing, a probe may have been lost further on."));
}

const probeRows = (alert) => h("ul.rows", alert.ladders.map((ladder, at) => h("li", h("div",
  h("strong", `Path ${at + 1}, ${ladder.leg === "probe" ? "forward" : "return"}`),
  quiet(capital(boundaryWords(ladder, alert.kind))),
  links(ladder.probe_ids, (id) => link("probe", id))))));

const historyCard = ({ history, others }) => card("History",
  h("ul.rows", history.map((event) => h("li", stateTag(event), h("div", event.text,
    quiet(["firing", "updated"].includes(event.state) && `${capital(event.severity)} · `, moment(event.at)))))),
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
  const [hand, by, around] = [acknowledger(name), nameField(), surroundings(name, seq)];

  function draw(world, alert) {
    const later = alert.others.find((other) => other.seq > alert.line.seq);
    fill(title, h("p.tags", stateTag(alert.line), severityTag(alert.line)), h("h1", sentence(alert.line)), alertNotes(alert.line),
      later && h("p", h("a", { href: href("alert", name, later.seq) }, "This switch has a later alert"), " ", stateTag(later)));
    fill(about, alert.parts.length ? partRows(alert) : summary(alert));
    hand.draw(alert.line);
    by.hidden = Boolean(later);
    around.draw(world, !later && !alert.line.unconfirmed); // the API answers those for its last confirmed alert
    fill(left, causesCard(alert), !alert.either?.seen && lossCard(alert), measuredCard(alert), laddersCard(alert));
    fill(ruledOut, alert.ruled_out.length > 0 && card("Ruled out", h("ul.rows", alert.ruled_out.map((text) => {
      const [what, ...why] = text.split(": ");
      return h("li", h("div", h("strong", capital(what)), quiet(capital(why.join(": ")))));
    }))));
    fill(probes, probeRows(alert));
    fill(history, historyCard(alert));
  }
  const element = h("div", title, h("div.stack",
    h("section.card", about, h("div.hand", by, hand.element)),
    h("div.columns.uneven", h("div.stack", around.repair, left),
      h("div.stack", around.behind, around.counters, ruledOut, card("Probes", probes, captureButton(name, seq)), history))));
  const meanwhile = (world) => alertRows(world.overview.alerts.filter((line) => line.switch === name && String(line.seq) === seq));
  return { title: name, source: withQuery("console/alert", { switch: name, seq }), element, draw, meanwhile };
}
