import { startAttacks } from "./attacks.js";
import {
  bits, both, button, byId, describeKind, element, fill, isSame, keyed, largest, moment, overlap, packets, PLOT,
  rateAxis, row, shape, utc,
} from "./parts.js";

const POLL_MS = 1000;
const SPAN_MS = 60_000;
const OLDEST_PLOTTED_MS = 250;
const ALERT_ROWS = 20;
const LONGEST_PRESS_MS = 3000;
const TIMES_USUAL_AGE = 10;
const BAN_ROWS = 100;
// With regions, a larger cluster shows only the nodes that are not well.
const MOST_CARDS = 40;
const COLOURS = ["#d55e00", "#0072b2", "#009e73", "#cc79a7", "#e69f00"];

const samples = [];
let colours = new Map();
let names = new Map();
let pressedUntil = 0;
// The latest list of bans, and the place in it of the first row that is shown.
let listed = null;
let firstBan = 0;
// The latest answer about traffic, and why there is none about traffic or alerts.
let freshness = null;
let detection = null;
let mayOrder = false;
// In a cluster with regions, the age that distance alone gives totals.
let usualAgeMs = 0;
const losses = new Map();

// Its message is for the operator. `status` is absent if the replica did not answer.
class CallError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const nameOf = (replica) => names.get(replica) ?? `replica ${replica}`;

function age({ age_ms: ms }) {
  if (ms === null) return "age unknown";
  return ms < 1000 ? `${ms.toFixed(1)} ms` : `${(ms / 1000).toFixed(1)} s`;
}

const isCurrent = ({ fresh, age_ms: ms }) => fresh || (ms ?? Infinity) < usualAgeMs;

function showState(bodyClass, tone, text) {
  document.body.className = bodyClass;
  Object.assign(byId("freshness"), { className: tone, textContent: text });
}

function showFreshness() {
  const stale = freshness && !isCurrent(freshness) ? `STALE, ${age(freshness)}. ` : "";
  const [loss] = losses.has(refuse) ? [losses.get(refuse)] : losses.values();
  if (loss) return showState("lost", "bad", `${loss.status ? stale : ""}No current data: ${loss.message}`);
  if (!freshness) return showState("lost", "", "");
  const count = (replicas, state) => (replicas.length ? `. ${replicas.length} of the replicas ${state}` : "");
  const silent = count(freshness.silent_publishers, "silent") + count(freshness.holding_publishers, "holding counts back");
  if (stale) return showState("stale", "warn", `${stale}Figures are a lower bound${silent}`);
  // Totals are fresh too while no input counts anything.
  if (detection?.state === "blind") return showState("stale", "bad", `Detection is blind, and traffic may go uncounted${silent}`);
  const weak = detection && detection.state !== "full" ? `, but detection is ${detection.state}` : "";
  return showState("", silent || weak ? "warn" : "good", `${freshness.fresh ? "Fresh" : "Current"}, ${age(freshness)}${weak}${silent}`);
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
  const { y, grid } = rateAxis(assignColours(), "bit/s");
  const x = (time) => PLOT.right - ((now - time) / SPAN_MS) * (PLOT.right - PLOT.left);
  // An outage must show as a gap and not as a fall in traffic. A far site is always a little stale, and still gets a plot.
  const trace = (prefix) =>
    samples.map((sample, i) => {
      const joined = i > 0 && samples[i - 1].recent && sample.time - samples[i - 1].time < 4 * POLL_MS;
      return sample.recent ? `${joined ? "L" : "M"}${x(sample.time)} ${y(sample.rates.get(prefix) ?? 0)}h0` : "";
    });
  byId("plot").replaceChildren(
    ...grid,
    ...[60, 45, 30, 15, 0].map((ago) =>
      shape("text", { x: x(now - ago * 1000), y: PLOT.bottom + 15, "text-anchor": "middle" }, ago ? `−${ago} s` : "now"),
    ),
    ...[...colours].map(([prefix, stroke]) => shape("path", { d: trace(prefix).join(""), stroke })),
  );
}

