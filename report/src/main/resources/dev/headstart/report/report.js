const rows = data.timeline;
const MAX_LABELED_MARKERS = 14;
const MAX_PLOTTED_SIGNAL_LEVEL = 5;

const startMs = data.parameters.start_ms;
const formatTime = (seconds) => formatRunTime(seconds, startMs);

function sumMatches(row, field) {
  return Object.values(row.matches).reduce((sum, counts) => sum + counts[field], 0);
}

/** Shades each burst from onset to peak, and draws a line at each warning, event and decoy. */
function drawMarkers(plot, withLabels) {
  const { ctx, bbox } = plot;
  const toX = (timeMs) => plot.valToPos(timeMs / 1000, "x", true);
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.fillStyle = `${COLORS.amber}22`;
  for (const burst of data.bursts) {
    ctx.fillRect(toX(burst.onset_ms), bbox.top, toX(burst.peak_ms) - toX(burst.onset_ms), bbox.height);
  }
  const markers = [
    ...data.bursts.filter((burst) => burst.warning === "text").map((burst) => [burst.warning_ms, "text warning"]),
    ...data.events.map((event) => [event.time_ms, `${event.event} ${event.match}`]),
    ...data.decoys.map((decoy) => [decoy.time_ms, `decoy ${decoy.match}`]),
  ].map(([timeMs, label]) => [toX(timeMs), label])
    .filter(([x]) => x >= bbox.left && x <= bbox.left + bbox.width)
    .sort(([left], [right]) => left - right);
  if (markers.length <= MAX_LABELED_MARKERS) {
    ctx.fillStyle = COLORS.gray;
    ctx.textAlign = "left";
    ctx.font = `${12 * devicePixelRatio}px system-ui, sans-serif`;
    markers.forEach(([x, label], index) => {
      ctx.fillRect(x, bbox.top, 1, bbox.height);
      if (withLabels) ctx.fillText(label, x + 4, bbox.top + (12 + 14 * (index % 3)) * devicePixelRatio);
    });
  }
  ctx.restore();
}

/** Each series has uPlot's options plus `getValue`, a function of a timeline row. */
function appendTimeline(title, description, series, { height = 170, withLabels = false } = {}) {
  appendPlot(appendSection(title, description), {
    height,
    cursor: { sync: { key: "timeline" }, y: false },
    scales: { x: { time: false }, y: { range: (plot, min, max) => [0, (max || 1) * 1.08] } },
    axes: [
      {
        incrs: [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1200, 3600, 14400],
        values: (plot, ticks) => ticks.map(formatTime),
        size: 30,
        space: 70,
      },
      { values: (plot, ticks) => ticks.map(formatCompact) },
    ],
    series: [
      { label: "Time", value: (plot, value) => formatTime(value) },
      ...series.map((options) => ({
        width: 1.5, points: { show: false }, value: (plot, value) => formatNumber(value, 2), ...options,
      })),
    ],
    hooks: { drawAxes: [(plot) => drawMarkers(plot, withLabels)] },
  }, [rows.map((row) => row.time_s), ...series.map(({ getValue }) => rows.map((row) => getValue(row) ?? null))]);
}

