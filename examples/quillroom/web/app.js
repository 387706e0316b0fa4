// A room is three objects of the same name: a board, a chat and a counter.
// The query may choose the room, your name, and the region whose edge you use.
import { SharedBoard } from "./board.js";
import { startChat } from "./chat.js";
import { fetchNodes, startClusterPanel } from "./cluster.js";
import { byId, keepPolling, showError } from "./dom.js";
import { showPeople } from "./people.js";
import { showShape } from "./shapes.js";
import { Tenure } from "./tenure-client.js";
import { startTools } from "./tools.js";

const NAMES = ["Otter", "Heron", "Lynx", "Wren", "Badger", "Marten", "Finch", "Ibex", "Plover"];

const query = new URLSearchParams(location.search);
const room = query.get("room") || "lobby";
const name = query.get("name") || NAMES[Math.floor(Math.random() * NAMES.length)];
const region = query.get("region") || "a";

const edges = (await fetchNodes()).filter((node) => node.roles.includes("edge"));
edges.sort((one, other) => (other.region === region) - (one.region === region));
const tenure = new Tenure({
  edges: edges.map((edge) => edge.url),
  // Somebody is watching, so leave a silent edge soon, but never give up on their drawing.
  attemptTimeoutMs: 2_500,
  heartbeatMs: 1_000,
  timeoutMs: 30 * 60_000,
});

byId("room").textContent = `/ ${room}`;
const otherRegion = region === "c" ? "b" : "c";
byId("second-window").href = `?${new URLSearchParams({ room, region: otherRegion })}`;

let connectedEdge;
const board = new SharedBoard(tenure.object("board", room), {
  onShape: showShape,
  onPresence: showPeople,
  onConnection: (url) => (connectedEdge = edges.find((edge) => edge.url === url)),
  onError: showError,
});
board.setPresence({ name });
startTools(board, (cursor) => board.setPresence({ name, cursor }));
startChat(tenure.object("chat", room), name).catch(showError);
startClusterPanel(room, () => connectedEdge);

// A counter emits no events, so the page asks for its value.
const counter = tenure.object("counter", room);
let claps = { total: 0 };
async function showClaps(answer) {
  const before = claps;
  const total = await answer;
  // Of two requests that overlap, the one that is answered last may have the older total.
  if (claps === before || total > claps.total) {
    claps = { total };
    byId("claps").textContent = total;
  }
}
byId("applause").onclick = () => showClaps(counter.call("add", { by: 1 })).catch(showError);
keepPolling(1_000, () => showClaps(counter.read("get")));

keepPolling(200, async () => {
  const waitingSeconds = board.waitingMs() / 1_000;
  const isCalm = connectedEdge !== undefined && waitingSeconds < 0.7;
  byId("status").className = isCalm ? "calm" : "";
  byId("status").textContent = isCalm
    ? `Live through region ${connectedEdge.region}`
    : connectedEdge
      ? `Saving… ${waitingSeconds.toFixed(1)} s`
      : "Reconnecting…";
  byId("empty").hidden = !isCalm || byId("shapes").childElementCount > 0;
});
