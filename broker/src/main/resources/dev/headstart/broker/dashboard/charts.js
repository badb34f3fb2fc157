// The time series, drawn from the samples of GET /v1/history and from the matches' series.
import { UNKNOWN, formatCompact, formatName, formatTime } from "./format.js";

const MAX_SIGNAL_LEVEL = 5;
const MAX_ROW_GAP_MS = 30_000;
const MAX_SAMPLE_GAP_MS = 5000;
const MAX_LABEL_LENGTH = 28;
const LABEL_ROW_COUNT = 4;
const TIME_STEPS_MS = [1, 2, 5, 10, 15, 20, 30, 40, 60, 90, 120, 180, 300, 600, 900, 1800, 3600, 7200, 21_600, 86_400, 604_800]
  .map((seconds) => 1000 * seconds);
const CURVE_COLORS = ["blue", "green", "purple", "teal", "amber", "red"];
const FONT_FAMILY = "system-ui, sans-serif";
const PHASE_COLORS = { alert: "amber", burst: "purple" };

let sentimentChart = null;
let view = { status: null, samples: [], match: "" };

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

function getSignalLevel(sample, signal) {
  const levels = sample.matches
    .filter(({ match }) => view.match === "" || match === view.match)
    .map(({ signals }) => signals[signal] ?? 0);
  // A sample has only some matches, so the level of any other is unknown.
  return view.match !== "" && levels.length === 0 ? null : Math.min(Math.max(0, ...levels), MAX_SIGNAL_LEVEL);
}

/** Shades alerts and bursts, and draws a line at each match event. */
function drawAnnotations(plot, withLabels) {
  const { ctx, bbox } = plot;
  const toX = (timeMs) => Math.round(plot.valToPos(timeMs, "x", true));
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  for (const [phase, color] of Object.entries(PHASE_COLORS)) {
    ctx.fillStyle = `${getColor(color)}14`;
    view.samples.forEach((sample, index) => {
      if (sample.phase !== phase || index === 0) return;
      const left = toX(view.samples[index - 1].time_ms);
      ctx.fillRect(left, bbox.top, toX(sample.time_ms) - left, bbox.height);
    });
  }
  ctx.fillStyle = getColor("muted");
  ctx.font = `${11 * devicePixelRatio}px ${FONT_FAMILY}`;
  ctx.textAlign = "left";
  // Each label takes the first row in which it overlaps no other one.
  const rowEnds = Array(LABEL_ROW_COUNT).fill(-Infinity);
  for (const { time_ms, event, match } of view.status?.events ?? []) {
    const x = toX(time_ms);
    if ((view.match !== "" && match !== view.match) || x < bbox.left || x > bbox.left + bbox.width) continue;
    ctx.fillRect(x, bbox.top, 1, bbox.height);
    const label = `${formatName(event)} ${match}`.slice(0, MAX_LABEL_LENGTH);
    const width = ctx.measureText(label).width + 8 * devicePixelRatio;
    // The label of a recent event has room only to the left of its line.
    const left = x + width > bbox.left + bbox.width ? x - width : x;
    const row = rowEnds.findIndex((end) => end < left);
    if (!withLabels || row < 0) continue;
    rowEnds[row] = left + width;
    ctx.fillText(label, left + 4 * devicePixelRatio, bbox.top + (9 + 13 * row) * devicePixelRatio);
  }
  ctx.restore();
}

function createSeries(label, color, getValue, { filled = false, dashed = false } = {}) {
  return {
    label,
    getValue,
    stroke: getColor(color),
    fill: filled ? `${getColor(color)}22` : undefined,
    dash: dashed ? [5 * devicePixelRatio, 4 * devicePixelRatio] : undefined,
    width: dashed ? 1.25 : 1.75,
    points: { show: false },
    // Without a cursor, the legend shows the latest value.
    value: (plot, value, seriesIndex, sampleIndex) => {
      const shown = sampleIndex == null ? plot.data[seriesIndex].findLast((element) => element !== undefined) : value;
      return shown == null ? UNKNOWN : formatCompact(Number(shown.toFixed(Math.abs(shown) < 1 ? 2 : 1)));
    },
  };
}

function createChart(id, series, { height = 160, withLabels = false, range = (_, min, max) => [0, (max || 1) * 1.1] } = {}) {
  const container = document.getElementById(id);
  const axis = {
    stroke: getColor("muted"), font: `11px ${FONT_FAMILY}`,
    grid: { stroke: getColor("grid"), width: 1 }, ticks: { show: false },
  };
  const plot = new uPlot({
    width: 300,
    height,
    ms: 1,
    padding: [8, 24, 0, 0],
    cursor: { sync: { key: "time" }, y: false, drag: { x: false } },
    legend: { markers: { dash: (_, index) => (series[index - 1].dash ? "dashed" : "solid") } },
    scales: { y: { range } },
    axes: [
      { ...axis, size: 24, space: 56, incrs: TIME_STEPS_MS, values: (_, ticks) => ticks.map(formatTime) },
      { ...axis, size: 42, space: 24, values: (_, ticks) => ticks.map(formatCompact) },
    ],
    series: [{ class: "u-time" }, ...series],
    hooks: { drawAxes: [(chart) => drawAnnotations(chart, withLabels)] },
  }, [[], ...series.map(() => [])], container);
  container.querySelector(".u-time").remove();
  const resizeObserver = new ResizeObserver(() => {
    if (container.clientWidth > 0) plot.setSize({ width: container.clientWidth, height });
  });
  resizeObserver.observe(container);
  return { plot, series, resizeObserver };
}

