
// Shared by the report and the comparison page. Data reaches the DOM through textContent only.
const data = JSON.parse(document.getElementById("data").textContent);
const main = document.querySelector("main");
const ROWS_PER_PAGE = 200;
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

/** `columns` maps each heading to a function that formats a row's cell. A long table has a search field and pages. */
function appendTable(section, rows, columns, getRowClass = () => "") {
  if (rows.length === 0) return appendElement(section, "p", "None.");
  const pager = rows.length > ROWS_PER_PAGE ? appendElement(section, "p", "", "pager") : null;
  const container = appendElement(section, "div", "", "scroll");
  const table = appendElement(container, "table");
  const renderRows = (shownRows) => {
    table.replaceChildren();
    const header = appendElement(table, "tr");
    Object.keys(columns).forEach((heading) => appendElement(header, "th", heading));
    for (const row of shownRows) {
      const line = appendElement(table, "tr", "", getRowClass(row));
      Object.values(columns).forEach((formatCell) => appendElement(line, "td", formatCell(row)));
    }
  };
  if (pager === null) {
    renderRows(rows);
  } else {
    appendPager(pager, rows, (row) => Object.values(columns).map((formatCell) => formatCell(row)).join(" "), renderRows);
  }
  return container;
}

/** Calls `renderRows` with the current page of the rows whose `getText` contains the searched text. */
function appendPager(parent, rows, getText, renderRows) {
  const search = Object.assign(appendElement(parent, "input"), { type: "search", placeholder: "Search", ariaLabel: "Search" });
  const [previous, next] = ["Previous", "Next"].map((label) => appendElement(parent, "button", label));
  const position = appendElement(parent, "span");
  let texts = null;
  let selected = rows;
  let startIndex = 0;
  const showPage = (index) => {
    startIndex = index;
    const endIndex = Math.min(selected.length, index + ROWS_PER_PAGE);
    position.textContent = ` ${formatNumber(Math.min(index + 1, endIndex))} to ${formatNumber(endIndex)} of ${formatNumber(selected.length)}`;
    previous.disabled = index === 0;
    next.disabled = endIndex === selected.length;
    renderRows(selected.slice(index, endIndex));
  };
  search.addEventListener("input", () => {
    texts ??= rows.map((row) => getText(row).toLowerCase());
    selected = rows.filter((row, index) => texts[index].includes(search.value.toLowerCase()));
    showPage(0);
  });
  previous.addEventListener("click", () => showPage(startIndex - ROWS_PER_PAGE));
  next.addEventListener("click", () => showPage(startIndex + ROWS_PER_PAGE));
  showPage(0);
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

/** Returns the label and the style of a verdict or a window. */
function describeVerdict({ held, unknown }) {
  if (held) return { label: "Held", className: "passed" };
  return unknown ? { label: "Unknown", className: "unknown" } : { label: "Missed", className: "failed" };
}

function appendVerdictTile(appendTile, verdict, windows) {
  const { label, className } = describeVerdict(verdict);
  const unknownCount = windows.filter((entry) => entry.unknown).length;
  appendTile("Contract", label, `${windows.filter((entry) => entry.held).length} of ${windows.length} windows held`
    + (unknownCount ? `; the brokers cannot judge ${unknownCount}` : ""), className);
}

function getVerdictRowClass(entry) {
  return entry.held ? "" : describeVerdict(entry).className;
}

/** Returns the share of the messages that had to be on time, or null if there were none. */
function computeOnTimeShare(windows) {
  const sumField = (field) => windows.reduce((sum, entry) => sum + entry[field], 0);
  return sumField("required") ? sumField("on_time") / sumField("required") : null;
}

function spansAllMatches(entry) {
  return ["overload", "recovery", "outage", "unscored"].includes(entry.kind);
}

/** Appends the missed and the unknown windows with their causes, and then all windows. */
function appendWindows(windows, startMs) {
  const columns = {
    Window: (entry) => `${formatRunTime(entry.start_s, startMs)} to ${formatRunTime(entry.end_s, startMs)}`,
    Kind: (entry) => entry.kind,
    Match: (entry) => (spansAllMatches(entry) ? "all" : entry.match),
    Offered: (entry) => formatNumber(entry.offered),
    Refused: (entry) => formatNumber(entry.refused),
    "On time": (entry) => formatPercent(computeOnTimeShare([entry]), 3),
  };
  const columnsWithCause = { ...columns, Cause: (entry) => entry.cause };
  appendTable(appendSection("Missed windows"), windows.filter((entry) => !entry.held && !entry.unknown),
    columnsWithCause, getVerdictRowClass);
  const unknownWindows = windows.filter((entry) => entry.unknown);
  if (unknownWindows.length > 0) {
    appendTable(appendSection("Unknown windows", "These may have missed the contract. The counts have only the messages that reached a broker."),
      unknownWindows, columnsWithCause, getVerdictRowClass);
  }
  appendTable(appendSection("All windows", "Each is judged alone, and one failed window fails the contract."
    + " Above the ceiling, refusals are permitted, and the on-time share is that of the admitted messages."),
  windows, { ...columns, Verdict: (entry) => describeVerdict(entry).label.toLowerCase() }, getVerdictRowClass);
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
