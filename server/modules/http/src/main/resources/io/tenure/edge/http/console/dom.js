// Clients choose the names that this page shows, so strings only ever become text nodes.

export const byId = (id) => document.getElementById(id);

/** Makes an element. Its children are other elements, or values that are shown as text. */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function button(className, label, onClick) {
  const made = element("button", className, label);
  made.addEventListener("click", onClick);
  return made;
}

/** The level is "good", "warn" or "bad". */
export const badge = ({ level, word }) => element("span", `badge ${level}`, word);

/** Shows an object's keys and values as a description list. */
export function facts(values) {
  const pair = ([term, value]) =>
    element("div", "", element("dt", "", term), element("dd", "", value));
  return element("dl", "", ...Object.entries(values).map(pair));
}

export const formatted = (number) => number.toLocaleString("en", { maximumFractionDigits: 1 });

/** The columns map each heading to a function that gives a row's cell. Numbers align right. */
export function table(columns, rows) {
  const cell = (tag, value, shown) =>
    element(tag, typeof value === "number" ? "number" : "", shown);
  const data = (value) => cell("td", value, typeof value === "number" ? formatted(value) : value);
  const headings = Object.entries(columns).map(([heading, of]) => cell("th", of(rows[0]), heading));
  const lines = rows.map((row) =>
    element("tr", "", ...Object.values(columns).map((of) => data(of(row)))),
  );
  return element(
    "table",
    "",
    element("thead", "", element("tr", "", ...headings)),
    element("tbody", "", ...lines),
  );
}

/** Leaves content that is unchanged in place, so that a selection in it survives a refresh. */
export function show(id, ...children) {
  const current = byId(id);
  const next = current.cloneNode();
  next.append(...children);
  if (!next.isEqualNode(current)) {
    current.replaceChildren(...next.childNodes);
  }
}
