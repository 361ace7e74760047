// SQL over the history.

import { withQuery } from "../api.js";
import { fill, h } from "../dom.js";
import { asked, question, wide } from "../forms.js";
import { quiet, table } from "../parts.js";
import { capital, count } from "../words.js";

const EXAMPLE = "SELECT switch, count(*) AS times, max(worst_loss) AS worst FROM alerts GROUP BY ALL ORDER BY times DESC";
const MOST_ROWS = 200;

const cell = (value) => (value === null ? "" : typeof value === "object" ? JSON.stringify(value) : String(value));

const answerCard = ({ rows, warning, incomplete }) => h("section.card",
  h("h2", count(rows.length, "row"), rows.length > MOST_ROWS && `, of which the first ${MOST_ROWS}`),
  [warning, ...incomplete].map((what) => what && h("p.problem", `${capital(what)}.`)),
  h("div.sideways", table(Object.keys(rows[0] ?? {}), rows.slice(0, MOST_ROWS).map((row) => Object.values(row).map(cell)))));

export function queryView() {
  const [{ sql }, result] = [asked(), h("div")];
  const draw = (_, found, { problem }) => fill(result, problem ? h("p.problem", problem) : found ? answerCard(found) : sql && quiet("Running…"));
  const element = h("div.stack",
    h("div.title", h("h1", "Query"), quiet("DuckDB's SQL over alerts, alert_events, evidence, batches, outcomes and unanswered.")),
    h("section.card", question("query", "Run", wide("SQL", h("textarea", { name: "sql", rows: 3, required: true, spellcheck: "false" }, sql ?? EXAMPLE)))),
    result);
  return { title: "Query", source: sql && withQuery("query", { sql }), isFinal: () => true, hasForm: true, element, draw };
}
