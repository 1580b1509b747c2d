// The views that compare regions: replication lag, and where the shards' primaries are.

import { lag, plural } from "./format.js";
import { byId, h, note, show, table } from "./page.js";

/** Beyond this many shards, each is drawn as a dot. */
const MANY_SHARDS = 100;

const STATES = { lost: "lost", no_primary: "no primary", awaiting_voters: "recovered, and waiting for its voters", under_replicated: "under-replicated", away: "primary outside its home region", healthy: "healthy" };

/** Hues are a golden angle apart, so that adjacent regions look different however many regions there are. */
function colour(status, region) {
  const index = status.regions.findIndex(({ name }) => name === region);
  return { "--tone": index < 0 ? "var(--faint)" : `oklch(${index % 2 ? 0.74 : 0.62} 0.13 ${(250 + 137.5 * index) % 360})` };
}

export const regionName = (status, region, text = region) => h("span", {}, h("span", { class: "swatch", style: colour(status, region) }), text);

export function showLag(status) {
  const homes = status.regions.map(({ name }) => name);
  const tone = (ms) => (ms == null ? "" : ms < 1000 ? "good" : ms < 2000 ? "warn" : "bad");
  const cell = (region, home) =>
    h("td", { class: `heat ${tone(region.lag_ms[home])}`, title: `How far ${region.name} lags on the shards whose home is ${home}` }, lag(region.lag_ms[home]));
  const rows = status.regions.map((region) => [regionName(status, region.name), ...homes.map((home) => cell(region, home))]);
  show(byId("lag"), table(["in \\ from", ...homes], rows));
}

export function showShards(status) {
  const mark = ({ shard, state, home, primary, current, replicas }) => {
    const title = `Shard ${shard}: ${STATES[state]}\nHome: ${home ?? "unknown"}\nPrimary: ${primary ?? "none"}\n${current} of ${replicas} replicas current`;
    return h("span", { class: `shard ${state}`, style: colour(status, home), title });
  };
  const lost = status.shards.filter((shard) => shard.state === "lost");
  const others = status.shards.filter((shard) => shard.state !== "lost");
  const line = (label, region, shards = others.filter((shard) => shard.primary_region === region)) => {
    shards.sort((a, b) => (b.home === region) - (a.home === region) || String(a.home).localeCompare(b.home));
    return [label, h("div", { class: "marks" }, shards.map(mark)), String(shards.length)];
  };
  const rows = status.regions.map(({ name }) => line(regionName(status, name), name));
  if (others.some((shard) => !shard.primary_region)) rows.push(line(h("span", { class: "pill bad" }, "no primary"), null));
  if (lost.length > 0) rows.push(line(h("span", { class: "pill bad" }, status.awaits_bootstrap ? "no history" : "lost"), null, lost));
  const { found, repaired, copies_quarantined } = status.damage;
  const underReplicated = status.shards.filter((shard) => shard.state === "under_replicated").length;
  show(byId("shards"), table(null, rows, status.shards.length > MANY_SHARDS ? "many" : ""),
    underReplicated > 0 ? note(`Striped: ${plural(underReplicated, "shard")} with a replica that is not current.`) : null,
    found > 0 ? note(`Damage was found in ${plural(found, "replica")}, and repaired in ${repaired}.`) : null,
    copies_quarantined > 0 ? note(`Quarantined copies: ${copies_quarantined}. The command liana recover lists them.`) : null);
}
