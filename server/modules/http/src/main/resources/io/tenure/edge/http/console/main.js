// Polls the cluster's status, and asks for a token when the node wants one.
import { hasToken, read, useToken } from "./admin.js";
import { showCluster, verdictOn } from "./cluster.js";
import { badge, byId, show } from "./dom.js";
import { showTraffic } from "./traffic.js";

/** Nodes report to the coordinator once a second, so asking more often would show nothing new. */
const POLL_MS = 1000;
const UNAUTHENTICATED = 401;

const main = document.querySelector("main");
let latest;

async function poll() {
  try {
    if (!document.hidden) {
      showStatus(await read("status"));
    }
  } catch (error) {
    if (error.status === UNAUTHENTICATED) {
      askForToken();
      return;
    }
    main.classList.add("stale");
    show("verdict", badge({ level: "bad", word: "No answer from this node" }));
    show("source", `${error.message}. Still trying; any other node serves this page too.`);
  }
  setTimeout(poll, POLL_MS);
}

function showStatus(status) {
  latest = status;
  main.hidden = false;
  main.classList.remove("stale");
  show("verdict", badge(verdictOn(status)));
  const teller = status.live ? "the coordinator" : "the nodes themselves";
  show("source", `Map version ${status.mapVersion}, as told by ${teller}`);
  showTraffic(status);
  showCluster(status);
}

function askForToken() {
  main.hidden = true;
  show("verdict");
  show("source");
  show("sign-in-error", hasToken() ? "The node refused that token." : "");
  byId("sign-in").hidden = false;
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(byId("token").value);
  event.target.reset();
  event.target.hidden = true;
  poll();
});
byId("filter").addEventListener("input", () => showCluster(latest));
poll();
