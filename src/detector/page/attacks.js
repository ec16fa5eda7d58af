// The search of past attacks, and the report on one.
import { both, button, byId, describeKind, element, fill, keyed, largest, moment, PLOT, rateAxis, row, shape, utc } from "./parts.js";

const ROWS = 20;
// So many are fetched at first, and ten times as many whenever the operator pages past them.
const FEWEST = 100;
const MOST = 10_000;
const REFRESH_MS = 5000;
const REPORT_MS = 2000;
const FIELDS = ["since", "until", "prefix", "group"];

const subjectOf = (attack) =>
  [attack.victim ?? attack.prefix, attack.sum && `sum of ${attack.rule}`, attack.match].filter(Boolean).join(", ") || "unknown";
const keyOf = (attack) => JSON.stringify([subjectOf(attack), attack.host, attack.started, attack.sample]);
const lasted = (attack) => (attack.active ? "active" : `${(attack.duration_ms / 1000).toFixed(1)} s`);
const describeAction = ({ action, prefix, response, filter }) =>
  [action, prefix, response && `by ${response}`, filter && describeKind(filter)].filter(Boolean).join(" ");

function plot({ from, step_ms: stepMs }, rates, unit) {
  const { y, grid } = rateAxis(Math.max(4, ...rates), unit);
  const x = (step) => PLOT.left + (step / rates.length) * (PLOT.right - PLOT.left);
  const time = (step, anchor) =>
    shape("text", { x: x(step), y: PLOT.bottom + 15, "text-anchor": anchor }, utc(new Date(Date.parse(from) + step * stepMs).toISOString()));
  const picture = shape("svg", { viewBox: "0 0 640 265", role: "img", "aria-label": `The attack's rate in ${unit}` });
  const steps = rates.map((rate, step) => `V${y(rate)}H${x(step + 1)}`).join("");
  picture.append(...grid, time(0, "start"), time(rates.length, "end"), shape("path", { d: `M${x(0)} ${y(rates[0])}${steps}` }));
  return picture;
}

const nameOf = ({ name, replica }) => name ?? `replica ${replica}`;

// `doubt` says why it may be out of date.
function drawReport(attack, taken, doubt) {
  const all = (parts, describe) => largest(parts, describe, Infinity) || "unknown";
  const facts = {
    "Started (UTC)": utc(attack.started),
    "Ended (UTC)": utc(attack.ended) ?? "not yet",
    Lasted: lasted(attack),
    Peak: both(attack.peak),
    Limit: `${both(attack.limit)} (${attack.rule})`,
    Victims: all(attack.victims, (victim) => victim.address),
    Traffic: all(attack.kinds, describeKind),
    ...(attack.sources?.length && { Sources: all(attack.sources, (source) => source.prefix) }),
    ...(attack.regions?.length && { Regions: attack.regions.join(", ") }),
    Ingresses: all(attack.ingresses, nameOf),
    ...(attack.missing_ingresses && { "Lacks samples of": all(attack.missing_ingresses, nameOf) }),
    Actions: attack.actions.map(describeAction).join("\n") || "none",
    "As of": moment(taken.toISOString()) + (doubt ? `, since ${doubt}` : ""),
  };
  const { rates } = attack;
  byId("report-title").textContent = `Attack on ${subjectOf(attack)}`;
  byId("report-facts").replaceChildren(...Object.entries(facts).map((cells) => row("", ...cells)));
  byId("report-plots").replaceChildren(
    ...(rates ? [plot(rates, rates.bits_per_s, "bit/s"), plot(rates, rates.packets_per_s, "pps")] : ["Its rates were not recorded."]),
  );
}

// An active attack's start may move back, and its alert may turn out to be one on a victim.
function laterVersion(attack, attacks) {
  const since = attacks.filter((it) => it.active || it.ended >= attack.started).reverse();
  const isOfAlert = (it) => ["prefix", "sum", "host", "match"].every((field) => it[field] === attack[field]);
  const own = since.filter((it) => isOfAlert(it) && (!it.sum || it.rule === attack.rule));
  return own.find((it) => it.victim === attack.victim) ?? (attack.victim === null ? own[0] : undefined);
}

