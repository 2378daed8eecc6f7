// Identifiers come from users, so all text enters the document through textContent.

const OUTCOMES = ["committed", "rejected", "refused", "unknown", "aborted", "invalid"];
const MIN_PLOT_SPAN_MS = 30_000;
const MAX_SHARD_ROW_COUNT = 200;
// It exceeds the gateway's own timeout, whose error names the cause.
const REQUEST_TIMEOUT_MS = 8000;
// During an outage the gateway takes 1 to 5 s to report it, so a status request that is open for longer ends "healthy".
const OVERDUE_REQUEST_MS = 750;
const STALE_FIGURES_MS = 4000;
// A summary is renewed after 2 s at the earliest, and two polls pass until it is shown.
const STALE_SALE_MS = 6000;
const FAILURE_SAMPLE_COUNT = 3;
// From these shares of failed orders on, the state is at best "degraded" and "failing".
const DEGRADED_SHARE = 0.01;
const FAILING_SHARE = 0.5;

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en-US");
const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatMilliseconds = (value) => (value >= 1000 ? `${(value / 1000).toFixed(1)} s` : `${formatCompact(value)} ms`);
const formatShare = (share) => (share > 0 && share < 0.001 ? "< 0.1%" : `${Math.floor(share * 1000) / 10}%`);
const formatBytes = (value) => `${formatCount(Number(value) / 2 ** 20)} MiB`;

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

class LoginError extends Error {}

async function fetchJSON(path, body) {
  // A relative URL would inherit credentials in the page's URL, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    // The gateway then omits the challenge for which the browser would open a login dialog.
    headers: { "X-Requested-With": "fetch" },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `the gateway gave no answer within ${REQUEST_TIMEOUT_MS / 1000} s` : "the gateway is unreachable");
  });
  const result = await response.json().catch(() => {
    throw new Error(`the gateway's address gave HTTP ${response.status} without a complete JSON body`);
  });
  if (!response.ok) throw new ([401, 403].includes(response.status) ? LoginError : Error)(result.message);
  return result;
}

// Each column is [title, getText, className]. A row for which isBad holds is highlighted.
function renderTable(id, rows, columns, { isBad = () => false, emptyText = "" } = {}) {
  const createRow = (cells, className) => {
    const row = createElement("tr", "", className);
    row.append(...cells);
    return row;
  };
  const body = rows.map((row) =>
    createRow(columns.map(([, getText, className]) => createElement("td", getText(row), className)), isBad(row) ? "bad" : ""));
  updateChildren(getElement(id), [
    createRow(columns.map(([title, , className]) => createElement("th", title, className))),
    ...(body.length ? body : [createRow([createElement("td", emptyText, "muted")])]),
  ]);
}

// updateChildren is replaceChildren that keeps unchanged nodes, and with them a text selection.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (child.hasChildNodes() && current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const setText = (id, text) => updateChildren(getElement(id), [document.createTextNode(text)]);

// roundAxisStep returns the smallest of 1, 2 or 5 times a power of ten that is at least value.
function roundAxisStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= value);
}

