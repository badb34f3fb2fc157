const policies = [...new Set(data.rows.map((row) => row.policy))];
const rowsByCost = [...data.rows].sort((left, right) => left.core_seconds - right.core_seconds);

appendElement(main, "h1", "Headstart: policy comparison");
appendElement(main, "p",
  "Simulated. Baselines are re-implementations of the published algorithms, tuned on this trace; signal is not tuned.");
appendElement(appendSection("Conclusion"), "strong", data.conclusion, data.rows[0].contract_held ? "" : "failed");

appendPlot(appendSection("Cost against late messages",
  "Lower left is better. A filled point holds the contract; a hollow one misses it."), {
  height: 400,
  legend: { live: false },
  scales: {
    x: { time: false, range: (plot, min, max) => [0, 1.05 * max] },
    y: { range: (plot, min, max) => [-0.4, Math.ceil(max) + 0.4] },
  },
  axes: [
    { label: "Core-seconds", values: (plot, ticks) => ticks.map((tick) => formatNumber(tick)), space: 100 },
    {
      label: "Late messages",
      incrs: [1, 2],
      values: (plot, ticks) => ticks.map((tick) => formatCompact(tick > 0 ? 10 ** tick : 0)),
    },
  ],
  series: [{}, ...policies.map((policy, index) => {
    const color = Object.values(COLORS)[index];
    return { label: policy, stroke: color, paths: () => null, points: { show: true, size: 12, width: 2 } };
  })],
  hooks: { draw: [fillHeldPoints, labelPoints] },
}, [
  rowsByCost.map((row) => row.core_seconds),
  ...policies.map((policy) => rowsByCost.map((row) => (row.policy === policy ? Math.log10(1 + row.late) : null))),
]);

function fillHeldPoints(plot) {
  for (const row of data.rows) {
    const index = policies.indexOf(row.policy);
    if (!row.contract_held || !plot.series[index + 1].show) continue;
    plot.ctx.save();
    plot.ctx.fillStyle = Object.values(COLORS)[index];
    plot.ctx.beginPath();
    plot.ctx.arc(plot.valToPos(row.core_seconds, "x", true), plot.valToPos(Math.log10(1 + row.late), "y", true),
      5 * devicePixelRatio, 0, 2 * Math.PI);
    plot.ctx.fill();
    plot.ctx.restore();
  }
}

/** Moves a label towards the middle until it overlaps no earlier one. */
function labelPoints({ ctx, series, valToPos, bbox }) {
  const lineHeight = 13 * devicePixelRatio;
  const boxes = [];
  ctx.save();
  ctx.font = `${11 * devicePixelRatio}px system-ui, sans-serif`;
  ctx.textAlign = "left";
  ctx.textBaseline = "middle";
  for (const row of rowsByCost.filter(({ policy }) => series[policies.indexOf(policy) + 1].show)) {
    const label = row.setup === "defaults" ? row.policy : `${row.policy}, ${row.setup.replace("tuned, ", "")}`;
    const width = ctx.measureText(label).width;
    const pointX = valToPos(row.core_seconds, "x", true);
    const pointY = valToPos(Math.log10(1 + row.late), "y", true);
    const x = Math.min(pointX + lineHeight * 0.7, bbox.left + bbox.width - width);
    const step = pointY > bbox.top + bbox.height / 2 ? -lineHeight : lineHeight;
    let y = pointY + step;
    while (boxes.some((box) => Math.abs(box.y - y) < lineHeight && box.x < x + width && x < box.x + box.width)) y += step;
    boxes.push({ x, y, width });
    ctx.fillStyle = Object.values(COLORS)[policies.indexOf(row.policy)];
    ctx.fillText(label, x, y);
    ctx.fillRect(pointX, pointY, 1, y - pointY);
  }
  ctx.restore();
}

function describeWindow(entry) {
  return entry ? `${entry.kind} ${formatRunTime(entry.start_s)} to ${formatRunTime(entry.end_s)}: ${entry.cause}` : "";
}

appendTable(appendSection("Runs"), data.rows, {
  Policy: (row) => row.policy,
  Setup: (row) => row.setup.replaceAll(" ", "\u00a0"),
  Contract: (row) => (row.contract_held ? "held" : "missed"),
  "Core-seconds": (row) => formatNumber(row.core_seconds),
  "Of static": (row) => formatPercent(row.share_of_static, 1),
  "Late messages": (row) => formatNumber(row.late),
  "Worst failed window": (row) => describeWindow(row.failed_window),
  Parameters: (row) => row.policy_parameters.replaceAll(",", ", "),
}, (row) => (row.contract_held ? "" : "failed")).classList.add("unlimited");
appendParameters(data.parameters);
