// A lower third with the last two minutes' sentiment: of each team, or else of a match or a player.
// The settings are in the URL's fragment, which the browser sends to no server.
"use strict";

const WINDOW_MS = 120_000;
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 250;
const MAX_RECONNECT_DELAY_MS = 3000;
const STALE_AFTER_MS = 5000;
// One for each line. A tag with more values shows its busiest.
const COLORS = ["#ffd23f", "#4cc9f0", "#ff8fab", "#80ed99"];

const settings = new URLSearchParams(location.hash.slice(1));
const brokerUrls = (settings.get("brokers") ?? "http://127.0.0.1:7400").split(",");
const match = settings.get("match") ?? "m1";
const player = settings.get("player");

// Empty for one line. The default is dropped if the cluster has no series by team.
let tag = settings.get("tag") ?? (player === null ? "team" : "");
let rows = [];
let nextMs = Date.now() - WINDOW_MS;
let brokerIndex = -1;
let connection;
let reconnectTimer;
let lastReadMs = null;

// Rows are final and equal on every broker, so the next broker continues where this one stopped.
async function connectToNextBroker() {
  connection?.abort();
  connection = new AbortController();
  const { signal } = connection;
  brokerIndex = (brokerIndex + 1) % brokerUrls.length;
  const url = new URL(`/v1/matches/${encodeURIComponent(match)}/series`, brokerUrls[brokerIndex]);
  url.searchParams.set("from_ms", nextMs);
  if (player !== null) url.searchParams.set("player", player);
  if (tag) url.searchParams.set("by", `tag:${tag}`);
  if (settings.has("token")) url.searchParams.set("access_token", settings.get("token"));
  // A frozen or partitioned broker causes no error.
  scheduleReconnect(SILENCE_TIMEOUT_MS);
  const delayMs = await readRows(url, signal).catch(console.warn);
  if (!signal.aborted) scheduleReconnect(delayMs ?? RECONNECT_DELAY_MS);
}

// Returns the delay that a refusal asks for.
// An EventSource would hide the keep-alives, which tell a quiet match from a frozen broker.
async function readRows(url, signal) {
  const response = await fetch(url, { signal, cache: "no-store" });
  if (response.status === 400 && !settings.has("tag")) tag = "";
  const retryAfterS = Number(response.headers.get("Retry-After"));
  if (!response.ok && retryAfterS > 0 && brokerUrls.length === 1) return Math.min(1000 * retryAfterS, MAX_RECONNECT_DELAY_MS);
  // A proxy can answer 200 with a page of its own.
  if (!response.ok || !response.headers.get("Content-Type")?.startsWith("application/x-ndjson")) {
    throw new Error(`${url.origin} returned ${response.status} without a series`);
  }
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done && !signal.aborted; chunk = await reader.read()) {
    scheduleReconnect(SILENCE_TIMEOUT_MS);
    document.querySelector("main").dataset.live = "true";
    lastReadMs = Date.now();
    const lines = (partialLine + chunk.value).split("\n");
    partialLine = lines.pop();
    lines.filter(Boolean).forEach((line) => addRow(JSON.parse(line)));
    renderRows();
  }
}

function scheduleReconnect(delayMs) {
  clearTimeout(reconnectTimer);
  reconnectTimer = setTimeout(() => {
    document.querySelector("main").dataset.live = "false";
    renderRows();
    connectToNextBroker();
  }, delayMs);
}

function addRow(row) {
  if (!Number.isInteger(row?.start_ms)) throw new Error("a line of the series has no start_ms");
  // A connection can break between the rows of one second, so the next one repeats that second.
  nextMs = row.start_ms;
  if (!rows.some((known) => known.start_ms === row.start_ms && known.tag === row.tag)) rows.push(row);
}

/** Without a broker the newest rows are unknown, so no count of the two minutes is shown. */
function describeWindow(count) {
  if (document.querySelector("main").dataset.live === "true") {
    return `${count.toLocaleString("en")} messages${tag && !count ? ` with the tag ${tag}` : ""} in two minutes`;
  }
  if (lastReadMs === null) return "No broker answers. Check brokers, token, tag and security.allowed_origins.";
  return Date.now() - lastReadMs > STALE_AFTER_MS ? "Reconnecting" : document.getElementById("detail").textContent;
}

function sumField(selectedRows, field) {
  return selectedRows.reduce((sum, row) => sum + row[field], 0);
}

/** Returns [value, rows] for each line. "home" and "away" come first, so that their colors are fixed. */
function groupRows() {
  const rowsByValue = new Map();
  for (const row of rows) {
    const value = row.tag ?? "";
    if (!rowsByValue.has(value)) rowsByValue.set(value, []);
    rowsByValue.get(value).push(row);
  }
  const busiest = [...rowsByValue].sort((a, b) => sumField(b[1], "count") - sumField(a[1], "count")).slice(0, COLORS.length);
  const teams = rowsByValue.has("home") || rowsByValue.has("away") ? ["home", "away"] : [];
  const values = [...teams, ...busiest.map(([value]) => value).filter((value) => !teams.includes(value)).sort()];
  return (values.length ? values : [""]).slice(0, COLORS.length).map((value) => [value, rowsByValue.get(value) ?? []]);
}

// A tag's value is a producer's string, so it is only ever appended as text.
function createShare(value, lineRows, color) {
  const count = sumField(lineRows, "count");
  const share = document.createElement("b");
  share.textContent = count ? `${Math.round((100 * sumField(lineRows, "positive_count")) / count)}%` : "–";
  const item = document.createElement("li");
  item.style.color = color;
  item.append(share, value ? ` positive: ${value}` : " positive");
  return item;
}

function createCurve(lineRows, color, endMs) {
  const curve = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
  const points = lineRows.filter((row) => row.mean_score != null).map((row) => `${(row.start_ms - endMs) / 1000},${-row.mean_score}`);
  curve.style.color = color;
  curve.setAttribute("points", points.join(" "));
  return curve;
}

function renderRows() {
  const endMs = Math.max(Date.now(), nextMs + 1000);
  rows = rows.filter((row) => row.start_ms >= endMs - WINDOW_MS);
  const lines = groupRows();
  document.getElementById("shares").replaceChildren(...lines.map(([value, lineRows], index) => createShare(value, lineRows, COLORS[index])));
  document.getElementById("curves").replaceChildren(...lines.map(([, lineRows], index) => createCurve(lineRows, COLORS[index], endMs)));
  document.getElementById("detail").textContent = describeWindow(sumField(rows, "count"));
}

document.getElementById("title").textContent = player ?? match;
// The settings are read once, and a change of the fragment alone loads no page.
addEventListener("hashchange", () => location.reload());
connectToNextBroker();
