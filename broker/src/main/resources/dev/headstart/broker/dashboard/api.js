// Requests to the broker that served the page. The token never appears in a URL or a cookie.
const TOKEN_KEY = "headstart.token";
const REQUEST_TIMEOUT_MS = 4000;
const SERIES_WAIT_MS = 2500;
const REPORT_TIMEOUT_MS = 60_000;
const PAGE_SIZE = 10_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/**
 * Returns the response of `path`. A broker's error is thrown with its code in `status`. A proxy's own answer has no
 * meaning in the API, and is thrown without one.
 */
async function fetchResponse(path, timeoutMs = REQUEST_TIMEOUT_MS, isExpected = hasJsonBody) {
  const token = getToken();
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok && isExpected(response)) return response;
  const isProblem = response.headers.get("Content-Type")?.startsWith("application/problem+json");
  const problem = isProblem ? await response.json().catch(() => ({})) : {};
  throw Object.assign(new Error(`GET ${path} returned ${response.status}${isProblem ? "" : ", not from a broker"}`),
    isProblem && { status: response.status, detail: problem.detail });
}

function hasJsonBody(response) {
  return /^application\/(x-nd)?json/.test(response.headers.get("Content-Type"));
}

export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

/** Yields the `field` of each page of the list at `path`. */
async function* fetchPages(path, field) {
  let after;
  do {
    const page = await fetchJson(`${path}?${new URLSearchParams({ limit: PAGE_SIZE, ...(after != null && { after }) })}`);
    yield page[field];
    after = page.next;
  } while (after != null);
}

export async function fetchMatchNames() {
  const names = [];
  for await (const matches of fetchPages("v1/matches", "matches")) names.push(...matches.map(({ match }) => match));
  return names;
}

/** Returns a page of all live matches, by name, and their `total`. */
export function fetchLiveMatches(search, after, limit, alertsOnly = false) {
  return fetchJson(`v1/status/matches?${new URLSearchParams({ search, limit, ...(alertsOnly && { alerts_only: true }), ...(after && { after }) })}`);
}

/** A browser removes these two names from a URL's path, even if they are percent-encoded. */
export const isAddressable = (match) => match !== "." && match !== "..";

export async function fetchTopics(match) {
  return (await fetchJson(`v1/matches/${encodeURIComponent(match)}/topics`)).topics.map((topic) => ({ ...topic, match }));
}

export function selectTopPlayers(players, count) {
  return players.sort((left, right) => right.count - left.count).slice(0, count);
}

/** Returns the `count` named players of `match` with the most scored messages. */
export async function fetchTopPlayers(match, count) {
  let top = [];
  try {
    for await (const players of fetchPages(`v1/matches/${encodeURIComponent(match)}`, "players")) {
      top = selectTopPlayers([...top, ...players.filter(({ player }) => player)], count);
    }
  } catch (error) {
    if (error.status !== 404) throw error;
  }
  return top.map((entry) => ({ ...entry, match }));
}

/** Under a backlog the response waits for the current second, so this returns the rows that are final. */
export async function fetchSeries(match, parameters) {
  const query = new URLSearchParams({ ...parameters, follow: false });
  const response = await fetchResponse(`v1/matches/${encodeURIComponent(match)}/series?${query}`);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const timer = setTimeout(() => reader.cancel(), SERIES_WAIT_MS);
  let text = "";
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) text += chunk.value;
  } finally {
    clearTimeout(timer);
  }
  return text.split("\n").slice(0, -1).filter(Boolean).map((line) => JSON.parse(line))
    .filter((row) => Number.isInteger(row?.start_ms));
}

/** Saves the report as a file. A link could not carry the token. */
export async function downloadReport(parameters) {
  const response = await fetchResponse(`v1/report?${new URLSearchParams(parameters)}`, REPORT_TIMEOUT_MS,
    ({ headers }) => headers.has("Content-Disposition"));
  const href = URL.createObjectURL(await response.blob());
  Object.assign(document.createElement("a"), { href, download: "headstart-report.html" }).click();
  setTimeout(() => URL.revokeObjectURL(href), REPORT_TIMEOUT_MS);
}
