const POLL_MS = 1000;
const SPAN_MS = 60_000;
const OLDEST_PLOTTED_MS = 250;
const ALERT_ROWS = 20;
const BAN_ROWS = 100;
const COLOURS = ["#d55e00", "#0072b2", "#009e73", "#cc79a7", "#e69f00"];
const PLOT = { left: 66, right: 630, top: 8, bottom: 245 };

const byId = (id) => document.getElementById(id);
const samples = [];
let colours = new Map();
let names = new Map();

// Strings among the children become text nodes, so nothing from the cluster is ever read as markup.
function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function shape(tag, attributes, text = "") {
  const node = document.createElementNS(byId("plot").namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

const row = (className, ...cells) => element("tr", className, ...cells.map((cell) => element("td", "", cell)));

function scaled(value, unit) {
  const step = Math.max(0, Math.min(5, Math.floor(Math.log10(value) / 3)));
  return `${Number((value / 1000 ** step).toPrecision(3))} ${["", "k", "M", "G", "T", "P"][step]}${unit}`;
}

const nameOf = (replica) => names.get(replica) ?? `replica ${replica}`;
const bits = (rate) => scaled(rate.bits_per_s, "bit/s");
const packets = (rate) => scaled(rate.packets_per_s, "pps");
const both = (rate) => [rate.bits_per_s && bits(rate), rate.packets_per_s && packets(rate)].filter(Boolean).join("\n");

function age({ age_ms: ms }) {
  if (ms === null) return "age unknown";
  return ms < 1000 ? `${ms.toFixed(1)} ms` : `${(ms / 1000).toFixed(1)} s`;
}

function showState(bodyClass, tone, text) {
  document.body.className = bodyClass;
  Object.assign(byId("freshness"), { className: tone, textContent: text });
}

// A prefix keeps its colour for as long as it is among those with the highest peaks.
function assignColours() {
  const peaks = new Map();
  for (const [prefix, rate] of samples.flatMap((sample) => [...sample.rates])) {
    peaks.set(prefix, Math.max(rate, peaks.get(prefix) ?? 0));
  }
  const leaders = [...peaks.keys()].sort((a, b) => peaks.get(b) - peaks.get(a)).slice(0, COLOURS.length);
  const free = COLOURS.filter((colour) => !leaders.some((prefix) => colours.get(prefix) === colour));
  colours = new Map(leaders.map((prefix) => [prefix, colours.get(prefix) ?? free.shift()]));
  return Math.max(1000, ...peaks.values());
}

function drawPlot(now) {
  const peak = assignColours();
  const decade = 10 ** Math.floor(Math.log10(peak));
  const ceiling = [1, 2, 4, 6, 8, 10].find((step) => step * decade >= peak) * decade;
  const x = (time) => PLOT.right - ((now - time) / SPAN_MS) * (PLOT.right - PLOT.left);
  const y = (rate) => PLOT.bottom - (rate / ceiling) * (PLOT.bottom - PLOT.top);
  const levels = [0, 1, 2, 3, 4].map((quarter) => (quarter * ceiling) / 4);
  // An outage must show as a gap and not as a fall in traffic. A far site is always a little stale, and still gets a plot.
  const trace = (prefix) =>
    samples.map((sample, i) => {
      const joined = i > 0 && samples[i - 1].recent && sample.time - samples[i - 1].time < 4 * POLL_MS;
      return sample.recent ? `${joined ? "L" : "M"}${x(sample.time)} ${y(sample.rates.get(prefix) ?? 0)}h0` : "";
    });
  byId("plot").replaceChildren(
    ...levels.map((rate) => shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(rate), y2: y(rate) })),
    ...levels.map((rate) => shape("text", { x: PLOT.left - 6, y: y(rate) + 3, "text-anchor": "end" }, scaled(rate, "bit/s"))),
    ...[60, 45, 30, 15, 0].map((ago) =>
      shape("text", { x: x(now - ago * 1000), y: PLOT.bottom + 15, "text-anchor": "middle" }, ago ? `−${ago} s` : "now"),
    ),
    ...[...colours].map(([prefix, stroke]) => shape("path", { d: trace(prefix).join(""), stroke })),
  );
}

