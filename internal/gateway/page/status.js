// Identifiers come from users, so all text enters the document through textContent.

const OUTCOMES = ["committed", "rejected", "refused", "unknown", "aborted", "invalid"];
const MIN_PLOT_SPAN_MS = 30_000;
const MAX_SHARD_ROW_COUNT = 200;
const REQUEST_TIMEOUT_MS = 5000;

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en-US");
const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatMilliseconds = (value) => (value >= 1000 ? `${(value / 1000).toFixed(1)} s` : `${formatCompact(value)} ms`);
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

async function fetchJSON(path, body) {
  // A relative URL would inherit credentials in the page's URL, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const result = await response.json();
  if (!response.ok) throw new Error(result.message);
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
  getElement(id).replaceChildren(
    createRow(columns.map(([title, , className]) => createElement("th", title, className))),
    ...(body.length ? body : [createRow([createElement("td", emptyText, "muted")])]),
  );
}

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

let hotItems = [];

async function refreshTraffic() {
  const { samples, hot_items: items } = await fetchJSON("traffic.json");
  hotItems = items;
  if (!samples.length) return;
  const formatLatency = (value) => (value ? formatMilliseconds(value) : "–");
  getElement("committed-rate").textContent = formatCount(samples.at(-1).orders_per_second.committed);
  getElement("tail-latency").textContent = formatLatency(samples.at(-1).p99_ms);
  renderPlot("rate", samples, OUTCOMES.map((name) => ({ name, getValue: (sample) => sample.orders_per_second[name] })), formatCount);
  renderPlot("latency", samples, ["p50", "p99"].map((name) => ({ name, getValue: (sample) => sample[`${name}_ms`] || null })), formatLatency);
}

async function refreshItems() {
  const items = hotItems;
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

async function refreshCluster() {
  const cluster = await fetchJSON("v1/status");
  const { nodes, shards } = cluster;
  getElement("identity").textContent = `cluster ${cluster.cluster_id} · version ${cluster.cluster_version} · gateway ${location.host}`;
  getElement("live-nodes").textContent = `${nodes.filter((node) => node.live).length} / ${nodes.length}`;
  getElement("available-shards").textContent = `${shards.filter((shard) => !shard.error).length} / ${shards.length}`;
  getElement("lock-count").textContent = formatCount(cluster.lock_count);
  getElement("oldest-lock").textContent = cluster.lock_count === "0" ? "–" : formatMilliseconds(Number(cluster.oldest_lock_age_ms));

  getElement("upgrade-note").textContent = cluster.upgrade_blockers.join(" · ");
  const getMetadataRole = ({ address }) => (address === cluster.meta_leader ? "leader" : cluster.meta_voters.includes(address) ? "voter" : "");
  renderTable("nodes", nodes.toSorted((a, b) => a.live - b.live), [
    ["Address", (node) => node.address],
    ["State", (node) => (node.live ? node.state : "down")],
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
  return cluster.warnings;
}

const warningsBySource = new Map();

// Each source refreshes on its own, so the plots continue while the cluster does not answer.
async function pollSource(source, refresh, intervalMilliseconds) {
  for (;;) {
    warningsBySource.set(source, await refresh().then(
      (warnings) => warnings ?? [],
      (error) => [`The ${source} figures are out of date: ${error.message}`],
    ));
    const warnings = [...warningsBySource.values()].flat();
    getElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", warning)));
    if (warningsBySource.has("cluster")) {
      Object.assign(getElement("health"), warnings.length
        ? { textContent: "degraded", className: "badge bad" }
        : { textContent: "healthy", className: "badge good" });
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

pollSource("traffic", refreshTraffic, 1000);
pollSource("item", refreshItems, 1000);
pollSource("cluster", refreshCluster, 2000);
