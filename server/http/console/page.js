// Helpers that build the page and call the node. Text only ever becomes a text node, so stored data cannot be markup.

const SVG = new Set(["svg", "polyline", "polygon"]);
const TIMEOUT_MS = 8000;

export const byId = (id) => document.getElementById(id);

export function h(tag, { style = {}, ...attributes }, ...children) {
  const element = SVG.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

/** Changes only what differs, so that a click, a tooltip or a selection outlives the next refresh. */
export function show(parent, ...children) {
  const wanted = children.flat().filter((child) => child != null);
  wanted.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (fresh.nodeType === Node.ELEMENT_NODE && old.cloneNode().isEqualNode(fresh.cloneNode())) show(old, [...fresh.childNodes]);
    else if (!old.isEqualNode(fresh)) old.replaceWith(fresh);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export const row = (cells) => h("tr", {}, cells.map((cell) => (cell?.tagName === "TD" ? cell : h("td", {}, cell))));

export function table(headings, rows, kind = "") {
  const head = headings && h("thead", {}, h("tr", {}, headings.map((heading) => h("th", {}, heading))));
  return h("table", { class: kind }, head, h("tbody", {}, rows.map(row)));
}

export const pill = (tone, text) => h("span", { class: `pill ${tone}` }, text);
export const note = (...text) => h("p", { class: "faint" }, ...text);
export const itemLink = (id, ...text) => h("a", { href: `#explore/${id}` }, id, ...text);

/** Paths are relative, so the console also works under a proxy's prefix. */
export async function fetchJson(path, body) {
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(`v1/${path}`, { ...post, signal: AbortSignal.timeout(TIMEOUT_MS) });
  const answer = await response.json();
  if (!response.ok) throw new Error(`${answer.code} ${answer.message}`);
  return answer;
}
