// Fetches the cluster's state each second, and draws it. The node sends counters and keeps no
// history, so rates and plots are worked out here. What it sends is only ever inserted as text.

const EVERY_MS = 1000;
const SHORTEST_PLOT_S = 15;
const LONGEST_PLOT_S = 300;
const PHASES = ["admission", "reads", "locks", "disks", "body"];
const DISKS = 8;

const points = [];
let last = null;

const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const whole = (number) => (number == null ? "–" : Math.round(number).toLocaleString("en"));
const perSecond = (rate) => (rate < 10 ? rate.toFixed(1) : whole(rate));
const hostName = (host) => (host === 0 ? "directory" : `host ${host}`);

function span(ms) {
  if (ms == null) return "–";
  if (ms < 1000) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  return ms < 120e3 ? `${(ms / 1000).toFixed(1)} s` : `${whole(ms / 60e3)} min`;
}

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}

// What each node did between two states. One that has restarted is left out once.
function rates(before, after) {
  const seconds = (after.at_ms - before.at_ms) / 1000;
  const nodes = {};
  for (const [node, now] of Object.entries(after.counters ?? {})) {
    const then = before.counters?.[node];
    if (!then || now.commits < then.commits || now.cpu_us < then.cpu_us) continue;
    nodes[node] = {
      commits: (now.commits - then.commits) / seconds,
      conflicts: (now.conflicts - then.conflicts) / seconds,
      cores: (now.cpu_us - then.cpu_us) / seconds / 1e6,
      latency: now.latency.map((count, bucket) => count - (then.latency[bucket] ?? 0)),
    };
  }
  const total = (of) => sum(Object.values(nodes).map(of));
  const bounds = [...after.bounds_us, after.bounds_us.at(-1)];
  const counts = bounds.map((_, bucket) => total((node) => node.latency[bucket] ?? 0));
  return {
    at: after.at_ms / 1000,
    nodes,
    commits: total((node) => node.commits),
    conflicts: total((node) => node.conflicts),
    median: percentile(counts, bounds, 0.5),
    tail: percentile(counts, bounds, 0.99),
  };
}

// In milliseconds, taking a bucket's durations to be evenly spread. Null if there were none.
function percentile(counts, bounds, fraction) {
  let rank = fraction * sum(counts);
  for (const [bucket, count] of counts.entries()) {
    const from = bounds[bucket - 1] ?? 0;
    if (count > 0 && rank <= count) return (from + ((bounds[bucket] - from) * rank) / count) / 1000;
    rank -= count;
  }
  return null;
}

function plot(id, series) {
  const svg = byId(id);
  const [left, right, top, bottom] = [52, svg.clientWidth - 2, 8, svg.clientHeight - 20];
  const end = points.at(-1)?.at ?? 0;
  const seconds = Math.max(SHORTEST_PLOT_S, end - (points[0]?.at ?? 0));
  const most = Math.max(1, ...series.flatMap((name) => points.map((point) => point[name])));
  const magnitude = 10 ** Math.floor(Math.log10(most / 4));
  const step = [1, 2, 5, 10].map((it) => it * magnitude).find((it) => it * 4 >= most);
  const steps = Math.ceil(most / step);
  const x = (at) => right - ((end - at) / seconds) * (right - left);
  const y = (value) => bottom - (value / (step * steps)) * (bottom - top);

  const shapes = [
    shape("text", { x: left, y: bottom + 16 }, `${whole(seconds)} s ago`),
    shape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
  ];
  for (let line = 0; line <= steps; line++) {
    const [height, label] = [y(line * step), (line * step).toLocaleString("en")];
    shapes.push(shape("line", { x1: left, x2: right, y1: height, y2: height }));
    shapes.push(shape("text", { x: left - 8, y: height + 4, "text-anchor": "end" }, label));
  }
  series.forEach((name, index) => {
    const tone = ["first", "second"][index];
    for (const run of runs(name)) {
      const d = `M${run.map((point) => `${x(point.at)},${y(point[name])}`).join("L")}`;
      shapes.push(shape("path", { class: `area ${tone}`, d: `${d}V${bottom}H${x(run[0].at)}Z` }));
      shapes.push(shape("path", { class: `line ${tone}`, d }));
    }
  });
  svg.replaceChildren(...shapes);
}

// A second without a commit has no latency, so it leaves a gap in the line.
function runs(name) {
  const found = [[]];
  points.forEach((point) => (point[name] == null ? found.push([]) : found.at(-1).push(point)));
  return found.filter((run) => run.length > 0);
}