function appendSummary() {
  const { totals, cost, audit, windows } = data;
  appendElement(main, "h1", `Headstart: ${data.mode} run, policy ${data.policy}`);
  appendElement(main, "p", `${formatNumber(totals.offered)} messages offered in ${formatNumber(rows.length)} s${startMs ? ` from ${new Date(startMs).toUTCString()}` : ""}.`
    + (data.mode === "shadow" ? " The workers were simulated, and no message was saved." : "")
    + ` The contract: up to ${formatNumber(data.contract.ceiling_per_second)} messages/s, 99% of each window's`
    + ` messages are scored within ${formatNumber(data.contract.deadline_ms)} ms.`);
  const appendTile = appendTiles();
  appendVerdictTile(appendTile, { held: data.contract_held, unknown: data.contract_unknown }, windows);
  appendTile("Cost in core-seconds", formatNumber(cost.core_seconds),
    ["hot", "starting", "warm", "broker"].map((part) => `${part}\u00a0${formatCompact(cost[part])}`).join(", "));
  const lateCount = totals.late + totals.refused - totals.permitted_refusals;
  appendTile("Late messages", formatNumber(lateCount), `${formatNumber(lateCount - totals.late)} of them refused`);
  if (totals.permitted_refusals > 0) {
    appendTile("Permitted refusals", formatNumber(totals.permitted_refusals), "above the ceiling, or in a burst without a warning");
  }
  appendTile("p99 latency", `${formatNumber(totals.p99_ms)} ms`,
    data.bursts.length ? `worst burst ${formatNumber(totals.worst_burst_p99_ms)} ms` : "no burst");
  appendTile("Cold starts", formatNumber(totals.cold_starts), "after the initial fleet");
  if (audit) {
    const { acknowledged, ...violations } = audit;
    const found = Object.entries(violations).filter(([, count]) => count > 0);
    appendTile("Audit", found.length ? "Failed" : "Clean",
      [["acknowledged", acknowledged], ...found].map(([name, count]) => `${formatNumber(count)} ${name}`).join(", "),
      found.length ? "failed" : "passed");
  }
}

function appendTimelines() {
  const threshold = { stroke: COLORS.red, dash: [6, 4], width: 1 };
  appendTimeline("Load and capacity",
    "Messages per second. Shaded: a burst's onset to its peak. A decoy is a signal that no burst follows."
    + " Hover for values, drag to zoom, double-click to reset.", [
      { label: "Offered", stroke: COLORS.blue, fill: `${COLORS.blue}22`, getValue: (row) => sumMatches(row, "offered") },
      { label: "Hot capacity", stroke: COLORS.green, width: 2, getValue: (row) => row.capacity },
      { label: "Refused", stroke: COLORS.red, getValue: (row) => sumMatches(row, "refused") },
    ], { height: 280, withLabels: true });
  const signalColors = [COLORS.amber, COLORS.teal, COLORS.purple, COLORS.blue, COLORS.pink, COLORS.olive];
  appendTimeline("Signals",
    `Highest level over all matches, as a multiple of the firing threshold, clipped at ${MAX_PLOTTED_SIGNAL_LEVEL}.`, [
      ...data.signals.map(({ signal }, index) => ({
        label: signal,
        stroke: signalColors[index % signalColors.length],
        getValue: (row) => Math.min(row.signals[signal] ?? 0, MAX_PLOTTED_SIGNAL_LEVEL),
      })),
      { label: "Threshold", ...threshold, getValue: () => 1 },
    ]);
  appendTimeline("Worker pools",
    "Hot workers score, and warm ones are suspended. Starting includes resuming workers.", [
    { label: "Hot", stroke: COLORS.green, width: 2, getValue: (row) => row.hot },
    { label: "Starting", stroke: COLORS.amber, getValue: (row) => row.starting },
    { label: "Warm", stroke: COLORS.teal, getValue: (row) => row.warm },
    { label: "Cold starts", stroke: COLORS.red, getValue: (row) => row.cold_starts },
  ]);
  appendTimeline("Latency", `Milliseconds from ${startMs ? "the first attempt to the score" : "the scheduled send time to the consumer"}, for scored messages.`, [
    { label: "p50", stroke: COLORS.gray, getValue: (row) => row.p50_ms },
    { label: "p99", stroke: COLORS.purple, getValue: (row) => row.p99_ms },
    { label: "Deadline", ...threshold, getValue: () => data.contract.deadline_ms },
  ]);
  const stages = Object.keys(data.totals.stage_ms);
  if (stages.length === 0) return;
  appendTimeline("Latency by stage", "Mean milliseconds until the log has a message (save), until it is sent to a worker (queue),"
    + " until the worker has answered (score), and until the score is committed (commit).",
  stages.map((stage, index) => ({ label: stage, stroke: signalColors[index], getValue: (row) => row.stage_ms?.[stage] })));
}

