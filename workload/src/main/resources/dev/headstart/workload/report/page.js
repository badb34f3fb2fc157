
// Shared by the report and the comparison page. Data reaches the DOM through textContent only.
const data = JSON.parse(document.getElementById("data").textContent);
const main = document.querySelector("main");
const COLORS = {
  blue: "#2563eb", green: "#15803d", red: "#dc2626", amber: "#d97706", purple: "#7c3aed",
  teal: "#0891b2", pink: "#db2777", gray: "#64748b", olive: "#737a12", brown: "#7c4a21",
};

function appendElement(parent, tag, text = "", className = "") {
  const element = parent.appendChild(document.createElement(tag));
  element.textContent = text;
  element.className = className;
  return element;
}

function appendSection(title, description) {
  const section = appendElement(main, "section");
  appendElement(section, "h2", title);
  if (description) appendElement(section, "p", description);
  return section;
}

/** `columns` maps each heading to a function that formats a row's cell. */
function appendTable(section, rows, columns, getRowClass = () => "") {
  if (rows.length === 0) return appendElement(section, "p", "None.");
  const container = appendElement(section, "div", "", "scroll");
  const table = appendElement(container, "table");
  const header = appendElement(table, "tr");
  Object.keys(columns).forEach((heading) => appendElement(header, "th", heading));
  for (const row of rows) {
    const line = appendElement(table, "tr", "", getRowClass(row));
    Object.values(columns).forEach((formatCell) => appendElement(line, "td", formatCell(row)));
  }
  return container;
}

/** Appends a row of tiles, and returns the function that appends one to it. */
function appendTiles() {
  const tiles = appendElement(main, "div", "", "tiles");
  return (label, value, detail, className) => {
    const tile = appendElement(tiles, "div", label, "tile");
    appendElement(tile, "strong", value, className);
    appendElement(tile, "span", detail);
  };
}

/** Appends the failed windows with their causes, and then all windows. */
function appendWindows(windows, startMs) {
  const columns = {
    Window: (entry) => `${formatRunTime(entry.start_s, startMs)} to ${formatRunTime(entry.end_s, startMs)}`,
    Kind: (entry) => entry.kind,
    Match: (entry) => (entry.match === "*" ? "all" : entry.match),
    Offered: (entry) => formatNumber(entry.offered),
    Refused: (entry) => formatNumber(entry.refused),
    "On time": (entry) => formatPercent(entry.required ? entry.on_time / entry.required : 1, 3),
  };
  appendTable(appendSection("Missed windows"), windows.filter((entry) => !entry.held),
    { ...columns, Cause: (entry) => entry.cause }, () => "failed");
  appendTable(appendSection("All windows", "Each is judged alone, and one failed window fails the contract. Above the ceiling, refusals are permitted."),
    windows, { ...columns, Verdict: (entry) => (entry.held ? "held" : "failed") }, (entry) => (entry.held ? "" : "failed"));
}

/** Formats a time in a run: as UTC if the run has a `startMs`, and otherwise as minutes since its start. */
function formatRunTime(seconds, startMs) {
  if (seconds == null) return "–";
  if (startMs) return new Date(startMs + 1000 * seconds).toISOString().slice(11, 19);
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

function appendParameters(parameters) {
  appendTable(appendSection("Parameters"), Object.entries(parameters), {
    Name: ([name]) => name,
    Value: ([, value]) => (typeof value === "object" ? JSON.stringify(value) : value),
  }).classList.add("unlimited");
}

function appendPlot(section, options, columns) {
  const container = appendElement(section, "div");
  const plot = new uPlot({ ...options, width: container.clientWidth }, columns, container);
  new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: options.height }))
    .observe(container);
  return plot;
}

function formatNumber(value, digits = 0) {
  return value == null ? "–" : value.toLocaleString("en", { maximumFractionDigits: digits });
}

function formatCompact(value) {
  return value == null ? "" : value.toLocaleString("en", { notation: "compact" });
}

function formatPercent(share, digits = 0) {
  return share == null ? "–" : `${formatNumber(100 * share, digits)}%`;
}
