"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const STALE_DELAY_MS = 1500;
const MAX_NAMED_NODE_COUNT = 3;
const BUSIEST_PARTITION_COUNT = 8;
const MAX_OBSERVED_EVENT_COUNT = 30;
// The plot's viewBox has these dimensions.
const PLOT_SECONDS = 300;
const PLOT_HEIGHT = 100;

// The outages that this page has seen. Without a master, the cluster records no events.
const observedEvents = [];
let latestReport;

const compareNames = (left, right) =>
  left.name.localeCompare(right.name, "en", { numeric: true });
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
const formatNumber = new Intl.NumberFormat("en", { notation: "compact" }).format;
const formatRate = (rate) => (Number.isNaN(rate) ? "–" : formatNumber(rate));
const formatPhase = (phase) => phase.replaceAll("_", " ");
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

// Strings among `children` become text nodes, so names are never parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// Makes the children of `parent` equal to `children`, and keeps the nodes that have not changed, so
// that a selection in them survives.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const present = parent.childNodes[index];
    if (!present) {
      parent.append(child);
    } else if (present.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(present, [...child.childNodes]);
    } else {
      present.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateElement(id, children) {
  updateChildren(document.getElementById(id), children);
}

function showVerdict(className, text) {
  Object.assign(document.getElementById("verdict"), { title: text, className });
  updateElement("verdict", [new Text(text)]);
}

// Gives each leaf its rates since `previous`. A counter that fell belongs to a restarted leaf.
// Without `previous` the rates are NaN.
function addLeafRates(report, previous, seconds) {
  const earlierLeaves = new Map(previous?.pairs.flat().map((leaf) => [leaf.name, leaf]));
  for (const leaf of report.pairs.flat()) {
    const earlier = earlierLeaves.get(leaf.name);
    const getRate = (field) =>
      (earlier?.is_reachable ? Math.max(0, leaf[field] - earlier[field]) : 0) / seconds;
    leaf.requestRate = getRate("request_count");
    leaf.microsecondRate = getRate("request_microseconds");
    leaf.replicationRate = getRate("replication_microseconds");
    leaf.shedRate = getRate("shed_request_count");
  }
}

function formatMicroseconds(microseconds) {
  const milliseconds = microseconds / 1000;
  return `${milliseconds.toFixed(milliseconds < 10 ? 2 : 0)} ms`;
}

function formatLatency(leaves) {
  const rate = sumField(leaves, "requestRate");
  if (!rate) return "–";
  return formatMicroseconds(
    (sumField(leaves, "microsecondRate") + sumField(leaves, "replicationRate")) / rate,
  );
}

function getPairState(leaves) {
  if (sumField(leaves, "unavailable_count") > 0) return ["unavailable", "unavailable"];
  if (sumField(leaves, "is_degraded") > 0) return ["degraded", "leaf degraded"];
  const target = leaves.find(
    (leaf) =>
      leaf.is_reachable && leaf.assignment === "member" && leaf.in_sync_count < leaf.copy_count,
  );
  if (target) {
    const fraction = target.rebuild_fraction;
    return ["rebuilding", `rebuilding ${Math.floor(fraction * 100)}%`, fraction];
  }
  if (sumField(leaves, "single_copy_count") > 0) return ["degraded", "single copy"];
  if (sumField(leaves, "shedRate") > 0) return ["degraded", "shedding load"];
  if (leaves.some((leaf) => !leaf.is_reachable)) return ["degraded", "leaf down"];
  if (leaves.some((leaf) => leaf.is_slow)) return ["degraded", "slow leaf"];
  if (sumField(leaves, "copy_count") > 0) return ["healthy", "healthy"];
  return ["idle", ["spare", "witness"].includes(leaves[0].assignment) ? leaves[0].assignment : "empty"];
}

// Returns what is wrong with `node`, or "".
function getNodeProblem(node) {
  if (!node.is_reachable) return "down";
  if (node.is_degraded) return "degraded";
  if (node.assignment === "detached") return "detached";
  return node.is_slow ? "slow" : "";
}

function describeNodeProblems(nodes) {
  return ["down", "degraded"].map((problem) => {
    const names = nodes.filter((node) => getNodeProblem(node) === problem).map(({ name }) => name);
    const subject = names.length > MAX_NAMED_NODE_COUNT ? `${names.length} nodes` : names.join(", ");
    return subject && `${subject} ${problem}`;
  });
}

function describeSlowLeaves(slowLeaves) {
  const texts = slowLeaves.slice(0, MAX_NAMED_NODE_COUNT).map(
    (leaf) =>
      `${leaf.name} is slow: ${formatMicroseconds(leaf.delay_microseconds)} instead of ` +
      `${formatMicroseconds(leaf.usual_delay_microseconds)}, mostly ${formatPhase(leaf.phase)}`,
  );
  const unnamedCount = slowLeaves.length - texts.length;
  return unnamedCount > 0 ? [...texts, `${unnamedCount} more slow`] : texts;
}

function renderPair(leaves) {
  const [className, label, rebuildFraction] = getPairState(leaves);
  const createLine = (lineClass, ...texts) =>
    createElement("div", lineClass, ...texts.map((text) => createElement("span", "", text)));
  const card = createElement(
    "article",
    `pair ${className}`,
    ...leaves.map((leaf) =>
      getNodeProblem(leaf)
        ? createLine("down", leaf.name, getNodeProblem(leaf))
        : createLine("", leaf.name, leaf.primary_count),
    ),
    createLine("", `${formatRate(sumField(leaves, "requestRate"))}/s`, formatLatency(leaves)),
    createLine("state", label),
  );
  card.title = leaves.map((leaf) => `${leaf.name} (${leaf.assignment})`).join(" and ");
  if (rebuildFraction !== undefined) {
    card.append(Object.assign(createElement("progress", ""), { value: rebuildFraction }));
  }
  return card;
}

function renderHeader(report) {
  const master = report.aggregators.find((node) => node.is_master);
  const unavailable = report.unavailable_partition_count;
  const singleCopy = report.single_copy_partition_count;
  const leaves = report.pairs.flat();
  const problems = [
    unavailable > 0 && `${formatCount(unavailable, "partition")} unavailable`,
    singleCopy > 0 && `${formatCount(singleCopy, "partition")} on a single copy`,
    !master && "no master",
    sumField(leaves, "shedRate") > 0 && "leaves refuse requests",
    ...describeNodeProblems([...report.aggregators, ...leaves]),
    ...describeSlowLeaves(report.latency.slow_leaves),
  ].filter(Boolean);
  showVerdict(
    unavailable > 0 ? "unavailable" : problems.length > 0 ? "degraded" : "healthy",
    problems.join("; ") || "All partitions serve with two copies",
  );
  const countReachable = (nodes) => `${sumField(nodes, "is_reachable")} / ${nodes.length}`;
  const figures = {
    "Requests/s": formatRate(sumField(leaves, "requestRate")),
    "Mean latency": formatLatency(leaves),
    "Shed/s": formatRate(sumField(leaves, "shedRate")),
    Leaves: countReachable(leaves),
    Aggregators: countReachable(report.aggregators),
    Partitions: report.partitions.length,
    Master: master?.name ?? "none",
    "Survives the loss of any zone": report.critical_failure_domains.length === 0 ? "yes" : "no",
    Updated: new Date().toLocaleTimeString("sv"),
  };
  updateElement(
    "summary",
    Object.entries(figures).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
    ),
  );
}

