// Looks one object up, and lists the objects of a type. Neither activates an object.
import { read } from "./admin.js";
import { badge, button, byId, element, facts, show } from "./dom.js";

const PAGE_SIZE = 20;

/** For each panel, its newest request. A slow answer to an older one must not replace it. */
const newest = new Map();

async function fill(id, makeContent) {
  newest.set(id, makeContent);
  const content = await makeContent().catch((error) => [element("p", "error", error.message)]);
  if (newest.get(id) === makeContent) {
    byId(id).replaceChildren(...content);
  }
}

function segment(text) {
  // A browser resolves these as folders, however they are escaped.
  if (text === "." || text === "..") {
    throw new Error(`A browser cannot ask for "${text}". Use curl --path-as-is.`);
  }
  return encodeURIComponent(text);
}

function quarantineOf(harm) {
  if (harm === null) return badge({ level: "good", word: "no" });
  const health =
    harm.quarantineSeconds > 0
      ? { level: "bad", word: `for ${harm.quarantineSeconds} s more` }
      : { level: "warn", word: "not now" };
  return element("span", "", badge(health), ` Strikes: ${harm.strikes}. ${harm.reason}`);
}

function lookUp(type, name) {
  return fill("object", async () => {
    const object = await read(`objects/${segment(type)}/${segment(name)}`);
    const title = element("h3", "", `${type}/${name}`);
    if (object.shard === null) {
      return [title, element("p", "muted", "No object has this name.")];
    }
    return [
      title,
      facts({
        Owner: object.owner ?? "none",
        Epoch: object.epoch,
        Home: object.home,
        Shard: object.shard,
        Quarantined: quarantineOf(object.harm),
      }),
    ];
  });
}

function list(type, prefix, after) {
  return fill("names", async () => {
    const query = new URLSearchParams({ prefix, after, limit: PAGE_SIZE });
    const { names, next } = await read(`objects/${segment(type)}?${query}`);
    return [
      ...names.map((name) => button("name", name, () => lookUp(type, name))),
      names.length === 0 ? element("p", "muted", "No objects match.") : "",
      next === null ? "" : button("secondary", "Next page", () => list(type, prefix, next)),
    ];
  });
}

byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  const [type, name] = [byId("type").value, byId("name").value];
  if (event.submitter.value === "list" || name === "") {
    show("object");
    list(type, name, "");
  } else {
    lookUp(type, name);
  }
});
