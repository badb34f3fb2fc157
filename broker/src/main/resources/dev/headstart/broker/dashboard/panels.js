// The tiles and tables. Cluster data reaches the DOM as text only, never as markup.
import { UNKNOWN, formatName, formatNumber, formatRate, formatTime } from "./format.js";

const TOP_PLAYER_COUNT = 5;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBadge(text, kind = text) {
  return createElement("span", { className: `badge ${kind}` }, text);
}

/** Keeps equal content in the DOM, so that a refresh does not clear a selection or a tooltip. */
function updateChildren(id, children) {
  const parent = document.getElementById(id);
  const isUnchanged = children.length === parent.children.length
    && children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
}

/** Each column is its heading, a function from a row to a string or a node, and a CSS class. */
function renderTable(id, rows, emptyText, columns) {
  const createRow = (tag, getContent) => createElement("tr", {},
    ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  updateChildren(id, rows.length === 0 ? [createElement("caption", {}, emptyText)] : [
    createRow("th", ([heading]) => heading),
    ...rows.map((row) => createRow("td", ([, getCell]) => getCell(row))),
  ]);
}

/** A column of client-supplied identifiers: truncated, and isolated from right-to-left overrides. */
function createNameColumn(heading, field) {
  return [heading, (row) => createElement("bdi", { title: row[field] ?? "" }, row[field] ?? UNKNOWN), "name"];
}

function renderTiles({ age_ms, load, workers, cost, ceiling, parameters }) {
  const renderTile = (id, value, detail, isFailed = false) => {
    const tile = document.getElementById(id);
    tile.querySelector("strong").textContent = age_ms == null ? UNKNOWN : value;
    tile.querySelector("p").textContent = age_ms == null ? "no data yet" : detail;
    tile.classList.toggle("failed", isFailed);
  };
  const formatCoreHours = (coreSeconds) => formatNumber(coreSeconds / 3600, 2);
  renderTile("offered", formatRate(load.offered_rate), `backlog ${formatNumber(load.backlog)}`);
  renderTile("capacity", formatRate(load.capacity), `forecast ${formatRate(load.forecast)}`,
    load.capacity < load.offered_rate);
  renderTile("workers", formatNumber(workers.hot), `${workers.starting} starting, ${workers.warm} warm`);
  renderTile("latency", load.p99_ms == null ? UNKNOWN : `${formatNumber(load.p99_ms)} ms`,
    `deadline ${formatNumber(parameters.deadline_ms)} ms`, load.p99_ms > parameters.deadline_ms);
  renderTile("refused", formatRate(load.refused_rate), `ceiling ${formatRate(ceiling)}`, load.refused_rate >= 0.5);
  renderTile("cost", formatCoreHours(cost.core_seconds), "core-hours since creation");
  document.getElementById("cost").title = ["hot", "starting", "warm", "broker"]
    .map((part) => `${part}: ${formatCoreHours(cost[part])}`).join("\n");
}

function renderMatches({ matches, events }) {
  const createSignalColumn = (heading) => [heading, ({ signals }) => {
    const level = signals[heading.toLowerCase()];
    return level >= 1 ? createBadge(formatNumber(level, 1), "alert") : formatNumber(level, 1);
  }, "number"];
  renderTable("matches", matches, "No match is live.", [
    createNameColumn("Match", "match"),
    ["", ({ alert }) => (alert ? createBadge("alert") : "")],
    ["Load", (match) => formatRate(match.offered_rate), "number"],
    ...["Sentiment", "Keyword", "Event"].map(createSignalColumn),
  ]);
  renderTable("events", [...events].reverse(), "No event has been received.", [
    ["Time", (event) => formatTime(event.time_ms)],
    createNameColumn("Match", "match"),
    ["Event", ({ event }) => formatName(event)],
    createNameColumn("Player", "player"),
  ]);
}

function renderBrokers({ brokers, shards, controller }) {
  const listRoles = (id) => [
    ...(controller?.broker_id === id ? ["control"] : []),
    ...shards.filter(({ leader }) => leader === id).map((shard) => `shard ${shard.id}`),
  ];
  renderTable("brokers", brokers, "No broker is known.", [
    ["Broker", ({ id, url }) => createElement("a", { href: url, title: url }, `broker ${id}`)],
    ["Health", ({ healthy }) => createBadge(healthy ? "healthy" : "unreachable")],
    ["Leader of", ({ id }) => listRoles(id).join(", ") || UNKNOWN, "prose"],
  ]);
}

export function renderStatus(status) {
  const { phase, policy, controller, fleet, parameters, readiness, warnings } = status;
  Object.assign(document.getElementById("phase"), { textContent: phase, className: `badge ${phase}` });
  document.getElementById("summary").textContent = [
    `policy ${policy}`,
    `scorer ${parameters.scorer}`,
    `agents ${formatNumber(fleet.agents)}`,
    `slots ${formatNumber(fleet.slots)}`,
    controller ? `epoch ${controller.epoch}` : "no controller",
  ].join(" · ");
  document.getElementById("shared-machine").hidden = !status.replicas_share_machine;
  document.getElementById("readiness").className = readiness.verdict;
  document.getElementById("verdict").textContent = formatName(readiness.verdict);
  updateChildren("warnings", warnings.map((warning) => createElement("li", {}, warning)));
  renderTiles(status);
  renderMatches(status);
  renderBrokers(status);
}

export function renderDecisions(decisions) {
  const formatActions = (actions) => Object.entries(actions)
    .filter(([, count]) => count > 0).map(([verb, count]) => `${verb} ${count}`).join(", ");
  const createReason = ({ reason, limits, inputs, epoch }) => createElement("span", {
    title: Object.entries({ epoch, ...inputs })
      .map(([name, value]) => `${formatName(name)}: ${formatNumber(value)}`).join("\n"),
  }, limits.length === 0 ? reason : `${reason} (limits: ${limits.map(formatName).join(", ")})`);
  renderTable("decisions", [...decisions].reverse(), "No decision has been made.", [
    ["Time", (decision) => formatTime(decision.time_ms)],
    ["Phase", ({ phase }) => createBadge(phase)],
    ["Action", ({ actions }) => createElement("b", {}, formatActions(actions))],
    ["Offered", ({ inputs }) => formatRate(inputs.offered_rate), "number"],
    ["Reason", createReason, "prose"],
  ]);
}

export function renderPlayers(players) {
  const topPlayers = [...players].sort((left, right) => right.count - left.count).slice(0, TOP_PLAYER_COUNT);
  renderTable("players", topPlayers, "No scored message of a live match names a player.", [
    createNameColumn("Player", "player"),
    createNameColumn("Match", "match"),
    ["Messages", ({ count }) => formatNumber(count), "number"],
    ["Running score", (player) => formatNumber(player.key_score, 2), "number"],
  ]);
}
