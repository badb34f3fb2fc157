export const UNKNOWN = "–";

export function formatNumber(value, digits = 0) {
  return value?.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) ?? UNKNOWN;
}

export function formatCompact(value) {
  return value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatRate(perSecond) {
  return `${formatNumber(perSecond)}/s`;
}

/** Formats a Unix time in the browser's time zone. */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString("en-GB");
}

export function formatName(snakeCaseName) {
  return snakeCaseName.replaceAll("_", " ");
}