// A column is a heading, the content of its cell in a row, and perhaps a class.
function table(id, rows, ifEmpty, columns) {
  const heading = columns.map(([title, , kind = ""]) => element("th", kind, title));
  const cells = (row) => columns.map(([, of, kind = ""]) => element("td", kind, ...[of(row)].flat()));
  const lines = rows.length ? [heading, ...rows.map(cells)] : [[element("th", "", ifEmpty)]];
  byId(id).replaceChildren(...lines.map((line) => element("tr", "", ...line)));
}

const code = (text) => Object.assign(element("code", "", text), { title: text });
const variable = (row) => code(row.variable);
const writers = (row) => code(row.written_by.join(", ") || "–");

function bar(fraction) {
  const made = element("span", "bar");
  made.style.width = `${100 * fraction}%`;
  return made;
}

function copiesOn(state, node) {
  return state.hosts.flatMap(({ host, copies }) =>
    copies.filter((copy) => copy.node === node).map(({ role }) => {
      const kind = ["leader", "mirror", "down"].includes(role) ? role : "behind";
      return Object.assign(element("span", `copy ${kind}`, hostName(host)), { title: role === "mirror" ? "follower" : role });
    }),
  );
}

function say(tone, verdict) {
  Object.assign(byId("verdict"), { className: `pill ${tone}`, textContent: verdict });
}

function drawSummary(state, now) {
  if (state.healthy && state.top.warnings.length) say("warn", "healthy, but calls are slow");
  else if (state.healthy) say("good", "healthy");
  else if (state.served) say("warn", "serving, but needs attention");
  else say("bad", "not serving every host");
  byId("where").textContent = `cluster ${state.cluster}, seen from node ${state.seen_from}`;
  const notes = [...state.problems, ...state.top.warnings, ...state.under_way, ...state.top.gaps];
  byId("problems").replaceChildren(...notes.map((text) => element("li", "", text)));
  const up = state.nodes.filter((node) => node.up);
  const figures = {
    "commits a second": whole(now?.commits),
    "99% commit within": span(now?.tail),
    "nodes up": `${up.length} of ${state.nodes.length}`,
    workers: whole(sum(up.map((node) => node.gateway.workers))),
    parked: whole(sum(up.map((node) => node.gateway.parked))),
    "live variables": whole(state.live_variables),
    "dormant variables": whole(state.dormant_variables),
  };
  const tile = ([name, value]) => element("div", "", element("small", "", name), element("b", "", value));
  byId("figures").replaceChildren(...Object.entries(figures).map(tile));
}

function drawPlaces(state, now) {
  const rate = (node) => now?.nodes[node.node];
  const counters = (node) => state.counters?.[node.node];
  table("nodes", state.nodes, "", [
    ["node", (it) => it.node],
    ["address", (it) => element("code", "", it.address)],
    ["state", (it) => element("span", `pill ${it.up ? "good" : "bad"}`, it.up ? "up" : "down")],
    ["replicas", (it) => copiesOn(state, it.node)],
    ["workers", (it) => whole(it.gateway?.workers), "number"],
    ["parked", (it) => whole(it.gateway?.parked), "number"],
    ["commits/s", (it) => whole(rate(it)?.commits), "number"],
    ["cores", (it) => rate(it)?.cores.toFixed(2) ?? "–", "number"],
    ["memory", (it) => (counters(it) ? `${whole(counters(it).rss_bytes / 2 ** 20)} MiB` : "–"), "number"],
  ]);
  const leader = (it) => `node ${it.leader}${it.leader === it.home ? "" : `, for node ${it.home}`}`;
  table("hosts", state.hosts, "", [
    ["host", (it) => hostName(it.host)],
    ["led by", (it) => (it.leader == null ? element("span", "pill bad", "no one") : leader(it))],
    ["live", (it) => whole(it.variables), "number"],
    ["dormant", (it) => whole(it.dormant), "number"],
    ["undecided", (it) => whole(it.undecided), "number"],
    ["commits/s", (it) => whole(it.load?.commits_per_s), "number"],
    ["size", (it) => (it.load ? `${whole(it.load.bytes / 2 ** 20)} MiB` : "–"), "number"],
    ["busy", (it) => (it.load ? `${whole(100 * it.load.busy)}%` : "–"), "number"],
  ]);
}

