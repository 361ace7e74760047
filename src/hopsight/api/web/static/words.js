// Numbers and times as people read them.

export const percent = (share) =>
  `${(share * 100).toLocaleString("en", { maximumSignificantDigits: share >= 0.1 ? 3 : 2 })}%`;

export const count = (number, one, many = `${one}s`) => `${number.toLocaleString("en")} ${number === 1 ? one : many}`;

export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const clock = (unixS) => new Date(unixS * 1000).toLocaleTimeString("en-GB");

export const moment = (unixS) =>
  new Date(unixS * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

export function span(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)}\u00a0s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 120 ? `${minutes}\u00a0min` : `${Math.floor(minutes / 60)}\u00a0h ${minutes % 60}\u00a0min`;
}

export const sentence = (line) => `${line.fault}, for ${span(line.open_s)}; ${line.affected}`;

export const byNumber = new Intl.Collator("en", { numeric: true }).compare;
