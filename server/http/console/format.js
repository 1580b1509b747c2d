// Formats numbers compactly. An unknown value is shown as a dash.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const known = (format) => (value) => (value == null ? "–" : format(value));

export const count = known((value) => compact.format(value < 10 ? Math.round(value * 10) / 10 : Math.round(value)));
export const percent = known((share) => `${(100 * share).toFixed(1)}%`);
export const plural = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export const time = known((ms) => {
  if (ms < 0.1) return "<0.1 ms";
  if (ms < 1e3) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120e3) return `${(ms / 1e3).toFixed(ms < 10e3 ? 1 : 0)} s`;
  if (ms < 7200e3) return `${Math.round(ms / 60e3)} min`;
  return ms < 172800e3 ? `${Math.round(ms / 3600e3)} h` : `${Math.round(ms / 86400e3)} days`;
});

/** Lag is counted in whole milliseconds. */
export const lag = known((ms) => (ms < 10 ? `${ms} ms` : time(ms)));

export const bytes = known((size) => {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${Number((size / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

/** A link's time is whatever its writer chose, so only a plausible one is shown as a date. */
export function linkTime(text) {
  const ms = Number(text);
  return ms > 1e11 && ms < 1e13 ? new Date(ms).toISOString().slice(0, 19).replace("T", " ") : text;
}

export const data = (item) => item.data ?? `Binary, in base64:\n${item.data_base64}`;
export const brief = (item) => item.data?.slice(0, 200) ?? `${bytes(atob(item.data_base64).length)} of binary`;
