// The cluster's metrics: in total, by region and by node, and the hottest items.

import { bytes, count, lag, percent, plural, time } from "./format.js";
import { byId, h, itemLink, note, pill, show, table } from "./page.js";
import { regionName } from "./placement.js";

const HISTORY = 60;
const MAX_NODES = 40;
const READS_PER_RENDER = 10;
const LATE_MS = 100;

const TILES = [
  ["reads", "Reads a second", count, (total) => `equal to ${count(total.reads / READS_PER_RENDER)} feed renders`],
  ["hit_rate", "Hit rate", percent, (total) => `${bytes(total.cache_bytes)} cached`],
  ["read_p99_ms", "Read latency, p99", time, (total) => `median ${time(total.read_p50_ms)}`],
  ["writes", "Writes a second", count, (total) => `median ${time(total.write_p50_ms)}`],
  ["lag_ms", "Worst lag", lag, (total) => (total.lag_ms === 0 ? "no write is on its way" : "of any copy")],
];

const COLUMNS = {
  "Reads/s": (figures) => count(figures.reads),
  Hits: (figures) => percent(figures.hit_rate),
  "Read p99": (figures) => (figures.read_p99_ms > LATE_MS ? pill("bad", time(figures.read_p99_ms)) : time(figures.read_p99_ms)),
  "Writes/s": (figures) => count(figures.writes),
  "Write p99": (figures) => time(figures.write_p99_ms),
  "Failed/s": (figures) => (figures.failures > 0 ? pill("bad", count(figures.failures)) : count(figures.failures)),
  Lag: (figures) => lag(figures.lag_ms),
  Cores: (figures) => figures.cores?.toFixed(2) ?? "–",
  Memory: (figures) => bytes(figures.memory_bytes),
};

const history = [];

const cells = (figures) => Object.values(COLUMNS).map((cell) => cell(figures ?? {}));
const severity = (node) => (!node.figures ? 2 : node.problem ? 1 : 0);
const tone = (node) => ["good", "warn", "bad"][severity(node)];

export function showTiles({ total }) {
  history.push(total);
  history.splice(0, history.length - HISTORY);
  const tile = ([key, label, format, detail]) =>
    h("div", { class: "tile", id: key }, h("span", { class: "faint" }, label), h("b", {}, format(total[key])),
      h("small", {}, detail(total)), sparkline(history.map((figures) => figures[key] ?? 0)));
  show(byId("tiles"), TILES.map(tile));
}

/** The axis starts at zero, so that small fluctuations look small. */
function sparkline(values) {
  const [top, end] = [Math.max(...values) || 1, Math.max(1, values.length - 1)];
  const points = values.map((value, index) => `${(index / end).toFixed(3)},${(1 - value / top).toFixed(3)}`).join(" ");
  return h("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true },
    h("polygon", { points: `0,1 ${points} 1,1` }), h("polyline", { points }));
}

export function showRegions(status) {
  const mark = (node) => h("span", { class: `node ${node.role} ${tone(node)}`, title: `${node.name}: ${node.problem ?? "healthy"}` });
  const rows = status.regions.map(({ name, figures }) => {
    const nodes = status.nodes.filter((node) => node.region === name).sort((a, b) => b.role.localeCompare(a.role));
    const hasReports = nodes.some((node) => node.figures);
    return [regionName(status, name), h("div", { class: "marks" }, nodes.map(mark)), ...cells(hasReports ? figures : null)];
  });
  show(byId("regions"), table(["Region", "Nodes", ...Object.keys(COLUMNS)], rows, "named"));
}

export function showNodes(status) {
  const found = status.nodes.filter((node) => node.name.includes(byId("filter").value.trim().toLowerCase()));
  const rows = found.sort((a, b) => severity(b) - severity(a)).slice(0, MAX_NODES).map((node) => [
    h("span", { title: `HTTP on ${node.http}, version ${node.version ?? "unknown"}` }, regionName(status, node.region, node.name)),
    pill(tone(node), node.problem ?? "healthy"),
    ...cells(node.role === "leader" ? { ...node.figures, reads: null, writes: null, failures: null } : node.figures),
    time(node.uptime_seconds == null ? null : Math.max(1, node.uptime_seconds) * 1000),
    node.client ?? "",
  ]);
  const more = found.length - rows.length;
  show(byId("nodes"), table(["Node", "State", ...Object.keys(COLUMNS), "Up", "Clients"], rows, "named"),
    more > 0 ? note(`And ${plural(more, "more node")}. Unhealthy nodes come first; filter to find another.`) : null);
}

export function hotItems({ hot }) {
  if (hot.length === 0) return note("No item stands out in the reads of the last ten seconds.");
  const bar = (item) => h("div", { class: "bar", style: { width: `${(100 * item.reads_per_second) / hot[0].reads_per_second}%` } });
  return table(null, hot.map((item) => [itemLink(item.id, h("span", { class: "faint" }, ` ${item.list ?? ""}`)), bar(item), count(item.reads_per_second)]));
}
