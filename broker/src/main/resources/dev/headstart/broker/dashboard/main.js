// Polls the broker, and sets the page's state: live, stale or unauthorized.
import { fetchJson, fetchPlayers, getToken, removeToken, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { formatTime } from "./format.js";
import { renderDecisions, renderPlayers, renderStatus } from "./panels.js";

const MAX_STATUS_AGE_MS = 3000;
const MAX_SAMPLES = 900;
const DECISION_COUNT = 200;
const STATE_LABELS = { live: "Live", stale: "Stale", unauthorized: "Signed out" };

const getElement = (id) => document.getElementById(id);
let status = null;
let samples = [];

function setState(state, staleReason = "") {
  document.body.dataset.state = state;
  document.title = `Headstart: ${state === "live" ? status.phase : STATE_LABELS[state].toLowerCase()}`;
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
  const reason = httpStatus === 403 ? "That is the produce token; use the consume token." : "The broker does not know that token.";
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
  const selector = getElement("signal-match");
  const selected = selector.value;
  const matches = [...new Set(["", selected, ...status.matches.map(({ match }) => match)])].sort();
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

async function refreshPlayers() {
  renderPlayers((await Promise.all(status.matches.map(({ match }) => fetchPlayers(match)))).flat());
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
getElement("time-window").addEventListener("change", renderHistory);
getElement("signal-match").addEventListener("change", renderHistory);

startPolling(refreshStatus, 1000);
startPanelPolling(".uplot", refreshHistory, 1000);
startPanelPolling("#decisions", refreshDecisions, 2000);
startPanelPolling("#players", refreshPlayers, 5000);