function showTop(top) {
  const now = performance.now();
  const recent = (top.age_ms ?? Infinity) <= OLDEST_PLOTTED_MS + usualAgeMs;
  samples.push({ time: now, recent, rates: new Map(top.prefixes.map((p) => [p.prefix, p.bits_per_s])) });
  while (samples[0].time < now - SPAN_MS) samples.shift();
  drawPlot(now);
  byId("bits").textContent = bits(top.network);
  byId("packets").textContent = packets(top.network);
  const rows = top.prefixes.map((entry) => {
    const swatch = element("span", "swatch");
    swatch.style.background = colours.get(entry.prefix) ?? "";
    return keyed(entry.prefix, row("", element("span", "", swatch, entry.prefix), bits(entry), packets(entry)));
  });
  fill("top", rows.length ? rows : [row("", isCurrent(top) ? "No traffic" : "Unknown")]);
  freshness = top;
}

function loseTop() {
  ["bits", "packets"].forEach((id) => (byId(id).textContent = "–"));
  fill("top", [row("", "Unknown")]);
}

// Shows what went wrong in a line of its own, since the rest of the page may be working.
async function attempt(work) {
  try {
    showOutcome((await work()) ?? "");
  } catch (error) {
    showOutcome(notice("bad", error.message));
  }
}

function notice(className, text) {
  const node = element("span", className, `${text} `, button("Dismiss", () => node.remove()));
  return node;
}

// The warning about an order that is not confirmed stays until it is dismissed.
function showOutcome(...latest) {
  byId("outcome").replaceChildren(...byId("outcome").querySelectorAll(".unconfirmed"), ...latest.filter(Boolean));
}

// Rows move under the pointer as bans and alerts come and go. The dialog does not, and it names what will be done.
function confirm(question, label, work) {
  byId("question").textContent = question;
  byId("proceed").textContent = label;
  byId("proceed").onclick = (event) => {
    // The second half of a double click may land here.
    if (event.detail > 1) return;
    byId("confirm").close();
    attempt(work);
  };
  byId("confirm").showModal();
}

async function sampleOfSum(group) {
  const { attacks } = await call(`v1/attacks?${new URLSearchParams({ group })}`, 30 * POLL_MS);
  const name = attacks.find((attack) => attack.sum && attack.rule === group)?.sample;
  if (!name) throw new CallError(`No packets of the attack on ${group} were found.`);
  return { name };
}

// `wanted` has a prefix, the group of a sum, or the name of a sample.
const downloadSample = (wanted) =>
  attempt(async () => {
    const query = wanted.group ? await sampleOfSum(wanted.group) : wanted;
    const href = URL.createObjectURL(await call(`v1/sample?${new URLSearchParams(query)}`, 30 * POLL_MS));
    Object.assign(element("a", ""), { href, download: `${query.name ?? query.prefix.replace(/[:/]/g, "_")}.pcap` }).click();
    URL.revokeObjectURL(href);
  });

async function order(verb, prefix, more = {}) {
  showOutcome(`Waiting for the ${verb} of ${prefix}…`);
  try {
    const answer = await call(`v1/${verb}`, 15 * POLL_MS, { prefix, ...more });
    const lifted = more.for_ms === 0 ? `The exemption of ${answer.prefix} was ended` : `The ban of ${answer.prefix} was lifted`;
    const done = `${answer.banned ? `${answer.prefix} was banned` : lifted} at ${moment(new Date().toISOString())}`;
    const exempt = answer.exempt_until ? ` No alert bans it until ${moment(answer.exempt_until)}.` : "";
    return notice(answer.warning ? "warn" : "", `${done}${answer.warning ? `, but ${answer.warning}` : ""}.${exempt}`);
  } catch (error) {
    if (error.status < 500) throw error;
    if (error.status === 503) throw new CallError(`The ${verb} of ${prefix} was refused: ${error.message}.`);
    const doubt = error.isInForce ? "" : " is not confirmed, and may still take effect";
    return notice("warn unconfirmed", `The ${verb} of ${prefix}${doubt}: ${error.message}.`);
  }
}