function renderAggregator(node) {
  const problem = getNodeProblem(node);
  const state = { down: "unavailable", degraded: "degraded" }[problem] ?? "healthy";
  const notes = [node.is_master && "master", problem].filter(Boolean).join(", ");
  const suffix = notes && ` (${notes})`;
  return createElement("span", node.is_master ? `${state} master` : state, node.name + suffix);
}

function renderBusiestPartitions(report, previous, seconds) {
  return report.partitions
    .map(([primary, count], id) => {
      const [earlierPrimary, earlierCount] = previous?.partitions[id] ?? [];
      return { id, primary, rate: primary === earlierPrimary ? (count - earlierCount) / seconds : 0 };
    })
    .filter(({ rate }) => rate > 0)
    .sort((left, right) => right.rate - left.rate)
    .slice(0, BUSIEST_PARTITION_COUNT)
    .map(({ id, primary, rate }) =>
      createElement(
        "tr",
        "",
        ...[id, primary, formatRate(rate)].map((text) => createElement("td", "", text)),
      ),
    );
}

// Returns 1, 2 or 5 times a power of ten.
function roundUpAxisLimit(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].find((factor) => factor * unit >= value) * unit;
}

// Each row of `totals` has a count, and then the microseconds of each phase.
function computePhaseMeans(totals, phases) {
  const sumColumn = (index) => totals.reduce((sum, row) => sum + row[index], 0);
  return phases.map((phase, index) => sumColumn(index + 1) / (sumColumn(0) || 1));
}

