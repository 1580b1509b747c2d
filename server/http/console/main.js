// Chooses the view from the URL, and refreshes it every second.

import { showController } from "./controller.js";
import * as explorer from "./explorer.js";
import { plural } from "./format.js";
import { hotItems, showNodes, showRegions, showTiles } from "./overview.js";
import { fetchJson, byId, h, note, show } from "./page.js";
import { showLag, showShards } from "./placement.js";

const REFRESH_MS = 1000;

let status;

function route() {
  const [view, id] = location.hash.slice(1).split("/");
  const exploring = view === "explore";
  [byId("cluster").hidden, byId("explorer").hidden] = [exploring, !exploring];
  [byId("to-cluster").ariaCurrent, byId("to-explorer").ariaCurrent] = [!exploring, exploring];
  explorer.close();
  if (exploring && /^\d{1,19}$/.test(id)) explorer.open(id);
  else if (exploring) suggest();
}

function suggest() {
  if (location.hash !== "#explore" || !status) return;
  show(byId("item"), h("section", {}, h("h2", {}, "Or start from a hot item"), hotItems(status)));
}

function showHealth(tone, text) {
  byId("health").className = tone;
  show(byId("health"), new Text(text));
}

function showCluster() {
  const { problems, warnings, notes, regions, nodes, shards } = status;
  showHealth(problems.length > 0 ? "bad" : "good", problems.length > 0 ? plural(problems.length, "problem") : "The cluster is healthy");
  byId("summary").textContent = [plural(regions.length, "region"), plural(nodes.length, "node"), plural(shards.length, "shard")].join(" · ");
  byId("problems").hidden = problems.length === 0;
  show(byId("problems"), problems.map((problem) => h("li", {}, problem)));
  const remarks = [...warnings.map((text) => `Warning: ${text}.`), ...notes.map((text) => `Note: ${text}.`)];
  byId("notes").hidden = remarks.length === 0;
  show(byId("notes"), remarks.map((text) => note(text)));
  show(byId("hot"), hotItems(status));
  for (const part of [showTiles, showRegions, showLag, showShards, showController, showNodes, suggest]) part(status);
}

async function refreshCluster() {
  const answer = await fetchJson("status").catch(() => null);
  byId("cluster").classList.toggle("stale", !answer);
  if (!answer) return showHealth("bad", "This follower does not answer");
  status = answer;
  showCluster();
}

/** Refreshes never overlap, and are skipped while the tab is hidden. */
async function refreshForever(refresh) {
  for (;;) {
    await Promise.all([document.hidden || refresh(), new Promise((wake) => setTimeout(wake, REFRESH_MS))]);
  }
}

byId("filter").oninput = () => status && showNodes(status);
byId("open").onsubmit = (event) => {
  event.preventDefault();
  const wanted = `#explore/${byId("id").value.trim()}`;
  if (location.hash === wanted) route();
  else location.hash = wanted;
};
addEventListener("hashchange", route);
route();
refreshForever(refreshCluster);
refreshForever(explorer.refresh);
