// The view of the controller: which leaders are away, how even the work is, and what it has lately decided.

import { byId, note, pill, show, table } from "./page.js";

const MEASURES = ["bytes", "misses", "primaries"];
const OUTLOOKS = {
  waiting: ["warn", "may yet return"],
  rebuilding: ["warn", "being rebuilt"],
  rebuilt: ["good", "rebuilt"],
  mass_absence: ["bad", "too many are away"],
  no_room: ["bad", "no leader has room"],
  no_majority: ["bad", "no majority"],
};

export function showController({ controller, regions }) {
  if (!controller) return show(byId("controller"), note("No controller runs. It needs a catalog with a majority."));
  const { away, busiest, decisions } = controller;
  const absence = ({ node, seconds, replicas, outlook }) => [node, `${seconds} s`, String(replicas), pill(...OUTLOOKS[outlook])];
  const share = (region, measure) => {
    const leader = busiest.find((it) => it.region === region && it.measure === measure);
    return leader ? `${Math.round(100 * leader.ratio)}% (${leader.node})` : "";
  };
  const shares = regions.map(({ name }) => [name, ...MEASURES.map((measure) => share(name, measure))]);
  show(byId("controller"),
    away.length > 0 ? table(["away", "for", "replicas left", "outlook"], away.map(absence)) : null,
    table(["region", ...MEASURES], shares),
    decisions.toReversed().map(({ at, reason }) => note(`${new Date(1000 * at).toLocaleTimeString()}: ${reason}.`)));
}
