// Taking an alert in hand. The engineer's name is typed once, and remembered.

import { explain, read } from "./api.js";
import { fill, h } from "./dom.js";
import { HELD_MS } from "./steady.js";

export function nameField() {
  const input = h("input", {
    id: "by", required: true, pattern: ".*\\S.*", maxlength: 100, size: 14, autocomplete: "name",
    value: localStorage.getItem("by"), oninput: () => localStorage.setItem("by", input.value),
  });
  return h("label.by", "Your name", input);
}

/** A form until the alert is acknowledged, and then who did it. The page must also hold a `nameField`. */
export function acknowledger(name) {
  let isUnconfirmed = false;
  let seq, at; // of the last event drawn, so that nobody takes a newer or graver alert unseen
  let raised, grewAt = -Infinity, isNoteOlder = false; // the event that last paged, and what was under way as it came
  const note = h("input", { placeholder: "Note (optional)", "aria-label": `Note on ${name}`, maxlength: 2000 });
  const [button, problem, taken] = [h("button", "Acknowledge"), h("span.problem", { role: "status" }), h("p.taken")];
  const form = h("form.acknowledge", { onsubmit: send }, note, button);

  async function send(event) {
    event.preventDefault();
    const by = document.querySelector("#by");
    if (!by.reportValidity()) return;
    if (isNoteOlder || performance.now() < grewAt + HELD_MS) {
      isNoteOlder = false;
      return fill(problem, "Not acknowledged: the alert has just grown. Read it, and then acknowledge it.");
    }
    button.disabled = true;
    fill(problem);
    isUnconfirmed = false;
    try {
      const body = { by: by.value, note: note.value, seq, at };
      const first = await read(`alerts/${encodeURIComponent(name)}/ack`, { method: "POST", body });
      if (body.note && first.note !== body.note) fill(problem, `${first.by} was first, so your note was not saved: ${body.note}`);
      note.value = "";
    } catch (error) {
      fill(problem, `Not confirmed: ${explain(error)}.`);
      isUnconfirmed = true;
    }
    button.disabled = false; // the form returns if the alert grows
  }

  function draw(line) {
    if (raised !== undefined && raised !== line.raised_seq && !form.hidden) [grewAt, isNoteOlder] = [performance.now(), Boolean(note.value)];
    [seq, at, raised] = [line.last_seq, line.last_at, line.raised_seq];
    form.hidden = line.state !== "firing";
    if (isUnconfirmed && form.hidden) {
      fill(problem, note.value && line.note !== note.value && `Your note was not saved: ${note.value}`);
      [isUnconfirmed, note.value] = [false, ""];
    }
    fill(taken, line.by && ["Acknowledged by ", h("strong", line.by), line.note && `: ${line.note}`]);
  }

  return { element: h("div", form, taken, problem), draw };
}
