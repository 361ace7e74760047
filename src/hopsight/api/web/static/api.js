// Talking to the API, with a bearer token if it asks for one. The token lasts as long as the tab.

const dialog = document.querySelector("#token");

/** The API answered, and said no. */
export class Refusal extends Error {}

dialog.querySelector("form").addEventListener("submit", ({ target }) => {
  sessionStorage.setItem("token", target.elements.token.value.trim());
  target.reset();
});

function askForToken(status, hadOne) {
  dialog.querySelector("p").textContent =
    status === 403 ? "That needs an operator's token."
    : hadOne ? "That token was not accepted."
    : "A viewer's token shows everything. An operator's can also acknowledge, and pause probing.";
  if (!dialog.open) dialog.showModal();
}

export async function request(path, { method = "GET", body, patienceMs = 10_000 } = {}) {
  const token = sessionStorage.getItem("token");
  const reply = await fetch(path, {
    method,
    body: body && JSON.stringify(body),
    headers: { ...(token && { Authorization: `Bearer ${token}` }), ...(body && { "Content-Type": "application/json" }) },
    cache: "no-store",
    signal: AbortSignal.timeout(patienceMs),
  });
  if (reply.ok) return reply;
  const stillCurrent = token === sessionStorage.getItem("token");
  if ([401, 403].includes(reply.status) && stillCurrent) askForToken(reply.status, token);
  const { detail } = await reply.json().catch(() => ({}));
  const refusal = new Refusal(typeof detail === "string" ? detail : (detail?.[0]?.msg ?? reply.statusText));
  throw Object.assign(refusal, { status: reply.status });
}

export const read = async (path, options) => (await request(path, options)).json();

export const withQuery = (path, query) => `${path}?${new URLSearchParams(query)}`;

/** A request that undoes no later change, however long a proxy holds it. */
export async function change(path, options) {
  const [listing, query] = path.split("?");
  const asOf = (await request(listing)).headers.get("Hopsight-As-Of");
  return request(`${path}${query ? "&" : "?"}as_of=${asOf}`, options);
}

export const explain = (error) => (error instanceof Refusal ? error.message : "the API did not answer");

/** Whether the API has said that the question has no answer. Any other error leaves the last answer the best known. */
export const isDefinite = (error) => error instanceof Refusal && [400, 404, 410, 422].includes(error.status);

const SOONEST_AGAIN_MS = 1000;

/** For a part of a view that has a source of its own. Each call gives {data, askedAt, problem}, and asks again if that
 * is due, or if the last question was put before `since`. With a problem, the data is the last that came. */
export function follow(path, everyMs) {
  let [latest, triedAt, endedAt] = [{}, -Infinity, -Infinity];
  return (since = -Infinity) => {
    if (performance.now() >= endedAt + (triedAt < since ? Math.min(everyMs, SOONEST_AGAIN_MS) : everyMs)) {
      [triedAt, endedAt] = [performance.now(), Infinity];
      read(path).then((data) => ({ data, askedAt: triedAt }), (error) => ({ ...(!isDefinite(error) && latest), problem: explain(error) }))
        .then((found) => ([latest, endedAt] = [found, performance.now()]));
    }
    return latest;
  };
}