function showTop(top) {
  const now = performance.now();
  const recent = (top.age_ms ?? Infinity) <= OLDEST_PLOTTED_MS;
  samples.push({ time: now, recent, rates: new Map(top.prefixes.map((p) => [p.prefix, p.bits_per_s])) });
  while (samples[0].time < now - SPAN_MS) samples.shift();
  drawPlot(now);
  byId("bits").textContent = bits(top.network);
  byId("packets").textContent = packets(top.network);
  const rows = top.prefixes.map((entry) => {
    const swatch = element("span", "swatch");
    swatch.style.background = colours.get(entry.prefix) ?? "";
    return row("", element("span", "", swatch, entry.prefix), bits(entry), packets(entry));
  });
  byId("top").replaceChildren(...(rows.length ? rows : [row("", top.fresh ? "No traffic" : "Unknown")]));
  const count = (replicas, state) => (replicas.length ? `. ${replicas.length} of the replicas ${state}` : "");
  const silent = count(top.silent_publishers, "silent") + count(top.holding_publishers, "holding counts back");
  if (top.fresh) showState("", silent ? "warn" : "good", `Fresh, ${age(top)}${silent}`);
  else showState("stale", "warn", `STALE, ${age(top)}. Figures are a lower bound${silent}`);
}

const utc = (time) => time?.replace("T", " ").replace("Z", "");
const percent = (share) => `${Math.round(100 * share)}%`;
const largest = (parts, describe) => parts.slice(0, 3).map((part) => `${describe(part)}: ${percent(part.share)}`).join("\n");

function describeKind({ protocol, source_port: port, tcp_flags: flags, fragment }) {
  const words = [protocol ?? "unknown", fragment && "fragments", port !== null && `from port ${port}`, flags && `[${flags}]`];
  return words.filter(Boolean).join(" ");
}

// Shows what went wrong beside the form, since the rest of the page may be working.
async function attempt(work) {
  try {
    byId("outcome").replaceChildren((await work()) ?? "");
  } catch (error) {
    byId("outcome").replaceChildren(element("span", "bad", error.message));
  }
}

function button(label, work) {
  return Object.assign(element("button", "", label), { type: "button", onclick: () => attempt(work) });
}

async function downloadSample(prefix) {
  const href = URL.createObjectURL(await call(`v1/sample?prefix=${encodeURIComponent(prefix)}`, 5 * POLL_MS));
  Object.assign(element("a", ""), { href, download: `${prefix.replace(/[:/]/g, "_")}.pcap` }).click();
  URL.revokeObjectURL(href);
}

async function order(verb, prefix) {
  const answer = await call(`v1/${verb}`, 15 * POLL_MS, { prefix });
  return `${answer.prefix} is ${answer.banned ? "banned" : "no longer banned"}${answer.warning ? `, but ${answer.warning}` : ""}.`;
}

function showBans({ bans }) {
  const rows = bans.slice(0, BAN_ROWS).map((ban) => {
    const routes = [...(ban.blackholed ? ["blackhole"] : []), ...ban.filters.map((kind) => `discard ${describeKind(kind)}`)];
    const unban = button("Unban", () => order("unban", ban.prefix));
    const times = [utc(ban.started) ?? "unknown", utc(ban.ends) ?? "when unbanned"];
    return row("", unban, ban.prefix, ban.by_hand ? "an operator" : "an alert", routes.join(", ") || "none", ...times);
  });
  if (bans.length > BAN_ROWS) rows.push(row("", `and ${bans.length - BAN_ROWS} more`));
  byId("bans").replaceChildren(...(rows.length ? rows : [row("", "None")]));
}

