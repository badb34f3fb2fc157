// A lower third with one match's, or one player's, sentiment in the last two minutes.
// The settings are in the URL's fragment, which the browser sends to no server.
"use strict";

const WINDOW_MS = 120_000;
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 250;

const settings = new URLSearchParams(location.hash.slice(1));
const brokerUrls = (settings.get("brokers") ?? "http://127.0.0.1:7400").split(",");
const match = settings.get("match") ?? "m1";
const player = settings.get("player");

let rows = [];
let nextMs = Date.now() - WINDOW_MS;
let brokerIndex = -1;
let source;
let reconnectTimer;

// Rows are final and equal on every broker, so the next broker continues where this one stopped.
function connectToNextBroker() {
  source?.close();
  brokerIndex = (brokerIndex + 1) % brokerUrls.length;
  const url = new URL(`/v1/matches/${encodeURIComponent(match)}/series`, brokerUrls[brokerIndex]);
  url.searchParams.set("from_ms", nextMs);
  if (player !== null) url.searchParams.set("player", player);
  if (settings.has("token")) url.searchParams.set("access_token", settings.get("token"));
  source = new EventSource(url);
  source.onmessage = (event) => addRow(JSON.parse(event.data));
  source.onerror = () => {
    source.close();
    scheduleReconnect(RECONNECT_DELAY_MS);
  };
  // A frozen or partitioned broker causes no error.
  scheduleReconnect(SILENCE_TIMEOUT_MS);
}

function scheduleReconnect(delayMs) {
  clearTimeout(reconnectTimer);
  reconnectTimer = setTimeout(() => {
    document.querySelector("main").dataset.live = "false";
    connectToNextBroker();
  }, delayMs);
}

function addRow(row) {
  scheduleReconnect(SILENCE_TIMEOUT_MS);
  nextMs = row.start_ms + 1000;
  rows = [...rows.filter((older) => older.start_ms >= row.start_ms - WINDOW_MS), row];
  const count = rows.reduce((sum, each) => sum + each.count, 0);
  document.querySelector("main").dataset.live = "true";
  document.getElementById("share").textContent = `${Math.round((100 * row.positive_count) / row.count)}%`;
  document.getElementById("detail").textContent = `${count.toLocaleString("en")} messages in two minutes`;
  document.getElementById("curve").setAttribute(
    "points",
    rows.map((each) => `${(each.start_ms - row.start_ms) / 1000},${-each.mean_score}`).join(" "),
  );
}

document.getElementById("title").textContent = player ?? match;
connectToNextBroker();
