// Numbers, times and lists as people read them.

const LAST_DATE_MS = 8.64e15;
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** Puts r2 before r10. */
export const inOrder = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number} value */
export const count = (value) => whole.format(value);

/** @param {number} value @param {string} noun */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** Billions are written G, since B means bytes here. @param {number} value */
export const about = (value) => compact.format(value).replace("B", "G");

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), BYTE_UNITS.length - 1);
  return `${threeDigits.format(value / 1024 ** power)} ${BYTE_UNITS[power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 100) return `${count(seconds)} s`;
  return seconds < 6000 ? `${count(seconds / 60)} min` : `${about(seconds / 3600)} h`;
}

/** @param {number} unixMs */
export const date = (unixMs) =>
  new Date(Math.min(unixMs, LAST_DATE_MS)).toISOString().replace(/T(.{8}).*/, " $1 UTC");

/** The time alone, unless it was on another day. @param {number} unixMs @param {number} nowMs */
export function time(unixMs, nowMs) {
  const [day, clock] = date(unixMs).split(" ");
  return date(nowMs).startsWith(day) ? clock : `${day} ${clock}`;
}

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);
