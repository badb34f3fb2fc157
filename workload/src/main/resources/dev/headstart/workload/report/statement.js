const { verdict } = data;

document.title = `Service report: ${verdict.match}`;
appendElement(main, "h1", document.title);
appendElement(main, "p", `From ${new Date(data.start_ms).toUTCString()}, for ${formatNumber(data.duration_s / 60, 1)} minutes.`
  + ` The contract: in every minute, 99% of the messages are scored within ${formatNumber(data.deadline_ms)} ms.`
  + (data.mode === "shadow" ? " This is a shadow run: the workers were simulated, and no message was saved." : ""));
const appendTile = appendTiles();
appendTile("Contract", verdict.held ? "Held" : "Missed",
  `${data.windows.filter((entry) => entry.held).length} of ${data.windows.length} windows held`, verdict.held ? "passed" : "failed");
appendTile("Messages", formatNumber(verdict.offered), `${formatNumber(verdict.refused)} of them refused`);
appendTile("On time", formatPercent(verdict.on_time / verdict.offered, 3), `${formatNumber(verdict.offered - verdict.on_time)} late or refused`);
appendWindows(data.windows, data.start_ms);
