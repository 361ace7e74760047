// What the page knows of the whole fabric, and whether it may still be believed.

import { read } from "./api.js";

const STALE_AFTER_MS = 2500;
const MOST_PAGES = 5000;
const OUT_OF_DATE = { coverage: "unobserved", why: "this page has lost touch with the API" };

export class World {
  layout = null;
  overview = null;
  #askedAt = -Infinity; // an answer is only known to be newer than its question
  #askedAtWallClock = 0;
  #numbers = new Map();
  doubtedAt = -Infinity; // when the page was last out of sight, or last saw an alert raised
  warned = new Set(); // the switches whose alert is only a warning
  pages = new Map(JSON.parse(sessionStorage.getItem("pages"))); // each that this tab has seen raised, with its alert's ends

  async refresh() {
    const [asked, isFirst] = [[performance.now(), Date.now()], !this.overview];
    let [overview, layout] = await Promise.all([
      read("console/overview", { patienceMs: STALE_AFTER_MS }),
      this.layout ?? read("console/layout"),
    ]);
    if (layout.version !== overview.layout) layout = await read("console/layout");
    if (layout.version !== overview.layout) return;
    const wasOutOfSight = !isFirst && !this.sighted;
    if (this.knowsMoreThan(overview)) overview = this.#withKnownAlerts(overview, layout);
    if (layout !== this.layout) this.#numbers = new Map(layout.names.map((name, number) => [name, number]));
    [this.layout, this.overview, this.#askedAt, this.#askedAtWallClock] = [layout, overview, ...asked];
    this.warned = new Set(overview.alerts.filter((line) => line.severity === "warning").map((line) => line.switch));
    const hasNewPages = this.#notePages(overview.alerts);
    if (wasOutOfSight || overview.blind || (hasNewPages && !isFirst)) this.doubtedAt = performance.now();
  }

  /** Whether that answer is from a node that has restarted without the ledger, and lacks alerts that this page has. */
  knowsMoreThan(answer) {
    return Boolean(answer.stale) && answer.alert_events < this.overview?.alert_events;
  }

  /** Why an answer's reassurance can no longer be given, or null if it can. */
  doubtAbout({ askedAt, problem }) {
    if (!this.sighted) return this.stale ? "this page is stale" : this.overview.paused ? "probing is paused" : "it is blind";
    return problem ?? (askedAt < this.doubtedAt ? "its last answer is out of date, and it is asking again" : null);
  }

  #notePages(alerts) {
    const open = alerts.map((line) => [`${line.switch}/${line.raised_seq}`, line.ends]);
    const news = open.filter(([page, ends]) => String(this.pages.get(page)) !== String(ends));
    if (!news.length) return false;
    this.pages = new Map([...this.pages, ...news].slice(-MOST_PAGES - open.length));
    sessionStorage.setItem("pages", JSON.stringify([...this.pages]));
    return true;
  }

  #withKnownAlerts(overview, { names, meanings }) {
    const [{ alert_events }, news] = [this.overview, overview.alerts.filter((line) => line.unconfirmed)];
    const alerts = [...news, ...this.overview.alerts.filter((line) => !news.some((newer) => newer.switch === line.switch))];
    const faulty = Object.keys(meanings).find((letter) => meanings[letter].coverage === "faulty");
    const reasons = names.map((name, at) => (this.meaningOf(name).coverage === "faulty" ? faulty : overview.reasons[at]));
    return { ...overview, alerts, alert_events, reasons: reasons.join("") };
  }

  /** The monotonic clock may stand still while a laptop sleeps, so the wall clock gets a say too. */
  get ageMs() {
    return Math.max(performance.now() - this.#askedAt, Date.now() - this.#askedAtWallClock);
  }

  get stale() {
    return this.ageMs > STALE_AFTER_MS;
  }

  /** Whether the absence of an alert means anything. */
  get sighted() {
    return !this.stale && !this.overview.blind;
  }

  /** For each letter of `overview.reasons`. Every view reads coverage through this, so none shows stale health. */
  get meanings() {
    if (!this.stale) return this.layout.meanings;
    const doubted = ([letter, meaning]) => [letter, meaning.coverage === "faulty" ? meaning : OUT_OF_DATE];
    return Object.fromEntries(Object.entries(this.layout.meanings).map(doubted));
  }

  meaningOf(name) {
    return this.meanings[this.overview.reasons[this.#numbers.get(name)]] ?? OUT_OF_DATE;
  }

  markOf(name) {
    return this.warned.has(name) ? "warned" : this.meaningOf(name).coverage;
  }

  /** The switches that share each reason: [{coverage, why, names}]. */
  groups() {
    const { meanings, layout, overview } = this;
    const groups = new Map();
    layout.names.forEach((name, number) => {
      const meaning = meanings[overview.reasons[number]];
      if (!groups.has(meaning)) groups.set(meaning, { ...meaning, names: [] });
      groups.get(meaning).names.push(name);
    });
    const leftOut = { coverage: "unobserved", why: layout.why_left_out, names: layout.left_out };
    return [...groups.values(), leftOut].filter((group) => group.names.length);
  }
}
