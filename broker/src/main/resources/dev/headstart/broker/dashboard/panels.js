// The tiles and tables. Cluster data reaches the DOM as text only, never as markup.
import { UNKNOWN, formatName, formatNumber, formatRate, formatTime } from "./format.js";

/** The status has the smallest matches' sum under this name, which has no scores. */
export const OTHER_MATCHES = "(other matches)";
const MAX_GROUP_GAP_MS = 60_000;
const REFUSAL_REASONS = { ceiling: "above the ceiling", quota: "above a tenant's ceiling", capacity: "too few workers", disk: "disks are full" };
const LIMIT_EXPLANATIONS = {
  ceiling: "the forecast was cut to the admission ceiling",
  max_peak: "the reserve is sized for autoscaler.max_peak or a fixture's expected peak, below the ceiling",
  max_warm_workers: "autoscaler.max_warm_workers keeps the warm pool small, so more workers stay hot",
  max_workers: "autoscaler.max_workers allows no further worker",
  cold_slots: "the agents have no free slot for a launch",
  shrink_hold: "the hot pool does not shrink until the demand has stayed low for a while",
};

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBadge(text, kind = text) {
  return createElement("span", { className: `badge ${kind}` }, text);
}

/** Keeps equal content in the DOM, so that a refresh clears no selection, closes no details and keeps the focus. */
function updateChildren(id, children) {
  const parent = document.getElementById(id);
  const openNames = [...parent.querySelectorAll("details[open]")].map((details) => details.id);
  children.flatMap((child) => [...child.querySelectorAll("details")])
    .forEach((details) => { details.open = openNames.includes(details.id); });
  const isUnchanged = children.length === parent.children.length
    && children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (isUnchanged) return;
  const focusedId = parent.contains(document.activeElement) && document.activeElement.closest("details, a")?.id;
  parent.replaceChildren(...children);
  const focused = focusedId && document.getElementById(focusedId);
  if (focused) (focused.querySelector("summary") ?? focused).focus({ preventScroll: true });
}