const asks = (label, question, work) => (mayOrder ? button(label, () => confirm(question, label, work)) : "");
const unbanButton = ({ prefix }) =>
  asks("Unban", `Lift the ban of ${prefix}? No alert then bans it for ten minutes.`, () => order("unban", prefix));

const authorOf = ({ by = "an operator", reason }) => (reason ? `${by}: ${reason}` : by);

function banRow(ban) {
  const whole = ban.diverted ? `divert by ${ban.response}` : ban.blackholed && (ban.response ?? "blackhole");
  const routes = [...(whole ? [whole] : []), ...ban.filters.map((kind) => `discard ${describeKind(kind)}`)];
  const times = [utc(ban.started) ?? "unknown", utc(ban.ends) ?? "when unbanned"];
  const cells = [unbanButton(ban), ban.prefix, ban.by_hand ? authorOf(ban) : "an alert", routes.join(", ") || "none"];
  return keyed(ban.prefix, row("", ...cells, ...times));
}

function suspendedRow(ban) {
  const isRestored = ban.cause === "restore";
  const ordered = ban.ordered ?? ban.prefix;
  const resume = asks("Resume", `Put the ban of ${ordered} in force again?`, () => order("ban", ordered, { suspended: true }));
  const cause = isRestored ? "it may have been lifted before the restore" : "the rules forbid it";
  const state = `${ban.response ? `${ban.response}, ` : ""}suspended: ${cause}`;
  const cells = [element("span", "", unbanButton(ban), " ", isRestored ? resume : ""), ban.prefix, authorOf(ban), state];
  const times = [utc(ban.started) ?? "unknown", utc(ban.ends) ?? "when unbanned"];
  return keyed(`suspended ${ban.prefix} ${ordered}`, row("warn", ...cells, ...times));
}

function exemptionRow({ prefix, started, ends, over_limit: isOver, ...rest }) {
  const end = asks("End", `Let alerts ban ${prefix} again?`, () => order("unban", prefix, { exempt: true, for_ms: 0 }));
  const cells = [end, prefix, authorOf(rest), isOver ? "exempt, and over its limit" : "exempt", utc(started), utc(ends)];
  return keyed(`exempt ${prefix}`, row(isOver ? "bad" : "", ...cells));
}

// `listed` is null while the bans are unknown, and `doubt` then says why.
function drawBans(doubt = "") {
  const { bans = [], suspended = [], exemptions = [], fresh = true } = listed ?? {};
  const kinds = [[suspended, suspendedRow], [bans, banRow], [exemptions, exemptionRow]];
  const all = kinds.flatMap(([entries, draw]) => entries.map((entry) => ({ entry, draw })));
  const wanted = byId("ban-search").value.trim().toLowerCase();
  const found = all.filter(({ entry }) => entry.prefix.includes(wanted) || overlap(entry.prefix, wanted));
  firstBan = Math.max(0, Math.min(firstBan, BAN_ROWS * (Math.ceil(found.length / BAN_ROWS) - 1)));
  const rows = found.slice(firstBan, firstBan + BAN_ROWS).map(({ entry, draw }) => draw(entry));
  const none = doubt ? row("warn", `Unknown: ${doubt}`) : row("", wanted ? "None matches" : "None");
  fill("bans", rows.length ? rows : [none]);
  byId("bans-stale").hidden = fresh;
  byId("ban-pages").hidden = all.length <= BAN_ROWS && !wanted;
  byId("ban-range").textContent = rows.length ? `${firstBan + 1} to ${firstBan + rows.length} of ${found.length}` : "";
  byId("ban-previous").disabled = firstBan === 0;
  byId("ban-next").disabled = firstBan + BAN_ROWS >= found.length;
}

