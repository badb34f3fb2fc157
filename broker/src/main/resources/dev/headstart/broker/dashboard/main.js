// Polls the broker, and sets the page's state: live, stale or unauthorized.
import {
  downloadReport, fetchJson, fetchLiveMatches, fetchMatchNames, fetchSeries, fetchTopics, fetchTopPlayers, getToken, isAddressable,
  removeToken, selectTopPlayers, setToken,
} from "./api.js";
import { renderCharts, renderSentiment } from "./charts.js";
import { formatName, formatTime } from "./format.js";
import { OTHER_MATCHES, renderDecisions, renderMatches, renderPlayers, renderStatus, renderTopics } from "./panels.js";

const MAX_STATUS_AGE_MS = 3000;
const MAX_SAMPLES = 900;
const DECISION_COUNT = 1000;
const CURVE_COUNT = 6;
const TOP_PLAYER_COUNT = 5;
const TOPICS_PER_MATCH = 5;
const MAX_REPORT_MS = 12 * 3_600_000;
/** A match's refusals can lie before its first scored message, and after its last one. */
const REPORT_MARGIN_MS = 3_600_000;
const MATCHES_PER_PAGE = 50;
const SELECTION_KEY = "headstart.match";
const STATE_LABELS = { live: "Live", stale: "Stale", unauthorized: "Signed out" };

const getElement = (id) => document.getElementById(id);
let status = null;
let samples = [];
let storedMatches = [];
/** The `after` of each page up to the shown one. Without any, the table has the status's alerted and busiest matches. */
let pageCursors = [];
let matchPage = { matches: [], total: 0 };