function drawCalls({ calls, contended, disks }) {
  const share = (it, phase) => it.mean_ms[phase] / (sum(Object.values(it.mean_ms)) || 1);
  const percent = (fraction) => (fraction < 0.005 ? "–" : `${whole(100 * fraction)}%`);
  const phaseCell = (it, phase) => element(phase === it.mostly ? "b" : "span", "", percent(share(it, phase)));
  table("calls", calls, "No call has ended in the last few seconds.", [
    ["call", (it) => code(it.name)],
    ["calls/s", (it) => perSecond(it.calls_per_s), "number"],
    ["attempts", (it) => it.attempts.toFixed(2), "number"],
    ["failed", (it) => percent(it.failures / it.calls), "number"],
    ["median", (it) => span(it.p50_ms), "number"],
    ["99th percentile", (it) => span(it.p99_ms), "number"],
    ...PHASES.map((phase) => [phase, (it) => phaseCell(it, phase), "number"]),
    ["parked", (it) => span(it.parked_ms || null), "number"],
  ]);
  table("contended", contended, "No call has met a conflict in the last few seconds.", [
    ["variable", variable],
    ["kind", (it) => it.kind],
    ["lost by", (it) => code(it.call)],
    ["conflicts/s", (it) => perSecond(it.conflicts_per_s), "number"],
    ["wait each", (it) => span(it.wait_ms), "number"],
    ["written by", writers],
  ]);
  table("disks", disks.slice(0, DISKS), "No disk has been written to in the last few seconds.", [
    ["node", (it) => it.node],
    ["address", (it) => code(it.address)],
    ["flushes/s", (it) => perSecond(it.flushes_per_s), "number"],
    ["median", (it) => span(it.p50_ms), "number"],
    ["99th percentile", (it) => span(it.p99_ms), "number"],
  ]);
}

function drawActivity(state) {
  const heat = (it) => it.writes_per_s + it.conflicts_per_s;
  table("hottest", state.hottest, "Nothing has been written often in the last few seconds.", [
    ["variable", variable],
    ["kind", (it) => it.kind],
    ["host", (it) => it.host],
    ["", (it) => bar(heat(it) / heat(state.hottest[0]))],
    ["writes/s", (it) => whole(it.writes_per_s), "number"],
    ["conflicts/s", (it) => whole(it.conflicts_per_s), "number"],
  ]);
  table("awaited", state.top.waiting, "No request is waiting for another transaction.", [
    ["variable", variable],
    ["kind", (it) => it.kind],
    ["host", (it) => it.host],
    ["requests", (it) => whole(it.requests), "number"],
    ["longest, ms", (it) => whole(it.longest_ms), "number"],
    ["written by", writers],
  ]);
  table("oldest", state.oldest, "No transaction is committing, or holds a lock.", [
    ["worker", (it) => it.worker],
    ["doing", (it) => it.doing],
    ["hosts", (it) => it.hosts.join(", ")],
    ["attempt", (it) => it.attempt, "number"],
    ["age", (it) => span(it.age_ms), "number"],
  ]);
  table("parked", state.parked, "No transaction is parked.", [
    ["variable", variable],
    ["kind", (it) => it.kind],
    ["parked", (it) => whole(it.transactions), "number"],
    ["longest", (it) => span(it.longest_ms), "number"],
    ["whose", (it) => it.worker],
  ]);
  table("work_queues", state.work_queues, "No name leads to a work queue.", [
    ["queue", variable],
    ...["ready", "delayed", "leased", "dead"].map((name) => [name, (it) => whole(it[name]), "number"]),
    ["oldest", (it) => span(it.ready ? it.oldest_ms : null), "number"],
  ]);
}

function take(state) {
  // The clock is the serving node's, and starts again when it does.
  if (last && state.at_ms < last.at_ms) points.length = 0;
  if (last && state.at_ms > last.at_ms) points.push(rates(last, state));
  while (points.length && points.at(-1).at - points[0].at > LONGEST_PLOT_S) points.shift();
  last = state;
  drawSummary(state, points.at(-1));
  plot("throughput", ["commits", "conflicts"]);
  plot("latency", ["median", "tail"]);
  drawPlaces(state, points.at(-1));
  drawCalls(state.top);
  drawActivity(state);
}

async function refresh() {
  const answer = await fetch("state", { signal: AbortSignal.timeout(8000) })
    .then(async (response) => ({ ok: response.ok, text: await response.text() }))
    .catch(() => ({ ok: false, text: "this node does not answer; any other has the same page" }));
  setTimeout(refresh, EVERY_MS);
  document.querySelector("main").classList.toggle("stale", !answer.ok);
  if (answer.ok) take(JSON.parse(answer.text));
  else say("bad", answer.text);
}

refresh();