function showBans(answer) {
  listed = answer;
  drawBans();
}

function loseBans(error) {
  listed = null;
  drawBans(error.message);
}

function showBansFrom(place) {
  firstBan = place;
  if (listed) drawBans();
}

function alertRow(alert, isLatest) {
  const wanted = alert.sum ? { group: alert.rule } : { prefix: alert.prefix };
  const pcap = isLatest && alert.victims.length ? button("pcap", () => downloadSample(wanted)) : "";
  return row(
    alert.active ? "bad" : "",
    element("div", "", [alert.prefix ?? `sum of ${alert.rule}`, alert.match].filter(Boolean).join(", "), pcap),
    (alert.active ? "active" : "ended") + (alert.fresh ? "" : ", raised on stale totals"),
    largest(alert.victims, (victim) => victim.address),
    largest(alert.kinds, describeKind),
    utc(alert.started),
    both(alert.peak),
    both(alert.limit),
    [alert.regions?.join(", "), largest(alert.ingresses, (part) => nameOf(part.replica))].filter(Boolean).join("\n"),
  );
}

function showAlerts({ alerts, active, ended, ...rest }) {
  ({ detection } = rest);
  const shown = [...alerts.filter((alert) => alert.active), ...alerts.filter((alert) => !alert.active).reverse()];
  // Only the packets of a prefix's latest attack can be fetched.
  const isLatest = (alert) => alerts.every((other) => other.prefix !== alert.prefix || other.id <= alert.id);
  const rows = shown.map((alert) => keyed(alert.id, alertRow(alert, isLatest(alert))));
  if (active + ended > rows.length) rows.push(row("", `and ${active + ended - rows.length} more`));
  const isBlind = detection.state === "blind";
  fill("alerts", rows.length ? rows : [row("", isBlind ? "Unknown, as detection is blind" : "None")]);
  byId("active").textContent = isBlind && active === 0 ? "–" : active;
  if (losses.has(showTop)) freshness = rest;
}

function nodeCard(node) {
  let [tone, text] = ["good", node.state];
  if (node.state !== "ready") tone = node.state === "starting" ? "warn" : "bad";
  else if (node.detection && node.detection.state !== "full") [tone, text] = [node.detection.sure ? "warn" : "bad", node.detection.state];
  else if (node.current && !node.fresh) text = `current, ${age(node)}`;
  else if ("fresh" in node) [tone, text] = [node.fresh ? "good" : "warn", `${node.fresh ? "fresh" : "stale"}, ${age(node)}`];
  return element("li", tone, element("b", "", node.name ?? `${node.role} ${node.id}`), text);
}

function regionRow({ name, state, nodes, oldest_ms: oldestMs, paths }) {
  const sum = (roles, field) => roles.reduce((total, role) => total + (nodes[role]?.[field] ?? 0), 0);
  const ready = (...roles) => (sum(roles, "all") ? `${sum(roles, "ready")} of ${sum(roles, "all")}` : "");
  const trips = paths.map((path) => `${path.to} ${path.heard ? `${Math.round(path.round_trip_ms)} ms` : "not heard"}`);
  const counts = [ready("replica"), ready("switch", "leaf", "aggregator"), ready("witness")];
  const oldest = oldestMs === null ? "" : age({ age_ms: oldestMs });
  return keyed(name, row(state === "ready" ? "" : "bad", name, state.replace("_", " "), ...counts, oldest, trips.join(", ")));
}

function policedRow({ prefix, rule, active, dry_run: isDry, offered, limit, pass, dropped }) {
  const state = (active ? "active" : "ended") + (isDry ? ", dry run" : "");
  const figures = [both(offered), both(limit), `${(100 * pass).toFixed(1)}%`, dropped.packets.toLocaleString("en")];
  return keyed(`${prefix} ${rule}`, row(active ? "bad" : "", prefix ?? "sum", rule, state, ...figures));
}

