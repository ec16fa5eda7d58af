// What the sections of the page are made of: elements, tables, figures and plots.
export const PLOT = { left: 66, right: 630, top: 8, bottom: 245 };
export const byId = (id) => document.getElementById(id);

// Strings among the children become text nodes, so nothing from the cluster is ever read as markup.
export function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

export function shape(tag, attributes, text = "") {
  const node = document.createElementNS(byId("plot").namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

export const row = (className, ...cells) => element("tr", className, ...cells.map((cell) => element("td", "", cell)));
export const keyed = (key, node) => Object.assign(node, { key });

export function button(label, onclick) {
  return Object.assign(element("button", "", label), { type: "button", onclick });
}

// Keeps the rows and cells that have not changed, and with them the focus and any selection. Rows are matched by `key`.
export function fill(id, rows) {
  const body = byId(id);
  const keys = new Set(rows.map((fresh) => fresh.key));
  [...body.children].filter((old) => old.key === undefined || !keys.has(old.key)).forEach((old) => old.remove());
  const kept = new Map([...body.children].map((old) => [old.key, old]));
  rows.forEach((fresh, place) => {
    const shown = kept.get(fresh.key) ?? fresh;
    shown.className = fresh.className;
    [...fresh.cells].forEach((cell, i) => cell.isEqualNode(shown.cells[i]) || shown.cells[i].replaceWith(cell));
    if (body.children[place] !== shown) body.insertBefore(shown, body.children[place] ?? null);
  });
}

function scaled(value, unit) {
  const step = Math.max(0, Math.min(5, Math.floor(Math.log10(value) / 3)));
  return `${Number((value / 1000 ** step).toPrecision(3))} ${["", "k", "M", "G", "T", "P"][step]}${unit}`;
}

export const bits = (rate) => scaled(rate.bits_per_s, "bit/s");
export const packets = (rate) => scaled(rate.packets_per_s, "pps");
export const both = (rate) => [rate.bits_per_s && bits(rate), rate.packets_per_s && packets(rate)].filter(Boolean).join("\n");
export const utc = (time) => time?.replace("T", " ").replace("Z", "");
export const moment = (time) => `${utc(time).slice(0, 19)} UTC`;
// A spread flood has many victims with next to nothing each. Some records of release 0.9.2 have no shares.
function percent(share) {
  if (typeof share !== "number") return "";
  return share < 0.01 ? ": under 1%" : `: ${Math.round(100 * share)}%`;
}
export const largest = (parts, describe, most = 3) =>
  parts.slice(0, most).map((part) => `${describe(part)}${percent(part.share)}`).join("\n");

export function describeKind({ protocol, source_port: port, tcp_flags: flags, fragment, destination_port: to }) {
  const words = [protocol ?? "unknown", fragment && "fragments", port !== null && `from port ${port}`];
  return [...words, to !== undefined && `to port ${to}`, flags && `[${flags}]`].filter(Boolean).join(" ");
}

// For a plot of rates up to `peak`: its lines and their labels, and the height of a rate.
export function rateAxis(peak, unit) {
  const decade = 10 ** Math.floor(Math.log10(peak));
  const ceiling = [1, 2, 4, 6, 8, 10].find((step) => step * decade >= peak) * decade;
  const y = (rate) => PLOT.bottom - (rate / ceiling) * (PLOT.bottom - PLOT.top);
  const level = (rate) => [
    shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(rate), y2: y(rate) }),
    shape("text", { x: PLOT.left - 6, y: y(rate) + 3, "text-anchor": "end" }, scaled(rate, unit)),
  ];
  return { y, grid: [0, 1, 2, 3, 4].flatMap((quarter) => level((quarter * ceiling) / 4)) };
}

// The family and the leading bits of an address or prefix, as text. Null if it is neither.
function bitsOf(prefix) {
  const [address, length] = prefix.split("/");
  const binary = (words, radix, width) => words.map((word) => parseInt(word, radix).toString(2).padStart(width, "0")).join("");
  if (/^(\d{1,3}\.){3}\d{1,3}$/.test(address)) return "4" + binary(address.split("."), 10, 8).slice(0, length || 32);
  const url = `http://[${address}]`;
  if (!URL.canParse(url)) return null;
  const halves = new URL(url).hostname.slice(1, -1).split("::");
  const [head, tail = ""] = halves.map((half) => binary(half.split(":").filter(Boolean), 16, 16));
  return "6" + (head.padEnd(128 - tail.length, "0") + tail).slice(0, length || 128);
}

export const isSame = (one, other) => bitsOf(one) !== null && bitsOf(one) === bitsOf(other);

export function overlap(...prefixes) {
  const [one, other] = prefixes.map(bitsOf);
  return one !== null && other !== null && (one.startsWith(other) || other.startsWith(one));
}
