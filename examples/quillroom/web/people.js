// Shows who is in the room, and their cursors. None of this is stored.
import { byId, colorOf, html, svg } from "./dom.js";
import { isPoint } from "./shapes.js";

const MOST_AVATARS = 8;
const cursors = new Map();

export function showPeople({ id: ownId, peers }) {
  const people = Object.entries(peers)
    .filter(([, data]) => typeof data?.name === "string" && data.name !== "")
    .map(([id, { name, cursor }]) => ({ id, name, cursor }))
    .sort((one, other) => one.name.localeCompare(other.name));
  byId("people").replaceChildren(...people.slice(0, MOST_AVATARS).map(avatar));

  const pointing = people.filter(({ id, cursor }) => id !== ownId && isPoint(cursor));
  for (const [id, element] of cursors) {
    if (!pointing.some((person) => person.id === id)) {
      element.remove();
      cursors.delete(id);
    }
  }
  for (const { id, name, cursor } of pointing) {
    if (!cursors.has(id)) {
      cursors.set(id, addCursor(name));
    }
    cursors.get(id).style.transform = `translate(${cursor[0]}px, ${cursor[1]}px)`;
  }
}

function avatar({ name }) {
  return html("li", { title: name, style: `background: ${colorOf(name)}` }, [...name][0]);
}

function addCursor(name) {
  const label = svg("text", { x: 23, y: 34 }, name);
  const arrow = svg("path", { d: "M0,0 L4,21 L9,12 L19,9 Z" });
  const cursor = svg("g", { color: colorOf(name) }, arrow, label);
  byId("cursors").append(cursor);
  const width = label.getComputedTextLength() + 18;
  label.before(svg("rect", { x: 14, y: 18, width, height: 23, rx: 11 }));
  return cursor;
}