function showPolicing({ subjects, dropped, dry_run: dry }) {
  const [real, tried] = [dropped, dry].map((counts) => counts.packets.toLocaleString("en"));
  byId("dropped").textContent = `It has dropped ${real} packets${dry.packets ? `, and dry runs would have dropped ${tried}` : ""}.`;
  fill("policed", subjects.length ? subjects.map(policedRow) : [row("", "None")]);
}

function showCluster({ nodes, problems, policing, regions = [], usual_age_ms: usualMs = usualAgeMs }) {
  usualAgeMs = usualMs;
  byId("policing").hidden = !policing;
  if (policing) showPolicing(policing);
  byId("map").hidden = regions.length === 0;
  fill("regions", regions.map(regionRow));
  const isInSoundRegion = (node) => regions.some((region) => region.name === node.region && region.state === "ready");
  const isBrief = regions.length > 0 && nodes.length > MOST_CARDS;
  const cards = isBrief ? nodes.filter((node) => node.state !== "ready" && isInSoundRegion(node)) : nodes;
  names = new Map(nodes.filter((node) => node.name).map((node) => [node.id, node.name]));
  byId("nodes").replaceChildren(...cards.map(nodeCard));
  byId("problems").replaceChildren(...problems.map((problem) => element("li", "", problem)));
  byId("ready").textContent = nodes.length ? `${nodes.filter((node) => node.state === "ready").length} of ${nodes.length}` : "–";
}

function showCaller({ name, role }) {
  mayOrder = role === "operate";
  byId("caller").textContent = mayOrder ? name : `${name}, who may not give orders`;
  byId("ban").hidden = !mayOrder;
  if (listed) drawBans();
}

function showView() {
  const signedIn = sessionStorage.getItem("token") !== null;
  byId("sign-in").hidden = signedIn;
  document.querySelector("main").hidden = byId("outcome").hidden = byId("account").hidden = !signedIn;
  if (!signedIn) document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
}

function refuse(token) {
  const error = new CallError("the token was refused", 401);
  // Another may have been entered since the call began.
  if (token === sessionStorage.getItem("token")) {
    sessionStorage.removeItem("token");
    losses.set(refuse, error);
    showFreshness();
    showView();
  }
  return error;
}

async function call(path, timeoutMs, posted) {
  const token = sessionStorage.getItem("token") ?? "";
  // No token has other characters, and a browser would refuse to send some of them.
  if (!/^[!-~]+$/.test(token)) throw refuse(token);
  let response, body;
  try {
    response = await fetch(path, {
      ...(posted && { method: "POST", body: JSON.stringify(posted) }),
      headers: { Authorization: `Bearer ${token}` },
      // The replica may ask far ones, in turn and on new connections.
      signal: AbortSignal.timeout(timeoutMs + TIMES_USUAL_AGE * usualAgeMs),
    });
    body = await (response.headers.get("Content-Type")?.endsWith("pcap") ? response.blob() : response.json());
  } catch {
    throw new CallError(response ? "this replica's answer cannot be read" : "this replica does not answer");
  }
  // A gateway that answers by itself may have passed the call on.
  if (!response.headers.has("Tallycast-Answer")) throw new CallError(`a gateway answered ${response.status}`);
  if (response.status === 401) throw refuse(token);
  if (!response.ok) throw Object.assign(new CallError(body.error, response.status), { isInForce: body.in_force });
  return body;
}

// A button that moves between a press and its release gets no click.
async function release() {
  while (performance.now() < pressedUntil) await sleep(50);
}

