// Polls the broker, and sets the page's state: live, stale or unauthorized.
import { downloadReport, fetchJson, fetchPlayers, fetchSeries, getToken, removeToken, setToken } from "./api.js";
import { renderCharts, renderSentiment } from "./charts.js";
import { formatName, formatTime } from "./format.js";
import { renderDecisions, renderPlayers, renderStatus } from "./panels.js";

const MAX_STATUS_AGE_MS = 3000;
const MAX_SAMPLES = 900;
const DECISION_COUNT = 1000;
const CURVE_COUNT = 6;
const TOP_PLAYER_COUNT = 5;
const MAX_REPORT_MS = 12 * 3_600_000;
const STATE_LABELS = { live: "Live", stale: "Stale", unauthorized: "Signed out" };

const getElement = (id) => document.getElementById(id);
let status = null;
let samples = [];
let storedMatches = [];

/** The first and last row of the selected match, if it has ended. */
let curveRangeMs = [];

function setState(state, staleReason = "") {
  document.body.dataset.state = state;
  document.title = `Headstart: ${state === "live" ? `${formatName(status.readiness.verdict)}, ${status.phase}` : STATE_LABELS[state].toLowerCase()}`;
  getElement("sign-out").hidden = state === "unauthorized" || !getToken();
  // Screen readers announce every assignment to these two elements.
  for (const [id, text] of [["connection", STATE_LABELS[state]], ["stale", staleReason]]) {
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}

function describeAge() {
  return status?.age_ms == null ? "" : ` The figures below are from ${formatTime(status.time_ms - status.age_ms)}.`;
}

function requestToken(httpStatus) {
  const reason = httpStatus === 403 ? "That token has another role; use the consume token." : "The broker does not know that token.";
  getElement("sign-in-error").textContent = getToken() ? reason : "";
  removeToken();
  setState("unauthorized");
  getElement("token").focus();
}

async function refreshStatus() {
  try {
    status = await fetchJson("v1/status");
  } catch (error) {
    if (error.status === 401 || error.status === 403) {
      requestToken(error.status);
    } else {
      setState("stale", `This broker is not answering.${describeAge()} Retrying; every other broker serves this page too.`);
    }
    return;
  }
  document.body.classList.add("loaded");
  renderStatus(status);
  if (status.age_ms == null || status.age_ms > MAX_STATUS_AGE_MS) {
    setState("stale", `This broker receives no figures from a controller.${describeAge()}`);
  } else {
    setState("live");
  }
}

function renderHistory() {
  if (status === null) return;
  const selector = getElement("match");
  const selected = selector.value;
  const matches = [...new Set(["", selected, ...storedMatches, ...status.matches.map(({ match }) => match)])].sort();
  if (JSON.stringify(matches) !== JSON.stringify([...selector.options].map(({ value }) => value))) {
    selector.replaceChildren(...matches.map((match) => new Option(match || "All matches", match, false, match === selected)));
  }
  const startMs = status.time_ms - 1000 * getElement("time-window").value;
  renderCharts(status, samples.filter((sample) => sample.time_ms >= startMs), selected);
}

async function refreshHistory() {
  // After a backward step of the broker's clock, the samples from its future are discarded.
  const kept = samples.filter((sample) => sample.time_ms <= status.time_ms);
  const history = await fetchJson(`v1/history?after_ms=${kept.at(-1)?.time_ms ?? 0}`);
  samples = [...kept, ...history.samples].slice(-MAX_SAMPLES);
  renderHistory();
}

async function refreshDecisions() {
  renderDecisions((await fetchJson(`v1/decisions?limit=${DECISION_COUNT}`)).decisions);
}

/** Shows the live matches, or the selected one. A match that has ended is shown whole. */
async function refreshSentiment() {
  const selected = getElement("match").value;
  const liveMatches = status.matches.map(({ match }) => match);
  const matches = selected ? [selected] : liveMatches;
  const players = (await Promise.all(matches.map(fetchPlayers))).flat()
    .sort((left, right) => right.count - left.count).slice(0, TOP_PLAYER_COUNT);
  const windowS = Number(getElement("time-window").value);
  const isLive = matches.every((match) => liveMatches.includes(match));
  const range = isLive ? { interval: `${windowS / 60}s`, from_ms: status.time_ms - 1000 * windowS } : { interval: "10s" };
  const curves = await Promise.all(
    [...matches.map((match) => ({ match })), ...(selected ? players : [])].slice(0, CURVE_COUNT)
      .map(async ({ match, player }) => ({
        label: player ?? match,
        rows: await fetchSeries(match, { ...range, ...(player && { player }) }),
      })));
  storedMatches = (await fetchJson("v1/matches")).matches.map(({ match }) => match);
  if (selected === getElement("match").value) {
    curveRangeMs = isLive || curves[0].rows.length === 0 ? [] : [curves[0].rows[0].start_ms, curves[0].rows.at(-1).start_ms];
    renderPlayers(players);
    renderSentiment(curves);
  }
}

/** Reports the last three hours, or the last twelve of a selected match that has ended. */
function requestReport() {
  const match = getElement("match").value;
  const [firstMs, lastMs] = curveRangeMs;
  const toMs = lastMs + 10_000;
  return downloadReport({ ...(match && { match }), ...(lastMs && { from_ms: Math.max(firstMs, toMs - MAX_REPORT_MS), to_ms: toMs }) });
}

/** Calls `refresh` with pauses of `intervalMs` while the page is authorized and `isEnabled()` holds. */
async function startPolling(refresh, intervalMs, isEnabled = () => true) {
  const isActive = document.body.dataset.state !== "unauthorized" && isEnabled();
  try {
    if (isActive) await refresh();
  } finally {
    setTimeout(() => startPolling(refresh, intervalMs, isEnabled), isActive ? intervalMs : 100);
  }
}

/** Polls for the elements that match `selector`, and marks them stale while `refresh` fails. */
function startPanelPolling(selector, refresh, intervalMs) {
  const setStale = (isStale) => document.querySelectorAll(selector).forEach((panel) => panel.classList.toggle("stale", isStale));
  startPolling(() => refresh().then(() => setStale(false), (error) => {
    setStale(true);
    console.error(error);
  }), intervalMs, () => status !== null && !document.hidden);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  refreshStatus();
});
getElement("sign-out").addEventListener("click", () => {
  removeToken();
  location.reload();
});
getElement("report").addEventListener("click", () => requestReport().then(() => "", (error) => `No report: ${error.detail ?? error.message}`)
  .then((text) => { getElement("report-error").textContent = text; }));
for (const id of ["time-window", "match"]) {
  getElement(id).addEventListener("change", () => {
    renderHistory();
    refreshSentiment().catch(console.error);
  });
}

startPolling(refreshStatus, 1000);
startPanelPolling("#load-chart, #signal-chart, #pool-chart, #latency-chart", refreshHistory, 1000);
startPanelPolling("#decisions", refreshDecisions, 2000);
startPanelPolling("#players, #sentiment-chart", refreshSentiment, 5000);
