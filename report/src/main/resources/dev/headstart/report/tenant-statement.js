const { usage } = data;

document.title = `Service report: ${usage.tenant}`;
appendElement(main, "h1", document.title);
appendElement(main, "p", `From ${new Date(data.start_ms).toUTCString()}, for ${formatNumber(data.duration_s / 60, 1)} minutes.`
  + ` The contract: in every minute, 99% of each match's messages are scored within ${formatNumber(data.deadline_ms)} ms.`
  + " Refusals above the tenant's ceiling are permitted."
  + (data.mode === "shadow" ? " This is a shadow run: the workers were simulated, and no message was saved." : ""));
const appendTile = appendTiles();
appendVerdictTile(appendTile, usage, data.windows);
appendTile("Accepted", formatNumber(usage.accepted), `${formatNumber(usage.refused)} messages got 429`);
appendTile("Cost", formatNumber(usage.core_seconds), "core-seconds");
appendTable(appendSection("Matches"), data.matches, {
  Match: (entry) => entry.match,
  Offered: (entry) => formatNumber(entry.offered),
  Refused: (entry) => formatNumber(entry.refused),
  "On time": (entry) => formatNumber(entry.on_time),
  Verdict: (entry) => describeVerdict(entry).label.toLowerCase(),
}, getVerdictRowClass);
appendWindows(data.windows, data.start_ms);