function renderLatency({ phases, intervals }) {
  const classes = new FormData(document.getElementById("statement-class")).get("class").split(" ");
  const selectTotals = (interval) => classes.map((name) => interval[name]).filter(Boolean);
  const bars = intervals.map((interval, index) => {
    const age = interval.age_milliseconds;
    const startAge = intervals[index - 1]?.age_milliseconds ?? age + 1000;
    let height = 0;
    const tops = computePhaseMeans(selectTotals(interval), phases).map((mean) => (height += mean));
    return { left: PLOT_SECONDS - startAge / 1000, right: PLOT_SECONDS - age / 1000, tops, height };
  });
  const limit = roundUpAxisLimit(Math.max(100, ...bars.map((bar) => bar.height)));
  // Each area reaches down to zero, and the areas of the earlier phases cover its lower part.
  const areas = phases.map((phase, index) => {
    const area = document.createElementNS("http://www.w3.org/2000/svg", "path");
    const steps = bars.map(
      (bar) => `V${(PLOT_HEIGHT * (1 - bar.tops[index] / limit)).toFixed(1)}H${bar.right.toFixed(1)}`,
    );
    area.setAttribute("class", phase);
    area.setAttribute("d", `M${bars[0]?.left ?? 0} ${PLOT_HEIGHT}${steps.join("")}V${PLOT_HEIGHT}Z`);
    return area;
  });
  updateElement("latency-plot", areas.reverse());
  updateElement(
    "latency-axis",
    [limit, limit / 2, 0].map((value) => createElement("span", "", `${value / 1000} ms`)),
  );
  const means = computePhaseMeans(intervals.flatMap(selectTotals), phases);
  updateElement(
    "latency-legend",
    phases.map((phase, index) =>
      createElement(
        "li",
        phase,
        createElement("span", "", formatPhase(phase)),
        createElement("span", "", formatMicroseconds(means[index])),
      ),
    ),
  );
}

function observeOutages(report, previous) {
  const hasMaster = (state) => state.aggregators.some((node) => node.is_master);
  const countUnavailable = (state) => state?.unavailable_partition_count ?? 0;
  const addEvent = (kind) =>
    observedEvents.unshift({
      time_microseconds: Date.now() * 1000,
      node: "",
      kind,
      detail: "seen by this page",
    });
  const hadMaster = !previous || hasMaster(previous);
  if (hasMaster(report) !== hadMaster) addEvent(hadMaster ? "no master" : "a master answers again");
  if (countUnavailable(report) > 0 !== countUnavailable(previous) > 0) {
    const count = countUnavailable(report);
    addEvent(count > 0 ? `${formatCount(count, "partition")} unavailable` : "all partitions serve");
  }
  observedEvents.splice(MAX_OBSERVED_EVENT_COUNT);
}

function renderEvent(event) {
  const time = new Date(event.time_microseconds / 1000);
  // Such an event has a detail only if the node has returned with an empty disk.
  const isFormerDirectory = event.kind === "node_removed" && event.detail;
  const kind = isFormerDirectory ? "former data directory forgotten" : event.kind;
  return createElement(
    "li",
    "",
    createElement("time", "", time.toLocaleString("sv")),
    ` ${event.node && `${event.node}: `}${kind.replaceAll("_", " ")}`,
    createElement("small", "", isFormerDirectory ? "" : event.detail),
  );
}

function renderReport(report, previous) {
  const seconds = report.sample_seconds - previous?.sample_seconds;
  addLeafRates(report, previous, seconds);
  const slowNames = new Set(report.latency.slow_leaves.map(({ name }) => name));
  for (const leaf of report.pairs.flat()) leaf.is_slow = slowNames.has(leaf.name);
  report.pairs.forEach((leaves) => leaves.sort(compareNames));
  report.pairs.sort((left, right) => compareNames(left[0], right[0]));
  renderHeader(report);
  renderLatency(report.latency);
  updateElement("pairs", report.pairs.map(renderPair));
  updateElement("aggregators", report.aggregators.sort(compareNames).map(renderAggregator));
  updateElement("partitions", renderBusiestPartitions(report, previous, seconds));
  observeOutages(report, latestReport);
  const events = [...report.events, ...observedEvents];
  events.sort((left, right) => right.time_microseconds - left.time_microseconds);
  updateElement("events", events.map(renderEvent));
  latestReport = report;
}

function showStaleness() {
  showVerdict("unavailable", "This aggregator does not answer; the figures are out of date");
  document.body.classList.add("stale");
}

async function refreshPage(previous) {
  let report;
  const staleTimer = setTimeout(showStaleness, STALE_DELAY_MS);
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    report = await (await fetch("status.json", { signal })).json();
  } catch {
    showStaleness();
  }
  clearTimeout(staleTimer);
  const isNew = report?.sample_seconds !== previous?.sample_seconds;
  if (report && (isNew || document.body.classList.contains("stale"))) {
    document.body.classList.remove("stale");
    renderReport(report, previous);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS, report);
}

document.getElementById("statement-class").addEventListener("change", () => {
  if (latestReport) renderLatency(latestReport.latency);
});
refreshPage();