// `ask` makes a call, or gives null while nobody is signed in. `download` saves a sample of packets.
export function startAttacks(ask, download) {
  let [wanted, count, first, listed] = [{}, FEWEST, 0, []];
  let [underWay, listedAt, report] = [null, null, null];

  // It follows its attack until that has ended.
  async function showReport(opened) {
    const mine = (report = {});
    let [attack, taken] = [opened, listedAt];
    drawReport(attack, taken);
    byId("report").showModal();
    while (attack.active && report === mine && byId("report").open) {
      const on = attack.victim ?? attack.prefix;
      const query = new URLSearchParams({ since: attack.started, ...(on ? { prefix: on } : { group: attack.rule }) });
      const { attacks = [], error } = (await ask(`v1/attacks?${query}`).catch((failure) => ({ error: failure }))) ?? {};
      const later = laterVersion(attack, attacks);
      if (report !== mine) return;
      if (later) [attack, taken] = [later, new Date()];
      drawReport(attack, taken, later ? "" : (error?.message ?? "it is no longer listed"));
      await new Promise((resolve) => setTimeout(resolve, REPORT_MS));
    }
  }

  function attackRow(attack) {
    const pcap = attack.sample ? button("pcap", () => download({ name: attack.sample })) : "";
    const buttons = element("span", "", button("Report", () => showReport(listed.find((it) => keyOf(it) === keyOf(attack)))), " ", pcap);
    const actions = [...new Set(attack.actions.map(({ action }) => action))].join(", ");
    const length = lasted(attack) + (attack.missing_ingresses ? "\nan ingress is missing" : "");
    const cells = [subjectOf(attack), utc(attack.started), length, both(attack.peak), largest(attack.kinds, describeKind, 1)];
    return keyed(keyOf(attack), row(attack.active ? "bad" : "", buttons, ...cells, actions));
  }

  const mayHaveMore = () => listed.length === count && count < MOST;

  function draw(doubt = "") {
    first = Math.max(0, first < listed.length ? first : ROWS * (Math.ceil(listed.length / ROWS) - 1));
    const rows = listed.slice(first, first + ROWS).map(attackRow);
    fill("attacks", rows.length ? rows : [doubt ? row("warn", doubt) : row("", "None")]);
    const total = `${listed.length}${mayHaveMore() ? " or more" : ""}`;
    byId("attack-range").textContent = rows.length ? `${first + 1} to ${first + rows.length} of ${total}` : "";
    byId("attack-previous").disabled = first === 0;
    byId("attack-next").disabled = first + ROWS >= listed.length && !mayHaveMore();
  }

  async function load() {
    const call = (underWay = ask(`v1/attacks?${new URLSearchParams({ ...wanted, count })}`).catch((error) => ({ error })));
    const { attacks = [], fresh = true, error } = (await call) ?? {};
    // The answer to an earlier search must not pass for that to the latest.
    if (call !== underWay) return;
    // Later pages hold still while they are read.
    const top = first > 0 && listed[first] ? attacks.map(keyOf).indexOf(keyOf(listed[first])) : -1;
    [underWay, listed, listedAt, first] = [null, attacks, new Date(), top < 0 ? first : top];
    byId("attacks-stale").hidden = fresh;
    draw(error && `Unknown: ${error.message}`);
  }

  function turnTo(place) {
    first = place;
    if (first < listed.length) return draw();
    count = Math.min(10 * listed.length, MOST);
    return load();
  }

  byId("attack-previous").addEventListener("click", () => turnTo(first - ROWS));
  byId("attack-next").addEventListener("click", () => turnTo(first + ROWS));
  byId("report-close").addEventListener("click", () => byId("report").close());
  byId("attack-search").addEventListener("submit", (event) => {
    event.preventDefault();
    const given = FIELDS.map((name) => [name, byId(`attack-${name}`).value.trim()]).filter(([, value]) => value);
    [wanted, count, first, listed] = [Object.fromEntries(given), FEWEST, 0, []];
    draw("Searching…");
    load();
  });
  byId("sign-in").addEventListener("submit", load);
  setInterval(() => {
    const mayChange = first === 0 || listed.slice(first, first + ROWS).some((attack) => attack.active);
    if (!mayChange || underWay) return;
    if (first === 0) count = FEWEST;
    load();
  }, REFRESH_MS);
  load();
}