/** Each column is its heading, a function from a row to a string or a node, and a CSS class. */
function renderTable(id, rows, emptyText, columns, decorateRow = () => {}) {
  const createRow = (tag, getContent) => createElement("tr", {},
    ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  updateChildren(id, rows.length === 0 ? [createElement("caption", {}, emptyText)] : [
    createRow("th", ([heading]) => heading),
    ...rows.map((row) => {
      const element = createRow("td", ([, getCell]) => getCell(row));
      decorateRow(element, row);
      return element;
    }),
  ]);
}

/** A column of client-supplied identifiers, isolated from right-to-left overrides. */
function createNameColumn(heading, field) {
  return [heading, (row) => createElement("bdi", {}, row[field] ?? UNKNOWN), "name"];
}

/** Users' words, each isolated from the direction of its neighbours. */
function createTerms(terms = []) {
  return createElement("span", { className: "terms" }, ...terms.flatMap((term) => [createElement("bdi", {}, term), " "]));
}

function renderTiles({ tenant, age_ms, load, workers, cost, ceiling, parameters, readiness }) {
  const renderTile = (id, value, detail, isFailed = false) => {
    const tile = document.getElementById(id);
    tile.querySelector("strong").textContent = age_ms == null ? UNKNOWN : value;
    tile.querySelector("p").textContent = age_ms == null ? "no data yet" : detail;
    tile.classList.toggle("failed", isFailed);
  };
  const formatCoreHours = (coreSeconds) => formatNumber(coreSeconds / 3600, 2);
  renderTile("offered", formatRate(load.offered_rate), tenant == null ? `backlog ${formatNumber(load.backlog)}` : "with retries");
  renderTile("capacity", formatRate(load.capacity), `forecast ${formatRate(load.forecast)}`,
    load.capacity < load.offered_rate);
  renderTile("workers", formatNumber(workers.hot), `${workers.starting} starting, ${workers.warm} warm`);
  // While nothing is scored there is no percentile, however long the backlog has waited.
  const isMissed = readiness.reasons.some(({ code }) => code === "deadline_missed");
  const isP99Late = load.p99_ms > parameters.deadline_ms;
  const latency = load.p99_ms == null ? UNKNOWN : `${formatNumber(load.p99_ms)} ms`;
  renderTile("latency", isMissed && !isP99Late ? "Deadline missed" : latency,
    `deadline ${formatNumber(parameters.deadline_ms)} ms`, isMissed || isP99Late);
  const refusalReasons = Object.entries(load.refused_rate_by_reason)
    .filter(([, rate]) => rate >= 0.5)
    .map(([reason]) => reason === "capacity" && load.short_resource === "brokers" ? "brokers are too slow" : REFUSAL_REASONS[reason] ?? reason);
  renderTile("refused", formatRate(load.refused_rate), [...refusalReasons, `ceiling ${formatRate(ceiling)}`].join("; "),
    load.refused_rate >= 0.5);
  renderTile("cost", formatCoreHours(cost.core_seconds), `core-hours since creation: ${["hot", "starting", "warm", "broker"]
    .map((part) => `${part} ${formatCoreHours(cost[part])}`).join(", ")}`);
}

export function renderMatches(matches, events, selectedMatch, emptyText) {
  const createSignalColumn = (heading) => [heading, ({ signals }) => {
    const level = signals[heading.toLowerCase()];
    return level >= 1 ? createBadge(formatNumber(level, 1), "alert") : formatNumber(level, 1);
  }, "number"];
  const getLastEventMs = ({ match }) => events.findLast((event) => event.match === match)?.time_ms ?? 0;
  // Matches of one order of magnitude keep their order by name, so that the rows rarely move.
  const getMagnitude = (match) => Math.floor(Math.log10(Math.max(10, match.offered_rate)));
  const sortedMatches = [...matches].sort((left, right) =>
    right.alert - left.alert || getLastEventMs(right) - getLastEventMs(left) || getMagnitude(right) - getMagnitude(left));
  renderTable("matches", sortedMatches, emptyText, [
    ["Match", ({ match, terms }) => createElement("span", {}, createElement("bdi", {}, match), createTerms(terms)), "name"],
    ["", ({ alert, signals }) => (alert ? createBadge(signals.event >= 1 ? "alert: event" : "alert", "alert") : "")],
    ["Load", (match) => formatRate(match.offered_rate), "number"],
    ...["Sentiment", "Keyword"].map(createSignalColumn),
  ], (element, { match }) => {
    if (match !== OTHER_MATCHES) element.dataset.match = match;
    element.classList.toggle("selected", match === selectedMatch);
  });
}

function renderEvents({ events }) {
  renderTable("events", [...events].reverse(), "No event has been received.", [
    ["Time", (event) => formatTime(event.time_ms)],
    createNameColumn("Match", "match"),
    ["Event", ({ event }) => formatName(event)],
    createNameColumn("Player", "player"),
  ]);
}

/** A tenant's own token sees its figures in the tiles. */
function renderTenants({ tenant, tenants = [] }) {
  document.body.classList.toggle("tenant", tenant != null);
  document.getElementById("tenant-panel").hidden = tenant != null || tenants.length === 0;
  const needsAttention = (row) => row.refused_rate >= 0.5 || row.alert;
  renderTable("tenants", [...tenants].sort((left, right) => needsAttention(right) - needsAttention(left)), "", [
    createNameColumn("Tenant", "tenant"),
    ["", ({ alert }) => (alert ? createBadge("alert") : "")],
    ["Offered", (row) => formatRate(row.offered_rate), "number"],
    ["Refused", (row) => formatRate(row.refused_rate), "number"],
    ["Ceiling", (row) => (row.ceiling == null ? "none" : formatRate(row.ceiling)), "number"],
  ]);
}

function renderBrokers({ brokers, shards, controller }) {
  const listRoles = (id) => [
    ...(controller?.broker_id === id ? ["control"] : []),
    ...shards.filter(({ leader }) => leader === id).map((shard) => `shard ${shard.id}`),
  ];
  renderTable("brokers", brokers, "No broker is known.", [
    ["Broker", ({ id, url }) => createElement("a", { href: url, id: `broker-link-${id}` }, `broker ${id}`)],
    ["Health", ({ healthy }) => createBadge(healthy ? "healthy" : "unreachable")],
    ["Leader of", ({ id }) => listRoles(id).join(", ") || UNKNOWN, "prose"],
  ]);
}

export function renderStatus(status) {
  const { phase, policy, controller, fleet, load, parameters, readiness, warnings } = status;
  Object.assign(document.getElementById("phase"), { textContent: phase, className: `badge ${phase}` });
  document.getElementById("summary").textContent = status.tenant != null ? `tenant ${status.tenant}` : [
    `policy ${policy}`,
    `scorer ${Object.entries(load.models ?? {}).map(([model, count]) => `${model} × ${count}`).join(", ") || parameters.scorer}`,
    `agents ${formatNumber(fleet.agents)}`,
    `slots ${formatNumber(fleet.slots)}`,
    controller ? `epoch ${controller.epoch}` : "no controller",
  ].join(" · ");
  document.getElementById("shared-machine").hidden = !status.replicas_share_machine;
  document.getElementById("readiness").className = readiness.verdict;
  document.getElementById("verdict").textContent = formatName(readiness.verdict);
  updateChildren("warnings", warnings.map((warning) => createElement("li", {}, warning)));
  renderTiles(status);
  renderTenants(status);
  renderEvents(status);
  renderBrokers(status);
}

function listVerbs({ actions }) {
  return Object.keys(actions).filter((verb) => actions[verb] > 0);
}

/**
 * Joins each run of decisions that differ only in their numbers, and keeps the first one's reason.
 * The digits before a reason's last colon belong to match ids.
 */
function groupDecisions(decisions) {
  const describeKind = (decision) => `${decision.phase} ${listVerbs(decision)} ${decision.reason.replace(/: [^:]*$/, (text) => text.replaceAll(/[\d,.]+/g, ""))}`;
  const groups = [];
  for (const decision of decisions) {
    const group = groups.at(-1);
    if (group?.kind === describeKind(decision) && decision.time_ms - group.lastMs < MAX_GROUP_GAP_MS) {
      listVerbs(decision).forEach((verb) => { group.actions[verb] += decision.actions[verb]; });
      Object.assign(group, { stepCount: group.stepCount + 1, lastMs: decision.time_ms, terms: { ...group.terms, ...decision.terms } });
    } else {
      groups.push({ ...structuredClone(decision), kind: describeKind(decision), stepCount: 1, lastMs: decision.time_ms });
    }
  }
  return groups;
}

export function renderDecisions(decisions) {
  const formatActions = (group) => listVerbs(group).map((verb) => `${verb} ${group.actions[verb]}`).join(", ")
    + (group.stepCount > 1 ? ` in ${group.stepCount} steps` : "");
  const createReason = ({ reason, limits, inputs, epoch, index, terms = {} }) => createElement("details", { id: `decision-${index}` },
    createElement("summary", {}, limits.length === 0 ? reason : `${reason} (limits: ${limits.map(formatName).join(", ")})`,
      ...Object.entries(terms).map(([match, words]) => createElement("small", { className: "alert-terms" },
        createElement("bdi", {}, match), ": ", createTerms(words)))),
    ...limits.map((limit) => createElement("p", {}, `${formatName(limit)}: ${LIMIT_EXPLANATIONS[limit] ?? "see docs/autoscaling.md"}`)),
    createElement("p", {}, Object.entries({ epoch, ...inputs })
      .map(([name, value]) => `${formatName(name)} ${formatNumber(value)}`).join(" · ")));
  renderTable("decisions", groupDecisions(decisions).reverse(), "No decision has been made.", [
    ["Time", (decision) => formatTime(decision.time_ms)],
    ["Phase", ({ phase }) => createBadge(phase)],
    ["Action", (group) => createElement("b", {}, formatActions(group))],
    ["Offered", ({ inputs }) => formatRate(inputs.offered_rate), "number"],
    ["Reason", createReason, "prose"],
  ]);
}

export function renderTopics(topics, emptyText) {
  const createShareColumn = (heading, field) => [heading, (topic) => `${formatNumber(100 * topic[field], 1)}%`, "number"];
  renderTable("topics", topics, emptyText, [
    createNameColumn("Term", "term"),
    createNameColumn("Match", "match"),
    createShareColumn("Now", "share"),
    createShareColumn("Before", "baseline_share"),
  ]);
}

export function renderPlayers(players, emptyText) {
  renderTable("players", players, emptyText, [
    createNameColumn("Player", "player"),
    createNameColumn("Match", "match"),
    ["Messages", ({ count }) => formatNumber(count), "number"],
    ["Running score", (player) => formatNumber(player.key_score, 2), "number"],
  ]);
}
