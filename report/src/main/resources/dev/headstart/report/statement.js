const { verdict } = data;

document.title = `Service report: ${verdict.match}`;
appendElement(main, "h1", document.title);
appendElement(main, "p", `From ${new Date(data.start_ms).toUTCString()}, for ${formatNumber(data.duration_s / 60, 1)} minutes.`
  + ` The contract: in every minute, 99% of the messages are scored within ${formatNumber(data.deadline_ms)} ms.`
  + (data.mode === "shadow" ? " This is a shadow run: the workers were simulated, and no message was saved." : ""));
const appendTile = appendTiles();
const ownWindows = data.windows.filter((entry) => !spansAllMatches(entry));
const lateCount = ownWindows.reduce((sum, entry) => sum + entry.required - entry.on_time, 0);
const exceededCeiling = ownWindows.some((entry) => entry.required !== entry.offered) || verdict.refused > lateCount;
appendVerdictTile(appendTile, verdict, data.windows);
appendTile("Messages", formatNumber(verdict.offered), `${formatNumber(verdict.refused)} of them refused`);
appendTile("On time", formatPercent(computeOnTimeShare(ownWindows), 3),
  `${formatNumber(lateCount)} late, or refused below the ceiling`);
if (exceededCeiling) {
  appendElement(main, "p", "The load exceeded the ceiling. The contract permits refusals then, so those do not count as late.");
}
appendWindows(data.windows, data.start_ms);
