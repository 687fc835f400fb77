"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const STALE_DELAY_MS = 1500;
const MAX_NAMED_NODE_COUNT = 3;
const BUSIEST_PARTITION_COUNT = 8;

const compareNames = (left, right) =>
  left.name.localeCompare(right.name, "en", { numeric: true });
const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);
const formatNumber = new Intl.NumberFormat("en", { notation: "compact" }).format;
const formatRate = (rate) => (Number.isNaN(rate) ? "–" : formatNumber(rate));
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

// Strings among `children` become text nodes, so names are never parsed as markup.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function replaceChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function showVerdict(className, text) {
  Object.assign(document.getElementById("verdict"), { className, textContent: text });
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
    leaf.shedRate = getRate("shed_request_count");
  }
}

function formatLatency(leaves) {
  const rate = sumField(leaves, "requestRate");
  if (!rate) return "–";
  const milliseconds = sumField(leaves, "microsecondRate") / rate / 1000;
  return `${milliseconds.toFixed(milliseconds < 10 ? 2 : 0)} ms`;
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
  if (sumField(leaves, "copy_count") > 0) return ["healthy", "healthy"];
  return ["idle", ["spare", "witness"].includes(leaves[0].assignment) ? leaves[0].assignment : "empty"];
}

// Returns why `node` does not serve, or "" if it does.
function getNodeProblem(node) {
  if (!node.is_reachable) return "down";
  if (node.is_degraded) return "degraded";
  return node.assignment === "detached" ? "detached" : "";
}

function describeNodeProblems(nodes) {
  return ["down", "degraded"].map((problem) => {
    const names = nodes.filter((node) => getNodeProblem(node) === problem).map(({ name }) => name);
    const subject = names.length > MAX_NAMED_NODE_COUNT ? `${names.length} nodes` : names.join(", ");
    return subject && `${subject} ${problem}`;
  });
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
  replaceChildren(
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

function renderEvent(event) {
  const time = new Date(event.time_microseconds / 1000);
  return createElement(
    "li",
    "",
    createElement("time", "", time.toLocaleString("sv")),
    ` ${event.node && `${event.node}: `}${event.kind.replaceAll("_", " ")}`,
    createElement("small", "", event.detail),
  );
}

function renderReport(report, previous) {
  const seconds = report.sample_seconds - previous?.sample_seconds;
  addLeafRates(report, previous, seconds);
  report.pairs.forEach((leaves) => leaves.sort(compareNames));
  report.pairs.sort((left, right) => compareNames(left[0], right[0]));
  renderHeader(report);
  replaceChildren("pairs", report.pairs.map(renderPair));
  replaceChildren("aggregators", report.aggregators.sort(compareNames).map(renderAggregator));
  replaceChildren("partitions", renderBusiestPartitions(report, previous, seconds));
  replaceChildren("events", report.events.map(renderEvent));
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

refreshPage();
