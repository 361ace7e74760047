// Forms whose fields are the URL's query, so that every question and filter has a link.

import { h } from "./dom.js";
import { href } from "./parts.js";

export const field = (label, control) => h("label", label, control);

export const wide = (label, control) => h("label.wide", label, control);

export const text = (name, attributes) => h("input", { name, spellcheck: "false", autocomplete: "off", ...attributes });

export const choice = (name, options, chosen) =>
  h("select", { name }, Object.entries(options).map(([value, label]) => h("option", { value, selected: value === chosen }, label)));

const given = (query) => Object.entries(query).filter(([, value]) => value);

export const asked = () => Object.fromEntries(given(Object.fromEntries(new URLSearchParams(location.hash.split(/\?(.*)/s)[1]))));

export const hrefWith = (page, query) => href(page) + (given(query).length ? `?${new URLSearchParams(given(query))}` : "");

export function question(page, action, ...fields) {
  const form = h("form.inject", { "aria-label": action }, fields, h("button.primary", action));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const hash = hrefWith(page, Object.fromEntries(new FormData(form)));
    if (location.hash === hash) dispatchEvent(new Event("hashchange"));
    else location.hash = hash;
  });
  return form;
}

/** For the API, which would take a time with no zone for UTC. */
export const inUnixTime = (time = "") =>
  /^\d{4}-\d\d-\d\d[T ]\d/.test(time) && Date.parse(time) ? String(Date.parse(time) / 1000) : time;

export const spanFields = ({ since, until }, byDefault) => [
  field("Since", text("since", { value: since, placeholder: byDefault, title: "An age such as 2h, or a time such as 2031-05-17 03:00" })),
  field("Until", text("until", { value: until, placeholder: "now" })),
];