function appendVerdicts() {
  if (data.tenants) {
    appendTable(appendSection("Tenants"), data.tenants, {
      Tenant: (entry) => entry.tenant,
      Accepted: (entry) => formatNumber(entry.accepted),
      Refused: (entry) => formatNumber(entry.refused),
      "Core-seconds": (entry) => formatNumber(entry.core_seconds),
      Verdict: (entry) => describeVerdict(entry).label.toLowerCase(),
    }, getVerdictRowClass);
  }
  const windowsByMatch = new Map(data.matches.map(({ match }) => [match, []]));
  data.windows.filter((entry) => !spansAllMatches(entry)).forEach((entry) => windowsByMatch.get(entry.match)?.push(entry));
  appendTable(appendSection("Matches"), data.matches, {
    Match: (entry) => entry.match,
    Verdict: (entry) => describeVerdict(entry).label.toLowerCase(),
    Offered: (entry) => formatNumber(entry.offered),
    Late: (entry) => formatNumber(entry.offered - entry.refused - entry.on_time),
    Refused: (entry) => formatNumber(entry.refused),
    "On time": (entry) => formatPercent(computeOnTimeShare(windowsByMatch.get(entry.match)), 3),
  }, getVerdictRowClass);
  appendWindows(data.windows, startMs);
}

function appendCosts() {
  const { hot, starting, warm, broker, core_seconds: total } = data.cost;
  const tiers = Object.entries(data.cost_by_tier).map(([tier, cost]) => [`warm: ${tier}`, cost]);
  const getColumns = (heading) => ({
    [heading]: ([name]) => name.replace("_", " "),
    "Core-seconds": ([, cost]) => formatNumber(cost),
    Share: ([, cost]) => formatPercent(cost / total, 1),
  });
  appendTable(appendSection("Cost by reason", "Load is the busy workers. Alerts are the idle ones beyond the fleet"
    + " that the plan needs without them, and true if a burst of that match followed. The opening fleet is the cold starts of"
    + " the first workers. All other workers are the reserve."), Object.entries(data.cost_by_reason), getColumns("Reason"));
  appendTable(appendSection("Cost by tier"),
    [["hot", hot], ["starting", starting], ...(tiers.length ? tiers : [["warm", warm]]), ["brokers", broker]], getColumns("Tier"));
}

function appendTables() {
  const hitInterval = data.parameters.ground_truth
    ? "between a burst's injected warning and its peak"
    : "between 90 s before a burst's onset and its peak; bursts are inferred from the offered rate";
  appendTable(appendSection("Signal hit rate and lead time",
    data.mode === "simulated" ? `A hit is a firing in the same match ${hitInterval}.`
      : "Firings and hits are the closed warnings that the cluster's status counted."),
  data.signals, {
    Signal: (entry) => entry.signal,
    Firings: (entry) => entry.firings,
    "Hit rate": (entry) => formatPercent(entry.hit_rate),
    "Bursts warned": (entry) => `${entry.bursts_warned} of ${data.bursts.length}`,
    "Median lead to onset (s)": (entry) => formatNumber(entry.median_lead_to_onset_s, 1),
    "Median lead to peak (s)": (entry) => formatNumber(entry.median_lead_to_peak_s, 1),
  });
  appendTable(appendSection("Scaling decisions"), data.decisions, {
    Time: (decision) => formatTime(decision.time_ms / 1000),
    Action: (decision) => decision.action,
    Reason: (decision) => decision.reason,
  });
}

appendSummary();
appendTimelines();
appendVerdicts();
appendCosts();
appendTables();
appendParameters(data.parameters);