function setState(state, staleReason = "") {
  document.body.dataset.state = state;
  document.title = `Headstart: ${state === "live" ? `${formatName(status.readiness.verdict)}, ${status.phase}` : STATE_LABELS[state].toLowerCase()}`;
  getElement("sign-out").hidden = state === "unauthorized" || !getToken();
  // Screen readers announce every assignment to these two elements.
  for (const [id, text] of [["connection", STATE_LABELS[state]], ["stale", staleReason]]) {
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}

/** Returns the names of the status's matches, the busiest first. */
function listLiveMatches() {
  return status.matches.filter(({ match }) => match !== OTHER_MATCHES)
    .sort((left, right) => right.offered_rate - left.offered_rate).map(({ match }) => match);
}

/** The status lists only some matches, and the controller all. Without one, no other match counts as live. */
async function isLiveMatch(match) {
  if (listLiveMatches().includes(match)) return true;
  const page = await fetchLiveMatches(match, [...match].slice(0, -1).join(""), 1000).catch(() => ({ matches: [] }));
  return page.matches.some((live) => live.match === match);
}

function hasMatchFilter() {
  return getElement("match-search").value !== "" || getElement("alerts-only").checked;
}

function renderMatchTable() {
  const isPaged = pageCursors.length > 0;
  renderMatches(isPaged ? matchPage.matches : status.matches, status.events, getElement("match").value,
    hasMatchFilter() ? "No live match fits the filter." : "No match is live.");
  const shownCount = isPaged ? matchPage.matches.length : listLiveMatches().length;
  const hasMore = matchPage.total > shownCount;
  getElement("previous-matches").disabled = pageCursors.length <= (hasMatchFilter() ? 1 : 0);
  getElement("next-matches").disabled = isPaged ? matchPage.next == null : !hasMore;
  getElement("match-count").textContent = hasMore
    ? `${shownCount} of ${matchPage.total}${isPaged ? `, page ${pageCursors.length} by name` : ""}` : "";
}

async function refreshMatches() {
  const cursors = pageCursors;
  const page = await fetchLiveMatches(getElement("match-search").value, cursors.at(-1), cursors.length > 0 ? MATCHES_PER_PAGE : 1,
    getElement("alerts-only").checked);
  if (cursors !== pageCursors) return;
  matchPage = page;
  renderMatchTable();
}

function showMatchPage(cursors) {
  pageCursors = cursors;
  // A second click must not reuse this page's cursor.
  getElement("next-matches").disabled = true;
  matchPage = { ...matchPage, next: null };
  refreshMatches().catch(console.error);
}

function selectMatch(match) {
  const selector = getElement("match");
  if (![...selector.options].some(({ value }) => value === match)) selector.add(new Option(match, match));
  selector.value = match;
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
    const answer = await fetchJson("v1/status");
    if (!answer?.readiness) throw new Error("GET v1/status returned a body without readiness");
    status = answer;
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
  renderMatchTable();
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
  const matches = [...new Set(["", selected, ...storedMatches, ...listLiveMatches()])].sort();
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

/** Shows the topics of the selected match, or the strongest of each of the busiest or alerted matches. */
async function refreshTopics() {
  const alerted = status.matches.filter(({ terms }) => terms).map(({ match }) => match);
  const selected = getElement("match").value;
  const matches = (selected ? [selected] : [...new Set([...alerted, ...listLiveMatches()])].slice(0, CURVE_COUNT).sort()).filter(isAddressable);
  const lists = await Promise.all(matches.map(fetchTopics));
  if (selected !== getElement("match").value) return;
  renderTopics(lists.flatMap((topics) => topics.slice(0, selected ? undefined : TOPICS_PER_MATCH)), "No term is rising.");
}

/** Shows the live matches, or the selected one. A match that has ended is shown whole. */
async function refreshSentiment() {
  const selected = getElement("match").value;
  const liveMatches = listLiveMatches();
  const requested = selected ? [selected] : liveMatches;
  const matches = requested.filter(isAddressable);
  const players = selectTopPlayers(
    (await Promise.all(matches.map((match) => fetchTopPlayers(match, TOP_PLAYER_COUNT)))).flat(), TOP_PLAYER_COUNT);
  const windowS = Number(getElement("time-window").value);
  const isLive = !selected || await isLiveMatch(selected);
  const intervalS = isLive ? windowS / 60 : 10;
  const range = { interval: `${intervalS}s`, ...(isLive && { from_ms: status.time_ms - 1000 * windowS }) };
  const curves = await Promise.all(
    [...matches.slice(0, CURVE_COUNT).sort().map((match) => ({ match })), ...(selected ? players : [])].slice(0, CURVE_COUNT)
      .map(async ({ match, player }) => ({
        label: player ?? match,
        rows: await fetchSeries(match, { ...range, ...(player && { player }) }),
      })));
  storedMatches = await fetchMatchNames();
  if (selected === getElement("match").value) {
    const shownCount = Math.min(matches.length, CURVE_COUNT);
    const liveCount = Math.max(requested.length, hasMatchFilter() ? 0 : matchPage.total);
    getElement("sentiment-note").textContent = [
      ...(shownCount < liveCount && !selected ? [`Showing the busiest ${shownCount} of ${liveCount} live matches.`] : []),
      ...(matches.length < requested.length ? ["A browser cannot request the scores of a match named . or .."] : []),
    ].join(" ");
    renderPlayers(players, matches.length > 0 ? "No scored message names a player." : "Select a match to see its players.");
    renderSentiment(curves, 1000 * intervalS);
  }
}

/** Reports the last three hours, or up to twelve around a selected match that has ended. */
async function requestReport() {
  const match = getElement("match").value;
  const hasEnded = match && isAddressable(match) && !(await isLiveMatch(match));
  const rows = hasEnded ? await fetchSeries(match, { interval: "60s" }) : [];
  if (rows.length === 0) return downloadReport(match ? { match } : {});
  const toMs = Math.min(status.time_ms, rows.at(-1).start_ms + REPORT_MARGIN_MS);
  return downloadReport({ match, from_ms: Math.max(rows[0].start_ms - REPORT_MARGIN_MS, toMs - MAX_REPORT_MS), to_ms: toMs });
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
  sessionStorage.removeItem(SELECTION_KEY);
  location.reload();
});
getElement("report").addEventListener("click", () => requestReport().then(() => "", (error) => `No report: ${error.detail ?? error.message}`)
  .then((text) => { getElement("report-error").textContent = text; }));
for (const id of ["time-window", "match"]) {
  getElement(id).addEventListener("change", () => {
    sessionStorage.setItem(SELECTION_KEY, getElement("match").value);
    if (status === null) return;
    renderMatchTable();
    renderHistory();
    refreshSentiment().catch(console.error);
    refreshTopics().catch(console.error);
  });
}
getElement("matches").addEventListener("click", ({ target }) => {
  const match = target.closest("tr")?.dataset.match;
  if (match === undefined) return;
  selectMatch(match === getElement("match").value ? "" : match);
  getElement("match").dispatchEvent(new Event("change"));
});
for (const id of ["match-search", "alerts-only"]) {
  getElement(id).addEventListener("input", () => showMatchPage(hasMatchFilter() ? [""] : []));
}
getElement("previous-matches").addEventListener("click", () => showMatchPage(pageCursors.slice(0, -1)));
getElement("next-matches").addEventListener("click", () => showMatchPage([...pageCursors, pageCursors.length > 0 ? matchPage.next : ""]));
selectMatch(sessionStorage.getItem(SELECTION_KEY) ?? "");

startPolling(refreshStatus, 1000);
startPanelPolling("#load-chart, #signal-chart, #pool-chart, #latency-chart", refreshHistory, 1000);
startPanelPolling("#match-count", refreshMatches, 2000);
startPanelPolling("#decisions", refreshDecisions, 2000);
startPanelPolling("#topics", refreshTopics, 2000);
startPanelPolling("#players, #sentiment-chart", refreshSentiment, 5000);