function showAlerts({ alerts, ...counts }) {
  const active = alerts.filter((alert) => alert.active);
  const ended = alerts.filter((alert) => !alert.active).reverse();
  const pcap = (alert) => (alert.victims.length ? button("pcap", () => downloadSample(alert.prefix)) : "");
  const rows = [...active, ...ended].map((alert) =>
    row(
      alert.active ? "bad" : "",
      element("div", "", alert.prefix ?? `sum of ${alert.rule}`, pcap(alert)),
      (alert.active ? "active" : "ended") + (alert.fresh ? "" : ", raised on stale totals"),
      largest(alert.victims, (victim) => victim.address),
      largest(alert.kinds, describeKind),
      utc(alert.started),
      both(alert.peak),
      both(alert.limit),
      largest(alert.ingresses, (part) => nameOf(part.replica)),
    ),
  );
  const unlisted = counts.active + counts.ended - rows.length;
  if (unlisted > 0) rows.push(row("", `and ${unlisted} more`));
  byId("alerts").replaceChildren(...(rows.length ? rows : [row("", "None")]));
  byId("active").textContent = counts.active;
}

function nodeCard(node) {
  let [tone, text] = ["good", node.state];
  if (node.state !== "ready") tone = node.state === "starting" ? "warn" : "bad";
  else if (node.detection && node.detection.state !== "full") [tone, text] = [node.detection.sure ? "warn" : "bad", node.detection.state];
  else if (node.detection) [tone, text] = [node.fresh ? "good" : "warn", `${node.fresh ? "fresh" : "stale"}, ${age(node)}`];
  return element("li", tone, element("b", "", node.name ?? `${node.role} ${node.id}`), text);
}

function showCluster({ nodes, problems }) {
  names = new Map(nodes.filter((node) => node.name).map((node) => [node.id, node.name]));
  byId("nodes").replaceChildren(...nodes.map(nodeCard));
  byId("problems").replaceChildren(...problems.map((problem) => element("li", "", problem)));
  byId("ready").textContent = `${nodes.filter((node) => node.state === "ready").length} of ${nodes.length}`;
}

function showView() {
  const signedIn = sessionStorage.getItem("token") !== null;
  byId("sign-in").hidden = signedIn;
  document.querySelector("main").hidden = !signedIn;
}

async function call(path, timeoutMs, posted) {
  const response = await fetch(path, {
    ...(posted && { method: "POST", body: JSON.stringify(posted) }),
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  const body = await (response.headers.get("Content-Type").endsWith("pcap") ? response.blob() : response.json());
  if (response.status === 401) {
    sessionStorage.removeItem("token");
    showView();
    throw new Error("the token was refused");
  }
  if (!response.ok) throw new Error(body.error);
  return body;
}

function showLoss(error) {
  const silence = ["TypeError", "TimeoutError", "AbortError"].includes(error.name);
  showState("lost", "bad", `No current data: ${silence ? "this replica does not answer" : error.message}`);
}

async function follow(path, show, intervalMs, timeoutMs, fail = showLoss) {
  for (;;) {
    const signedIn = sessionStorage.getItem("token") !== null;
    try {
      if (signedIn) show(await call(path, timeoutMs));
    } catch (error) {
      fail(error);
    }
    await new Promise((resolve) => setTimeout(resolve, signedIn ? intervalMs : 100));
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  showView();
});

byId("ban").addEventListener("submit", (event) => {
  event.preventDefault();
  const prefix = byId("ban-prefix").value.trim();
  const ban = () => order("ban", prefix);
  const isOneAddress = !prefix.includes("/") || prefix.endsWith(prefix.includes(":") ? "/128" : "/32");
  const question = `This cuts off every address in ${prefix}. `;
  attempt(isOneAddress ? ban : () => element("span", "warn", question, button("Ban them all", ban)));
});

showView();
follow("v1/bans", showBans, POLL_MS, 5 * POLL_MS, (error) => byId("bans").replaceChildren(row("warn", `Unknown: ${error.message}`)));
follow("v1/top?count=10", showTop, POLL_MS, POLL_MS);
follow(`v1/alerts?count=${ALERT_ROWS}`, showAlerts, POLL_MS, 5 * POLL_MS);
follow("v1/cluster", showCluster, 2 * POLL_MS, 30 * POLL_MS);
