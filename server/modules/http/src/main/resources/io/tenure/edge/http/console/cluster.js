// Draws the body of /v1/admin/status.
import { badge, byId, element, facts, formatted, show, table } from "./dom.js";

const MOST_ROWS = 50;
const SEVERITY = { good: 0, warn: 1, bad: 2 };
const KIND_ORDER = ["shard", "partition", "map"];

const good = (word) => ({ level: "good", word });
const warn = (word) => ({ level: "warn", word });
const bad = (word) => ({ level: "bad", word });

/** What a silent node last reported is no longer true, so it counts as nothing. */
const load = (node, field) => (node.alive ? node[field] : 0);
const total = (nodes, field) => nodes.reduce((sum, node) => sum + load(node, field), 0);

export function verdictOn(status) {
  if (!status.ok) return bad("Needs attention");
  if (status.problems.length > 0) return warn("Serving, with warnings");
  return status.complete ? good("Healthy") : warn("Still hearing from the nodes");
}

function healthOfNode(node, status) {
  if (node.state === "removed") return warn("removed");
  if (!node.alive) return bad(status.live ? `silent for ${node.silentSeconds} s` : "silent");
  if (node.troubledReplicas.some((replica) => replica.stuck)) return bad("replica stuck");
  if (node.state !== "serving") return warn(node.state);
  if (node.obstacle !== null) return warn("not ready");
  return node.detours > 0 ? warn("on a detour") : good("ready");
}

function healthOfGroup(group, nodesById) {
  const isAlive = (id) => nodesById.get(id)?.alive;
  const troubles = group.replicas
    .filter(isAlive)
    .flatMap((id) => nodesById.get(id).troubledReplicas)
    .filter((replica) => replica.group === group.id);
  const silent = group.replicas.filter((id) => !isAlive(id)).length;
  if (!group.founded) return warn("starting");
  if (silent >= 2) return bad(`${silent} replicas silent`);
  if (group.leader === null) return bad("no leader");
  if (group.kind === "shard" && !group.hosts.some(isAlive)) return bad("no host");
  if (troubles.some((replica) => replica.stuck)) return bad("replica stuck");
  if (silent > 0) return warn("1 replica silent");
  if (troubles.length > 0) return warn("replica waiting");
  if (group.leaving !== null) return warn(`moving off ${group.leaving}`);
  const transfer = group.shares?.transfer;
  if (transfer) return warn(`sending shares to shard ${transfer.to}`);
  return group.shares?.retiring ? warn("retiring") : good("healthy");
}

export function showCluster(status) {
  const nodesById = new Map(status.nodes.map((node) => [node.id, node]));
  const nodes = status.nodes
    .map((node) => ({ ...node, health: healthOfNode(node, status) }))
    .sort(
      (a, b) =>
        a.region.localeCompare(b.region) || a.id.localeCompare(b.id, "en", { numeric: true }),
    );
  const groups = status.groups
    .map((group) => ({ ...group, health: healthOfGroup(group, nodesById) }))
    .sort((a, b) => KIND_ORDER.indexOf(a.kind) - KIND_ORDER.indexOf(b.kind));

  const level = status.ok ? "warn" : "bad";
  show("problems", ...status.problems.map((problem) => element("li", level, problem)));
  const regions = [...new Set(nodes.map((node) => node.region))];
  show("regions", ...regions.map((region) => regionCard(region, nodes, groups)));
  showRows("nodes", nodes, (node) => [node.id, node.region, ...node.roles], {
    Node: (node) => node.id,
    Region: (node) => node.region,
    Roles: (node) => node.roles.join(", "),
    Health: (node) =>
      element("span", "", badge(node.health), " ", (node.alive && node.obstacle) || ""),
    "Cores used": (node) => load(node, "cores"),
    "Calls/s": (node) => load(node, "callsPerSecond"),
    "p99 wait, ms": (node) => node.waitMillis?.p99 ?? 0,
    Objects: (node) => load(node, "objects"),
    Shards: (node) => node.shards,
    Replicas: (node) => node.replicas,
    Leading: (node) => node.leading,
  });
  const replica = (id) => element("span", nodesById.get(id)?.alive ? "" : "silent", id);
  showRows("groups", groups, (group) => [nameOf(group), group.home, ...group.replicas], {
    Group: nameOf,
    Home: (group) => group.home,
    Health: (group) => badge(group.health),
    Leader: (group) => group.leader ?? "none",
    "Names, %": (group) => group.shares?.percent ?? "",
    MB: (group) => (group.shares?.bytes ? Math.round(group.shares.bytes / 1e6) : ""),
    Replicas: (group) => element("span", "replicas", ...group.replicas.map(replica)),
  });
}

const nameOf = (group) => `${group.kind} ${group.id}`;

function regionCard(region, allNodes, groups) {
  const nodes = allNodes.filter((node) => node.region === region && node.state !== "removed");
  const alive = nodes.filter((node) => node.alive).length;
  const isWell = nodes.every((node) => node.health.level === "good");
  const health = alive === 0 ? bad("down") : isWell ? good("healthy") : warn("degraded");
  return element(
    "section",
    "card",
    element("div", "heading", element("h2", "", `Region ${region}`), badge(health)),
    facts({
      "Nodes alive": `${alive} of ${nodes.length}`,
      "Calls/s": formatted(total(nodes, "callsPerSecond")),
      "Active objects": formatted(total(nodes, "objects")),
      "Home shards": groups.filter((group) => group.kind === "shard" && group.home === region)
        .length,
    }),
  );
}

/** Shows the rows that match the filter, the least healthy first. */
function showRows(id, all, wordsOf, columns) {
  const wanted = byId("filter").value.trim();
  const rows = all
    .filter((row) => wordsOf(row).some((word) => word.includes(wanted)))
    .sort((a, b) => SEVERITY[b.health.level] - SEVERITY[a.health.level]);
  const shown = rows.slice(0, MOST_ROWS);
  show(
    id,
    shown.length > 0 ? table(columns, shown) : "",
    shown.length < all.length
      ? element("p", "muted", `Showing ${shown.length} of ${all.length}.`)
      : "",
  );
}
