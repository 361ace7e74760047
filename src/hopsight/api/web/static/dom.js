// Building elements. Text is never parsed as HTML, so no name or note can inject any.

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function dress(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...present(children));
  return element;
}

/** h("p.quiet", {title: "…"}, "text", child). The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  const element = dress(document.createElement(tag), attributes, children);
  element.classList.add(...classes);
  return element;
}

export function svg(tag, attributes, ...children) {
  return dress(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Sets an element's children, touching only what differs, so that a redraw keeps selections, focus and clicks. */
export function fill(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const old = [...parent.childNodes];
  wanted.forEach((node, at) => {
    if (!old[at]) parent.append(node);
    else if (old[at].isEqualNode(node)) return;
    else if (node.hasChildNodes() && old[at].cloneNode().isEqualNode(node.cloneNode())) fill(old[at], ...node.childNodes);
    else old[at].replaceWith(node);
  });
  old.slice(wanted.length).forEach((node) => node.remove());
}
