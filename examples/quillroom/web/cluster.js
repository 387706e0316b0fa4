// Shows which node owns the board, and lets you harm nodes. Only ./tenure dev has the /dev paths.
import { byId, html, keepPolling } from "./dom.js";

const ACTIONS = { running: ["freeze", "kill"], frozen: ["thaw"], dead: ["restart"], starting: [] };

export async function fetchNodes() {
  return (await fetch("/dev/nodes")).json();
}

export function startClusterPanel(room, connectedEdge) {
  let placement = {};
  let harm;
  let shown;

  keepPolling(300, async () => {
    const url = `${connectedEdge().url}/v1/admin/objects/board/${encodeURIComponent(room)}`;
    const latest = await (await fetch(url, { signal: AbortSignal.timeout(1_000) })).json();
    if (!latest.owner) {
      return;
    }
    placement = latest;
    const owner = html("b", {}, latest.owner);
    byId("owner").replaceChildren("The board lives on ", owner, `, in epoch ${latest.epoch}.`);
    if (harm && harm.node !== latest.owner) {
      const seconds = ((performance.now() - harm.atMs) / 1_000).toFixed(1);
      byId("notice").textContent =
        `${latest.owner} took over from ${harm.node} after ${seconds} s.`;
      harm = undefined;
    }
  });

  const act = async (node, action) => {
    const response = await fetch(`/dev/nodes/${node}/${action}`, { method: "POST" });
    const harmsOwner = response.ok && node === placement.owner && ACTIONS.running.includes(action);
    harm = harmsOwner ? { node, atMs: performance.now() } : undefined;
    byId("notice").textContent = !response.ok
      ? await response.text()
      : harmsOwner
        ? "Keep drawing. Its lease has to run out before another node takes over."
        : "Kill or freeze the owner while you draw.";
  };

  keepPolling(300, async () => {
    const nodes = await fetchNodes();
    const view = JSON.stringify([nodes, placement.owner, connectedEdge()?.id]);
    // Replacing a button in the middle of a click would lose the click.
    if (view !== shown) {
      shown = view;
      const isWhole = nodes.every((node) => node.state === "running");
      const rows = nodes.map((node) =>
        row(node, placement.owner, connectedEdge()?.id, isWhole, act),
      );
      byId("nodes").replaceChildren(...rows);
    }
  });
}

function row({ id, region, state }, owner, edge, isWhole, act) {
  const isRunning = state === "running";
  const facts = [!isRunning && state, id === owner && "owner", id === edge && "your edge"];
  const detail = facts.filter(Boolean).join(" · ") || `region ${region}`;
  const buttons = ACTIONS[state].map((action) => {
    const label = action[0].toUpperCase() + action.slice(1);
    const disabled = isRunning && !isWhole;
    const onclick = () => act(id, action);
    return html("button", { ariaLabel: `${label} ${id}`, disabled, onclick }, label);
  });
  const className = isRunning && id === owner ? "owner" : state;
  const text = html("div", {}, html("b", {}, id), html("small", {}, detail));
  return html("li", { className }, text, ...buttons);
}