// Each series is {name, getValue}. A null value leaves a gap.
function renderPlot(name, samples, series, formatValue) {
  const svg = getElement(`${name}-plot`);
  const [left, right, top, bottom] = [40, svg.clientWidth - 4, 8, svg.clientHeight - 20];
  const endTime = samples.at(-1).unix_ms;
  const span = Math.max(endTime - samples[0].unix_ms, MIN_PLOT_SPAN_MS);
  const maximum = Math.max(4, ...series.flatMap(({ getValue }) => samples.map(getValue)));
  const step = roundAxisStep(maximum / 4);
  const stepCount = Math.ceil(maximum / step);
  const getX = (time) => right - ((endTime - time) / span) * (right - left);
  const getY = (value) => bottom - (value / (step * stepCount)) * (bottom - top);

  const shapes = [];
  for (let index = 0; index <= stepCount; index++) {
    const y = getY(index * step);
    shapes.push(createShape("line", { x1: left, x2: right, y1: y, y2: y }));
    shapes.push(createShape("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, formatCompact(index * step)));
  }
  for (const [fraction, anchor] of [[1, "start"], [0.5, "middle"], [0, "end"]]) {
    const time = endTime - fraction * span;
    shapes.push(createShape("text", { x: getX(time), y: bottom + 16, "text-anchor": anchor }, new Date(time).toLocaleTimeString("en-GB")));
  }
  for (const { name: seriesName, getValue } of series.toReversed()) {
    const values = samples.map(getValue);
    if (!values.some(Boolean)) continue;
    const commands = values.map((value, index) => {
      const point = `${getX(samples[index].unix_ms)},${getY(value)}`;
      return value === null ? "" : `${index && values[index - 1] !== null ? "" : `M${point}`}L${point}`;
    });
    shapes.push(createShape("path", { class: seriesName, d: commands.join("") }));
  }
  svg.replaceChildren(...shapes);
  getElement(`${name}-legend`).replaceChildren(...series.map(({ name: seriesName, getValue }) =>
    createElement("li", `${seriesName} ${formatValue(getValue(samples.at(-1)))}`, seriesName)));
}

// A rejection is an answer, and an invalid order is the caller's fault, so neither is a failure.
function countFailures(samples) {
  const sumRates = (outcome) => samples.reduce((sum, sample) => sum + sample.orders_per_second[outcome], 0);
  const total = OUTCOMES.reduce((sum, outcome) => sum + sumRates(outcome), 0);
  const [refused, unknown] = [sumRates("refused"), sumRates("unknown")];
  if (!total) return { failedShare: null, warnings: [] };
  const failedShare = (refused + unknown) / total;
  const warning = `[ORDERS_FAILING] ${formatShare(failedShare)} of this gateway's orders fail: ` +
    `${formatShare(refused / total)} are refused, and ${formatShare(unknown / total)} have an unknown outcome`;
  return { failedShare, warnings: failedShare >= DEGRADED_SHARE ? [warning] : [] };
}

// hotItems is null while the traffic figures are unavailable.
let hotItems = [];

async function refreshTraffic() {
  const { samples, hot_items: items } = await fetchJSON("traffic.json").catch((error) => {
    hotItems = null;
    throw error;
  });
  hotItems = items;
  if (!samples.length) return;
  const formatLatency = (value) => (value ? formatMilliseconds(value) : "–");
  getElement("committed-rate").textContent = formatCount(samples.at(-1).orders_per_second.committed);
  getElement("tail-latency").textContent = formatLatency(samples.at(-1).p99_ms);
  renderPlot("rate", samples, OUTCOMES.map((name) => ({ name, getValue: (sample) => sample.orders_per_second[name] })), formatCount);
  renderPlot("latency", samples, ["p50", "p99"].map((name) => ({ name, getValue: (sample) => sample[`${name}_ms`] || null })), formatLatency);
  const failures = countFailures(samples.slice(-FAILURE_SAMPLE_COUNT));
  getElement("failed-share").textContent = failures.failedShare === null ? "–" : formatShare(failures.failedShare);
  getElement("failed-share").classList.toggle("bad", failures.warnings.length > 0);
  return failures;
}

async function refreshItems() {
  const items = hotItems;
  if (!items) return clearFigures("item");
  const snapshot = items.length ? await fetchJSON("v1/snapshot:read", { item_ids: items.map((item) => item.item_id) }) : { items: [] };
  const stockByID = new Map(snapshot.items.map((item) => [item.item_id, item]));
  const formatField = (item, field) => (stockByID.has(item.item_id) ? formatCount(stockByID.get(item.item_id)[field]) : "not found");
  renderTable("items", items, [
    ["Item", (item) => item.item_id],
    ["Orders per second", (item) => (item.orders_per_second < 1 ? "< 1" : formatCount(item.orders_per_second)), "number"],
    ["Stock", (item) => (stockByID.get(item.item_id)?.stock === "0" ? "sold out" : formatField(item, "stock")), "number"],
    ["Supplied", (item) => formatField(item, "total_supplied"), "number"],
  ], { emptyText: "No recent orders." });
}

const SALE_CATEGORIES = ["held", "captured", "cancelled", "expired", "released", "refunded"];

// The gateway shares one summary among all viewers, and renews a large one less often. A failure is no warning about the cluster.
async function refreshSale() {
  const sale = await fetchJSON("sale.json").catch((error) => {
    if (error instanceof LoginError) throw error;
    return { error: error.message };
  });
  const age = sale.totals && `cluster, ${(sale.age_ms / 1000).toFixed(0)} s old`;
  setText("sale-note", [sale.sale_id, age].filter(Boolean).join(" · "));
  renderTable("sale", sale.totals ? SALE_CATEGORIES : [], [
    ["State", (category) => category],
    ["Units", (category) => formatCount(sale.totals[`${category}_units`]), "number"],
    ["Amount", (category) => formatCount(sale.totals[`${category}_amount`]), "number"],
  ], { emptyText: sale.error || (sale.sale_id ? "Waiting for the first summary." : "No order with a sale_id has reached this gateway.") });
  return { ageMs: sale.age_ms };
}

async function refreshCluster() {
  const cluster = await fetchJSON("v1/status");
  const { nodes, shards } = cluster;
  setText("identity", `cluster ${cluster.cluster_id} · version ${cluster.cluster_version} · gateway ${location.host}`);
  getElement("live-nodes").textContent = `${nodes.filter((node) => node.live).length} / ${nodes.length}`;
  getElement("available-shards").textContent = `${shards.filter((shard) => !shard.error).length} / ${shards.length}`;
  getElement("lock-count").textContent = formatCount(cluster.lock_count);
  getElement("oldest-lock").textContent = cluster.lock_count === "0" ? "–" : formatMilliseconds(Number(cluster.oldest_lock_age_ms));

  const getMetadataRole = ({ address }) => (address === cluster.meta_leader ? "leader" : cluster.meta_voters.includes(address) ? "voter" : "");
  renderTable("nodes", nodes.toSorted((a, b) => a.live - b.live), [
    ["Address", (node) => node.address],
    ["State", (node) => (node.live ? node.state : node.is_running ? "running, no heartbeat" : "down")],
    ["Zone", (node) => node.zone],
    ["Metadata", getMetadataRole],
    ["Version", (node) => node.version || "–", "number"],
    ["Replicas", (node) => node.replica_count, "number"],
    ["Leaders", (node) => node.leader_count, "number"],
  ], { isBad: (node) => !node.live });

  getElement("shard-note").textContent = shards.length > MAX_SHARD_ROW_COUNT ? `the first ${MAX_SHARD_ROW_COUNT}, unavailable ones first` : "";
  renderTable("shards", shards.toSorted((a, b) => Boolean(b.error) - Boolean(a.error)).slice(0, MAX_SHARD_ROW_COUNT), [
    ["ID", (shard) => shard.id],
    ["Table", (shard) => shard.table],
    ["Leader", (shard) => shard.error || shard.leader],
    ["Voters", (shard) => [...shard.voters, ...shard.learners.map((address) => `${address} (learner)`)].join(", ")],
    ["Size", (shard) => formatBytes(shard.size_bytes), "number"],
    ["Locks", (shard) => (shard.error ? "–" : formatCount(shard.lock_count)), "number"],
    ["Oldest lock", (shard) => (shard.lock_count === "0" ? "–" : formatMilliseconds(Number(shard.oldest_lock_age_ms))), "number"],
  ], { isBad: (shard) => shard.error });
  return { warnings: cluster.causes, isAvailable: shards.some((shard) => !shard.error) };
}

function clearFigures(source) {
  for (const element of document.querySelectorAll(`[data-source="${source}"]`)) element.textContent = element.tagName === "DD" ? "–" : "";
}

const BADGE_CLASSES = { healthy: "good", connecting: "", "no answer": "uncertain" };

// Replacing unchanged warnings would repeat the alert in a screen reader, and clear a text selection.
function renderHealth(state, warnings) {
  Object.assign(getElement("health"), { textContent: state, className: `badge ${BADGE_CLASSES[state] ?? "bad"}` });
  updateChildren(getElement("warnings"), warnings.map((warning) => createElement("li", warning)));
}

// result is that of the last refresh. figuresAt is the time of the figures that are shown, and
// requestedAt the start of the open refresh. outage describes the failures since the last success, and recoveredAt
// is the end of the last outage. Each is null if there is none.
const createSource = (maxAgeMs = STALE_FIGURES_MS) => ({ result: null, figuresAt: null, requestedAt: null, outage: null, recoveredAt: null, maxAgeMs });
const sources = { traffic: createSource(), item: createSource(), sale: createSource(STALE_SALE_MS), cluster: createSource() };
let wasTokenAccepted = false;
let isTokenRefused = false;

const getElapsed = (time) => (time === null ? 0 : performance.now() - time);
const isStale = (source) => getElapsed(source.figuresAt) > source.maxAgeMs;

function chooseState(warnings) {
  const { cluster, traffic } = sources;
  if (!cluster.result) return "connecting";
  if (!cluster.result.isAvailable) return "unavailable";
  if (traffic.result?.failedShare >= FAILING_SHARE) return "failing";
  if (warnings.length) return "degraded";
  return getElapsed(cluster.requestedAt) > OVERDUE_REQUEST_MS || isStale(cluster) || isStale(traffic) ? "no answer" : "healthy";
}

function renderResults() {
  if (isTokenRefused) return;
  // The warning of an unavailable cluster also explains why its items cannot be read. An item read fails sooner than
  // the status, and recovers later, so its error counts only between two successful status requests.
  const { traffic, item, cluster } = sources;
  const isItemErrorUnexplained = cluster.result?.isAvailable && cluster.figuresAt > item.outage?.startedAt &&
    item.outage.lastRequestAt > (cluster.recoveredAt ?? 0);
  const warnings = (isItemErrorUnexplained ? [traffic, item, cluster] : [traffic, cluster]).flatMap((source) => source.result?.warnings ?? []);
  renderHealth(chooseState(warnings), warnings);
  const formatAge = ({ figuresAt }) => (figuresAt === null ? "unavailable" : `${(getElapsed(figuresAt) / 1000).toFixed(1)} s old`);
  getElement("age").textContent = `cluster figures ${formatAge(cluster)} · traffic figures ${formatAge(traffic)}`;
  for (const element of document.querySelectorAll("[data-source]")) element.classList.toggle("stale", isStale(sources[element.dataset.source]));
}

// Reloading makes the browser ask for a token once.
function requestLogin(error) {
  if (isTokenRefused) return;
  isTokenRefused = true;
  for (const name of Object.keys(sources)) clearFigures(name);
  getElement("age").textContent = "";
  renderHealth("logged out", [`[LOGGED_OUT] Reload the page to log in again: ${error.message}`]);
  if (wasTokenAccepted) location.reload();
}

// Each source refreshes on its own, so the plots continue while the cluster does not answer.
// getDelay maps the duration of a refresh to the time until the next, both in milliseconds.
async function pollSource(name, refresh, getDelay) {
  const source = sources[name];
  while (!isTokenRefused) {
    source.requestedAt = performance.now();
    try {
      source.result = await refresh();
      if (source.outage) Object.assign(source, { outage: null, recoveredAt: performance.now() });
      source.figuresAt = source.requestedAt - (source.result?.ageMs ?? 0);
      wasTokenAccepted ||= name === "traffic" || name === "cluster"; // The others may succeed without an answer.
    } catch (error) {
      if (error instanceof LoginError) requestLogin(error);
      clearFigures(name);
      const warning = `[FIGURES_UNAVAILABLE] The ${name} figures are unavailable: ${error.message}`;
      source.result = { warnings: [warning], isAvailable: false };
      source.figuresAt = null;
      source.outage = { startedAt: source.outage?.startedAt ?? performance.now(), lastRequestAt: source.requestedAt };
    }
    const delay = getDelay(getElapsed(source.requestedAt));
    source.requestedAt = null;
    renderResults();
    await new Promise((resolve) => setTimeout(resolve, delay));
  }
}

pollSource("traffic", refreshTraffic, () => 500);
pollSource("item", refreshItems, () => 1000);
pollSource("sale", refreshSale, () => 1000);
// The status of a large cluster takes longer, and is requested less often.
pollSource("cluster", refreshCluster, (duration) => Math.min(Math.max(5 * duration, 250), 2000));
setInterval(renderResults, 100);
