// Runs an operator's read-only statement in one object's database.
import { read } from "./admin.js";
import { element } from "./dom.js";

/** Keeps each number as it was sent, since an integer of 64 bits does not fit into a double. */
const exactly = (_, value, context) =>
  typeof value === "number" ? (context?.source ?? String(value)) : value;

function cellOf(value) {
  if (value === null) return element("td", "muted", "NULL");
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return element("td", "", element("code", "", text));
}

function resultOf({ columns, rows, more }) {
  const headings = element("tr", "", ...columns.map((name) => element("th", "", name)));
  const lines = rows.map((row) => element("tr", "", ...row.map(cellOf)));
  return [
    element("table", "", element("thead", "", headings), element("tbody", "", ...lines)),
    element(
      "p",
      "muted",
      more ? `These are the first ${rows.length} rows.` : `Rows: ${rows.length}`,
    ),
  ];
}

/** The path is the object's, below the admin API. */
export function queryForm(path) {
  const statement = element("input", "");
  statement.ariaLabel = "SQL statement";
  statement.value = "SELECT name, sql FROM sqlite_schema";
  const run = element("button", "", "Run SQL");
  const result = element("div", "scrolls");
  const form = element("form", "fields", statement, run);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    run.disabled = true;
    const content = await read(
      `${path}/sql?${new URLSearchParams({ q: statement.value })}`,
      exactly,
    )
      .then(resultOf)
      .catch((error) => [element("p", "error", error.message)]);
    result.replaceChildren(...content);
    run.disabled = false;
  });
  return element("div", "", form, result);
}
