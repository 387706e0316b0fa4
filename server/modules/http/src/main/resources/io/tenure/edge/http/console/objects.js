// Shows one object and its stored state, and lists the objects of a type. Only a query of
// its database activates it.
import { read, send } from "./admin.js";
import { badge, button, byId, element, facts, show, table } from "./dom.js";
import { queryForm } from "./sql.js";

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

const pathOf = (type, name) => `objects/${segment(type)}/${segment(name)}`;

function quarantineOf(harm) {
  if (harm === null) return badge({ level: "good", word: "no" });
  return harm.quarantineSeconds > 0
    ? badge({ level: "bad", word: `for up to ${harm.quarantineSeconds} s` })
    : badge({ level: "warn", word: "not now" });
}

function strikesOf(type, name, harm) {
  const failure = element("p", "error");
  const end = () =>
    send("DELETE", `${pathOf(type, name)}/quarantine`).then(
      () => lookUp(type, name),
      (error) => failure.replaceChildren(error.message),
    );
  return element(
    "div",
    "",
    element("p", "", `Strikes: ${harm.strikes}. ${harm.reason}`),
    button("", harm.quarantineSeconds > 0 ? "End quarantine" : "Forget strikes", end),
    failure,
  );
}

function searchForm(type, name, wanted) {
  const inputs = Object.entries({ field: "Field", key: "Key or index" }).map(([part, label]) =>
    Object.assign(element("input", ""), {
      name: part,
      placeholder: label,
      ariaLabel: label,
      value: wanted[part] ?? "",
    }),
  );
  const form = element("form", "fields", ...inputs, element("button", "secondary", "Find"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const given = [...new FormData(form)].filter(([, value]) => value !== "");
    showState(type, name, Object.fromEntries(given));
  });
  return form;
}

function showState(type, name, wanted) {
  return fill("state", async () => {
    const query = new URLSearchParams({ ...wanted, limit: PAGE_SIZE });
    const { entries, next } = await read(`${pathOf(type, name)}/state?${query}`);
    const columns = {
      Field: (entry) => element("span", "", entry.field, " ", element("i", "muted", entry.kind)),
      Key: (entry) => element("code", "", entry.key ?? ""),
      Value: (entry) => element("code", "", entry.value),
    };
    const more = () => showState(type, name, { ...wanted, from: next });
    return [
      next !== null || "field" in wanted ? searchForm(type, name, wanted) : "",
      entries.length > 0 ? table(columns, entries) : element("p", "muted", "Nothing is stored."),
      next === null ? "" : button("secondary", "More state", more),
      entries.some((entry) => entry.kind === "sql") ? queryForm(pathOf(type, name)) : "",
    ];
  });
}

export function lookUp(type, name) {
  show("state");
  showState(type, name, {});
  return fill("object", async () => {
    const object = await read(pathOf(type, name));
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
      object.harm === null ? "" : strikesOf(type, name, object.harm),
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
    fill("object", async () => []);
    fill("state", async () => []);
    list(type, name, "");
  } else {
    lookUp(type, name);
  }
});