// With `isVital`, the badge tells of a failure for as long as it lasts. What is shown is lost after `timeoutMs`, though
// the call may go on for longer.
async function follow({ path, show, fail, isVital, intervalMs = POLL_MS, timeoutMs = 5 * POLL_MS }) {
  const lose = (error) => {
    if (isVital) losses.set(show, error);
    fail(error);
    showFreshness();
  };
  for (;;) {
    if (sessionStorage.getItem("token") === null) {
      await sleep(100);
      continue;
    }
    const late = isVital && setTimeout(() => lose(new CallError("this replica does not answer")), timeoutMs);
    const outcome = await call(path(), timeoutMs).catch((error) => error);
    clearTimeout(late);
    await release();
    try {
      if (outcome instanceof Error) throw outcome;
      show(outcome);
      losses.delete(show);
      showFreshness();
    } catch (error) {
      lose(error);
    }
    await sleep(intervalMs);
  }
}

addEventListener("pointerdown", () => (pressedUntil = performance.now() + LONGEST_PRESS_MS));
["pointerup", "pointercancel"].forEach((type) => addEventListener(type, () => (pressedUntil = performance.now() + 50)));
byId("ban-search").addEventListener("input", () => showBansFrom(0));
byId("ban-previous").addEventListener("click", () => showBansFrom(firstBan - BAN_ROWS));
byId("ban-next").addEventListener("click", () => showBansFrom(firstBan + BAN_ROWS));
byId("cancel").addEventListener("click", () => byId("confirm").close());

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  losses.clear();
  showView();
});

// A new page has nothing that the token could read.
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});

// An order replaces an earlier one for the same prefix, with its time and its reason.
async function doubtsAbout(prefix) {
  const isOneAddress = !prefix.includes("/") || prefix.endsWith(prefix.includes(":") ? "/128" : "/32");
  const { bans, suspended } = await call("v1/bans", 5 * POLL_MS).catch(() => listed ?? { bans: [], suspended: [] });
  const earlier = [...bans.filter((ban) => ban.by_hand), ...suspended].find((ban) => isSame(ban.ordered ?? ban.prefix, prefix));
  const end = earlier?.ends ? `ends at ${moment(earlier.ends)}` : "has no end";
  return [
    !isOneAddress && `This cuts off every address in ${prefix}.`,
    earlier && `This replaces the ban of ${prefix} that ${end}, and was ordered by ${authorOf(earlier)}.`,
  ].filter(Boolean);
}

byId("ban").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [prefix, minutes, reason] = ["prefix", "minutes", "reason"].map((name) => byId(`ban-${name}`).value.trim());
  const ban = () => order("ban", prefix, { ...(minutes && { for_ms: 60_000 * minutes }), ...(reason && { reason }) });
  showOutcome(`Waiting for the ban of ${prefix}…`);
  const doubts = await doubtsAbout(prefix);
  if (doubts.length === 0) return attempt(ban);
  showOutcome();
  return confirm(`${doubts.join(" ")} The new ban ${minutes ? `lasts ${minutes} min` : "has no end"}.`, "Ban", ban);
});

showView();
startAttacks(async (path) => (sessionStorage.getItem("token") === null ? null : call(path, 30 * POLL_MS).finally(release)), downloadSample);
follow({ path: () => "v1/token", show: showCaller, fail: () => {} });
follow({ path: () => "v1/bans", show: showBans, fail: loseBans });
follow({ path: () => "v1/top?count=10", show: showTop, fail: loseTop, isVital: true, timeoutMs: POLL_MS });
follow({
  path: () => `v1/alerts?count=${ALERT_ROWS}&keep=largest`,
  show: showAlerts,
  fail: () => (byId("active").textContent = "–"),
  isVital: true,
});
follow({
  path: () => "v1/cluster",
  show: showCluster,
  fail: (error) => showCluster({ nodes: [], problems: [`The state of the nodes is unknown: ${error.message}.`] }),
  intervalMs: 2 * POLL_MS,
  timeoutMs: 30 * POLL_MS,
});
