// Keeps a click from landing on a button that has only just taken another's place, as when rows move up.

export const HELD_MS = 1200; // longer than it takes to see a change and hold back a click
let places = new Map(); // where each button was at the last draw, in the page's coordinates

function placeOf(button) {
  const { left, top, width, height } = button.getBoundingClientRect();
  return { left: left + scrollX, top: top + scrollY, width, height };
}

const overlap = (a, b) =>
  a.left < b.left + b.width && b.left < a.left + a.width && a.top < b.top + b.height && b.top < a.top + a.height;

export const forgetButtons = () => (places = new Map());

/** Call it after each draw. The keyboard is not held back, since its focus stays with the button. */
export function holdMovedButtons(root) {
  const now = new Map([...root.querySelectorAll("button")].map((button) => [button, placeOf(button)]).filter(([, at]) => at.width));
  for (const [button, at] of now) {
    const before = places.get(button);
    if (before && before.top === at.top && before.left === at.left) continue;
    if ([...places].some(([other, theirs]) => other !== button && overlap(at, theirs))) {
      button.animate({ opacity: [0.4, 0.4], pointerEvents: ["none", "none"] }, HELD_MS);
    }
  }
  places = now;
}
