
// Shared by the report and the comparison page. Data reaches the DOM through textContent only.
const data = JSON.parse(document.getElementById("data").textContent);
const main = document.querySelector("main");
const COLORS = {
  blue: "#2563eb", green: "#15803d", red: "#dc2626", amber: "#d97706", purple: "#7c3aed",
  teal: "#0891b2", pink: "#db2777", gray: "#64748b", olive: "#737a12",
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
