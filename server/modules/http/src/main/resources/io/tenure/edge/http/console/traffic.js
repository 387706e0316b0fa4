// Draws the live rates and waits, the hottest objects and the busiest methods.
import { button, byId, element, formatted, show, table } from "./dom.js";
import { lookUp } from "./objects.js";

const CHART_MS = 120_000;

/** For each chart, its samples of the last two minutes. */
const histories = { rate: [], wait: [] };

/** Adds a value to a chart, whose view box is 100 by 100, and returns the chart's peak. */
function plot(chart, value) {
  const now = Date.now();
  const kept = histories[chart].filter((sample) => now - sample.at <= CHART_MS);
  const samples = (histories[chart] = [...kept, { at: now, value }]);
  const peak = Math.max(...samples.map((sample) => sample.value));
  const x = (sample) => 100 - (100 * (now - sample.at)) / CHART_MS;
  const y = (sample) => 98 - (94 * sample.value) / Math.max(peak, 1);
  const line = samples.map((sample) => `${x(sample)},${y(sample)}`).join(" ");
  byId(`${chart}-line`).setAttribute("points", line);
  byId(`${chart}-area`).setAttribute("points", `${x(samples[0])},100 ${line} 100,100`);
  return peak;
}

const RANKINGS = {
  calls: {
    list: "hottestObjects",
    columns: { "Calls/s": (rate) => rate.callsPerSecond },
    empty: "No calls just now.",
  },
  cpu: {
    list: "costliestObjects",
    columns: { "ms/s": (cost) => cost.millisPerSecond },
    empty: "No object's code takes much time just now.",
  },
  size: {
    list: "largestObjects",
    columns: { MiB: (size) => Math.round(size.bytes / 2 ** 20) },
    empty: "No object is large.",
  },
};

function showRanking(id, rows, { columns, empty }, heading, label) {
  const all = { [heading]: (row) => label(row.name), ...columns };
  show(id, rows.length > 0 ? table(all, rows) : element("p", "muted", empty));
}

function objectLink(object) {
  const slash = object.indexOf("/");
  return button("link", object, () => lookUp(object.slice(0, slash), object.slice(slash + 1)));
}

export function showTraffic({ nodes, traffic }) {
  const rate = nodes.reduce((sum, node) => sum + (node.alive ? node.callsPerSecond : 0), 0);
  show("rate", formatted(rate));
  show("rate-peak", `peak ${formatted(plot("rate", rate))}`);
  const trouble = (perSecond, word) =>
    element("span", perSecond > 0 ? "error" : "", `${formatted(perSecond)} ${word}`);
  show(
    "outcomes",
    trouble(traffic.refusedPerSecond, "refused"),
    ", ",
    trouble(traffic.failedPerSecond, "failed"),
  );

  const waits = traffic.waitMillis;
  show("wait", waits === null ? "none" : `${formatted(waits.p99)} ms`);
  show("median", waits === null ? "" : `median ${formatted(waits.p50)} ms`);
  show("wait-peak", `peak ${formatted(plot("wait", waits?.p99 ?? 0))} ms`);

  // The order changes every second, so the list stands still for somebody who is about to click.
  if (!byId("hottest").matches(":hover, :has(:focus-visible)")) {
    const ranking = RANKINGS[byId("hottest-by").value];
    showRanking("hottest", traffic[ranking.list], ranking, "Object", objectLink);
  }
  showRanking("methods", traffic.busiestMethods, RANKINGS.calls, "Method", (name) => name);
}