const charts = [
  createChart("load-chart", [
    createSeries("Offered", "blue", ({ load }) => load.offered_rate, { filled: true }),
    createSeries("Hot capacity", "green", ({ load }) => (view.status.tenant ? null : load.capacity)),
    createSeries("Forecast", "purple", ({ load }) => (view.status.tenant ? null : load.forecast), { dashed: true }),
    createSeries("Ceiling", "muted", ({ ceiling }) => ceiling, { dashed: true }),
    createSeries("Refused", "red", ({ load }) => load.refused_rate, { filled: true }),
  ], { height: 250, withLabels: true }),
  createChart("signal-chart", [
    createSeries("Sentiment", "purple", (sample) => getSignalLevel(sample, "sentiment")),
    createSeries("Keyword", "teal", (sample) => getSignalLevel(sample, "keyword")),
    createSeries("Event", "amber", (sample) => getSignalLevel(sample, "event")),
  ]),
  createChart("pool-chart", [
    createSeries("Hot", "green", ({ workers }) => workers.hot, { filled: true }),
    createSeries("Starting", "amber", ({ workers }) => workers.starting),
    createSeries("Warm", "teal", ({ workers }) => workers.warm),
  ]),
  createChart("latency-chart", [
    createSeries("p99", "blue", ({ load }) => load.p99_ms, { filled: true }),
    createSeries("Deadline", "red", () => view.status.parameters.deadline_ms, { dashed: true }),
  ]),
];

/** Inserts an empty sample wherever samples are missing, so that no line is drawn across an outage. */
function markGaps(samples) {
  return samples.flatMap((sample, index) =>
    index > 0 && sample.time_ms - samples[index - 1].time_ms > MAX_SAMPLE_GAP_MS
      ? [{ time_ms: sample.time_ms - 1 }, sample]
      : [sample]);
}

/** `match` selects the signals of one match; "" selects the highest level over all matches. */
export function renderCharts(status, samples, match) {
  view = { status, samples: markGaps(samples), match };
  for (const { plot, series } of charts) {
    plot.setData([
      view.samples.map((sample) => sample.time_ms),
      ...series.map(({ getValue }) => view.samples.map((sample) => (sample.load && getValue(sample)) ?? null)),
    ]);
  }
}

/** Inserts an empty row into each long pause, across which no line is drawn. */
function markPauses(rows, intervalMs) {
  return rows.flatMap((row, index) =>
    index > 0 && row.start_ms - rows[index - 1].start_ms > Math.max(MAX_ROW_GAP_MS, intervalMs)
      ? [{ start_ms: rows[index - 1].start_ms + intervalMs }, row]
      : [row]);
}

/** Returns the indexes of the values that no line reaches. A value is undefined where only another curve has one. */
function listIsolatedIndexes(values) {
  const indexes = [...values.keys()].filter((index) => values[index] !== undefined);
  return indexes.filter((index, position) =>
    values[index] !== null && values[indexes[position - 1]] == null && values[indexes[position + 1]] == null);
}

/**
 * Draws a line through each run of values, and a dot for a run of one. uPlot's own path joins all runs and then clips
 * the gaps, which leaves the start of each joining line visible.
 */
function createCurvePaths(plot, seriesIndex) {
  const [times, values] = [plot.data[0], plot.data[seriesIndex]];
  const toPoint = (index) => [plot.valToPos(times[index], "x", true), plot.valToPos(values[index], "y", true)];
  const stroke = new Path2D();
  let isInRun = false;
  values.forEach((value, index) => {
    if (value === undefined) return;
    if (value !== null) stroke[isInRun ? "lineTo" : "moveTo"](...toPoint(index));
    isInRun = value !== null;
  });
  const radius = 1.5 * devicePixelRatio;
  for (const [x, y] of listIsolatedIndexes(values).map(toPoint)) {
    stroke.moveTo(x + radius, y);
    stroke.arc(x, y, radius, 0, 2 * Math.PI);
  }
  return { stroke };
}

/** Each curve has a `label` and the `rows` of a series with intervals of `intervalMs`. */
export function renderSentiment(curves, intervalMs) {
  const labels = curves.map(({ label }) => label);
  if (JSON.stringify(labels) !== JSON.stringify(sentimentChart?.series.map(({ label }) => label))) {
    sentimentChart?.resizeObserver.disconnect();
    sentimentChart?.plot.destroy();
    sentimentChart = createChart("sentiment-chart",
      labels.map((label, index) => ({ ...createSeries(label, CURVE_COLORS[index]), paths: createCurvePaths })),
      { height: 200, range: [-1, 1] });
  }
  if (curves.length > 0) {
    sentimentChart.plot.setData(uPlot.join(curves.map(({ rows }) => markPauses(rows, intervalMs)).map((rows) =>
      [rows.map((row) => row.start_ms), rows.map((row) => row.mean_score ?? null)])));
  }
}
