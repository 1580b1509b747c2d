// The explorer view, which shows one id: its object, its version in each region, and its lists.

import { brief, data, linkTime, plural, time } from "./format.js";
import { fetchJson, byId, h, itemLink, note, pill, row, show, table } from "./page.js";

const PAGE = 10;
const BATCH = 1000;
const TRAIL = 6;
const SHOWN_CHARACTERS = 20_000;

const trail = [];
/** Refreshes the cards of the item that is open. Opening another item replaces this function. */
let refreshOpen = async () => {};

export const refresh = () => refreshOpen();

export function close() {
  refreshOpen = async () => {};
  byId("item").replaceChildren();
}

export async function open(id) {
  const seen = trail.indexOf(id);
  trail.splice(seen < 0 ? trail.length : seen, trail.length, id);
  show(byId("trail"), trail.slice(-TRAIL).map((step) => itemLink(step)));
  byId("id").value = id;

  const [object, versions, lists] = [h("section", { id: "object" }), h("section", { id: "versions" }), h("section", {})];
  byId("item").replaceChildren(object, versions, lists);
  const fill = (card, content) => content.then((parts) => show(card, parts), (error) => show(card, pill("bad", error.message)));
  refreshOpen = () => Promise.all([fill(object, objectCard(id)), fill(versions, versionsCard(id))]);
  refreshOpen();
  try {
    lists.replaceWith(...(await listCards(id)));
  } catch (error) {
    show(lists, pill("bad", error.message));
  }
}

/** Returns one answer for each item. Any answer may be an `error`. */
async function read(items) {
  const answers = [];
  for (let start = 0; start < items.length; start += BATCH) {
    answers.push(...(await fetchJson("read", { items: items.slice(start, start + BATCH) })).items);
  }
  return answers;
}

function orThrow(answer) {
  if (answer?.error) throw new Error(`${answer.error.code} ${answer.error.message}`);
  return answer;
}

async function objectCard(id) {
  const [[answer], location] = await Promise.all([read([{ read: "object", id }]), fetchJson(`locate/${id}`)]);
  const object = orThrow(answer);
  return [
    h("h2", {}, `Object ${id}`, object && pill("good", object.type)),
    note(`Shard ${location.shard}. Home region: ${location.home}. Primary: ${location.leader ?? "unknown"}.`),
    object ? h("pre", {}, data(object).slice(0, SHOWN_CHARACTERS) || "(no data)") : note("There is no object with this id. It may still have links."),
  ];
}

async function versionsCard(id) {
  const { regions } = await fetchJson(`versions/${id}`);
  const newest = regions.reduce((most, { version }) => (BigInt(version ?? 0) > most ? BigInt(version) : most), 0n);
  const state = ({ version, problem }) => {
    if (problem) return pill("bad", problem);
    // An absent object has no version, so this region may be either behind the creation or ahead, after a deletion.
    if (version === "0") return pill(newest > 0n ? "warn" : "", "absent");
    return BigInt(version) === newest ? pill("good", "newest") : pill("warn", `older by ${time(Number(newest - BigInt(version)) / 1000)}`);
  };
  const rows = regions.map((region) => [region.region, h("span", { class: "faint" }, region.node), region.version ?? "–", state(region)]);
  return [h("h2", {}, "Version in each region", h("small", {}, "Live")), table(["Region", "Follower", "Version", ""], rows, "named")];
}

async function listCards(id1) {
  const { types } = await fetchJson("link-types");
  const lists = await read(types.map(({ type }) => ({ read: "range", id1, type, limit: PAGE })));
  const cards = lists.flatMap((list, index) => (orThrow(list).count > 0 ? [listCard(id1, types[index].type, list)] : []));
  return cards.length > 0 ? Promise.all(cards) : [h("section", { class: "wide" }, h("h2", {}, "Links"), note("No link starts at this id."))];
}

async function listCard(id1, type, first) {
  const [links, more] = [table(["To", "Time", "Target"], [], "links"), h("button", {}, "More")];
  let last;
  const add = async (page) => {
    const targets = await read(page.links.map(({ id2 }) => ({ read: "object", id: id2 })));
    links.tBodies[0].append(...page.links.map((link, index) => row(linkCells(link, targets[index]))));
    last = page.links.at(-1);
    more.hidden = page.links.length < PAGE || links.tBodies[0].rows.length >= page.count;
  };
  more.onclick = async () => {
    more.disabled = true;
    const next = fetchJson(`lists/${id1}/${type}/page?time=${last.time}&id2=${last.id2}&limit=${PAGE}`).then(add);
    more.textContent = await next.then(() => "More", (error) => `${error.message}. Try again`);
    more.disabled = false;
  };
  await add(first);
  return h("section", { id: `list-${type}` }, h("h2", {}, type, h("small", {}, plural(first.count, "link"))), links, more);
}

function linkCells(link, target) {
  const there = target?.type ? [pill("", target.type), " ", brief(target)] : [target?.error?.code ?? "no object"];
  const own = link.data === "" ? null : ` · on the link: ${brief(link)}`;
  return [itemLink(link.id2), h("span", { title: link.time }, linkTime(link.time)), h("span", { class: "faint" }, there, own)];
}
