// The fabric as pods by tiers, on one canvas. Only the cells that changed are painted again.

import { fill, h } from "./dom.js";
import { href, mark } from "./parts.js";

const PITCHES = [34, 26, 20, 15, 12, 10, 8, 7, 6]; // from one cell to the next, in pixels: the largest that fits is used
const POD_COLUMNS = 10, HEADING = 12, TIER_LABEL = 48;
const darkMode = matchMedia("(prefers-color-scheme: dark)");

/** Where each cell and label goes. Switches in no pod get rows as wide as the canvas. */
function arrange(layout, width, pitch) {
  const [cells, labels, roomy] = [new Array(layout.names.length), [], pitch >= 15];
  const gutter = Math.max(6, Math.round(pitch * 0.8));
  let [left, top, bottom] = [0, 3, 0];
  for (const pod of layout.pods) {
    const indent = roomy || !pod.name ? TIER_LABEL : 0;
    const longest = Math.max(...pod.rows.map((row) => row.switches.length));
    const fitting = Math.max(1, Math.floor((width - indent) / pitch));
    const columns = pod.name ? Math.min(longest, POD_COLUMNS, fitting) : fitting;
    if (left && left + indent + columns * pitch > width) [left, top] = [0, bottom + (roomy ? gutter : 3)];
    let y = top;
    if (pod.name) {
      labels.push({ isPod: true, text: pod.name, x: left, y: y + HEADING / 2, strong: roomy, room: indent + columns * pitch });
      y += HEADING + 7 * roomy;
    }
    for (const { tier, switches } of pod.rows) {
      if (indent) labels.push({ text: tier, x: left, y: y + pitch / 2, room: indent - 4 });
      switches.forEach((number, at) => {
        cells[number] = [left + indent + (at % columns) * pitch, y + Math.floor(at / columns) * pitch];
      });
      y += Math.ceil(switches.length / columns) * pitch + (indent ? Math.max(5, 12 - pitch) : 1);
    }
    [left, bottom] = [left + indent + columns * pitch + gutter, Math.max(bottom, y)];
  }
  return { cells, labels, pitch, width, height: bottom };
}

/** Each state has a shape of its own: a small dot, a half-filled box, an empty box, a triangle, a crossed block. */
function paintCell(pen, colours, coverage, [left, top], pitch) {
  const gap = Math.max(1, Math.round(pitch / 7));
  const [x, y, size] = [left, top, pitch - gap];
  pen.fillStyle = pen.strokeStyle = colours[coverage];
  if (coverage === "healthy") {
    const dot = Math.round(size * 0.4);
    const inset = Math.floor((size - dot) / 2);
    pen.fillRect(x + inset, y + inset, dot, dot);
  } else if (coverage === "warned") {
    pen.fillStyle = colours.partial;
    pen.fill(new Path2D(`M${x} ${y + size}h${size}L${x + size / 2} ${y}z`));
  } else if (coverage === "faulty") {
    const [near, far] = [size * 0.25, size * 0.75];
    pen.fillRect(x, y, size, size);
    [pen.strokeStyle, pen.lineWidth] = [colours.card, Math.max(1, size / 9)];
    pen.stroke(new Path2D(`M${x + near} ${y + near}L${x + far} ${y + far}M${x + far} ${y + near}L${x + near} ${y + far}`));
  } else {
    const line = (pen.lineWidth = size > 15 ? 2 : 1);
    pen.strokeRect(x + line / 2, y + line / 2, size - line, size - line);
    if (coverage === "partial") pen.fill(new Path2D(`M${x} ${y + size}h${size}v${-size}z`));
  }
}

export function fabricGrid() {
  const canvas = h("canvas", { role: "img", "aria-label": "Every switch, by pod and tier. The lists say the same in words." });
  const [pen, tip] = [canvas.getContext("2d"), h("div.tip", { hidden: true })];
  const element = h("div.grid", canvas, tip);
  let world, plan, colours, painted, arrangedFor;

  function rearrange() {
    const [width, room] = [element.clientWidth, Math.max(400, innerHeight - 220)];
    for (const pitch of PITCHES) if ((plan = arrange(world.layout, width, pitch)).height <= room) break;
    [canvas.width, canvas.height] = [width * devicePixelRatio, plan.height * devicePixelRatio];
    canvas.style.height = `${plan.height}px`;
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(element);
    const names = ["healthy", "partial", "unobserved", "faulty", "card", "quiet", "link"];
    colours = Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`)]));
    pen.textBaseline = "middle";
    for (const { isPod, text, x, y, strong, room } of plan.labels) {
      pen.font = `${strong ? 600 : 400} ${plan.pitch >= 15 ? 12 : 10}px ${style.fontFamily}`;
      pen.fillStyle = isPod ? colours.link : colours.quiet;
      pen.fillText(text, x, y, room);
    }
    painted = [];
  }

  function draw(latest) {
    world = latest;
    const conditions = [world.layout.version, element.clientWidth, devicePixelRatio, darkMode.matches].join();
    if (conditions !== arrangedFor) rearrange();
    arrangedFor = conditions;
    const { meanings, overview } = world;
    plan.cells.forEach((cell, number) => {
      const coverage = world.warned.has(world.layout.names[number]) ? "warned" : meanings[overview.reasons[number]].coverage;
      if (painted[number] === coverage) return;
      if (painted[number]) pen.clearRect(...cell, plan.pitch, plan.pitch);
      paintCell(pen, colours, coverage, cell, plan.pitch);
      painted[number] = coverage;
    });
  }

  function nameAt({ offsetX, offsetY }) {
    const within = (start, at) => start <= at && at < start + plan.pitch;
    return world.layout.names[plan.cells.findIndex(([x, y]) => within(x, offsetX) && within(y, offsetY))];
  }

  const podAt = ({ offsetX, offsetY }) =>
    plan.labels.find(({ isPod, x, y, room }) => isPod && x <= offsetX && offsetX < x + room && Math.abs(offsetY - y) <= HEADING / 2)?.text;

  canvas.addEventListener("pointermove", (event) => {
    const name = nameAt(event);
    [tip.hidden, canvas.style.cursor] = [!name, name || podAt(event) ? "pointer" : ""];
    if (!name) return;
    const { coverage, why } = world.meaningOf(name);
    fill(tip, mark(coverage), h("strong", name), ` is ${coverage}: ${why}`);
    tip.style.left = `${Math.max(0, Math.min(event.offsetX + 12, plan.width - tip.offsetWidth))}px`;
    tip.style.top = `${event.offsetY + 18}px`;
  });
  canvas.addEventListener("pointerleave", () => (tip.hidden = true));
  canvas.addEventListener("click", (event) => {
    if (nameAt(event)) location.hash = href("switch", nameAt(event));
    else if (podAt(event)) location.hash = href("pod", podAt(event));
  });
  return { element, draw };
}
