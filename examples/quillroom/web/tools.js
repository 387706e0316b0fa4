// Turns the pointer's movements into edits of the board.
import { byId, COLORS, html } from "./dom.js";
import { newKey } from "./tenure-client.js";

/** A stroke is sent whole each time that it grows, so a long one is cut into several. */
const MOST_POINTS = 150;
const CURSOR_INTERVAL_MS = 40;
const ERASER_REACH = [-6, 0, 6];

export function startTools(board, onCursor) {
  const surface = byId("board");
  const { elements: choices } = byId("tools");
  addColorChoices();

  let drawing;
  const begin = (kind, point) => {
    // Keys sort by time, so later shapes lie on top.
    drawing = { id: newKey(), kind, color: choices.color.value, points: [point] };
  };
  const publish = () => {
    const { id, ...shape } = drawing;
    board.put(id, shape);
  };

  let cursor;
  let cursorTimer;
  const moveCursor = (point) => {
    cursor = point;
    cursorTimer ??= setTimeout(() => {
      cursorTimer = undefined;
      onCursor(cursor);
    }, CURSOR_INTERVAL_MS);
  };

  surface.onpointerdown = (event) => {
    const tool = choices.tool.value;
    if (event.button !== 0 || tool === "text") {
      return;
    }
    surface.setPointerCapture(event.pointerId);
    if (tool === "eraser") {
      erase(board, event);
    } else {
      begin(tool, pointOf(event));
      if (tool === "pen") {
        publish();
      }
    }
  };
  surface.onpointermove = (event) => {
    const point = pointOf(event);
    moveCursor(point);
    if (drawing) {
      const { kind, points } = drawing;
      drawing.points = kind === "pen" ? [...points, point] : [points[0], point];
      publish();
      if (drawing.points.length >= MOST_POINTS) {
        begin(kind, point);
      }
    } else if (choices.tool.value === "eraser" && event.buttons === 1) {
      erase(board, event);
    }
  };
  surface.onpointerup = surface.onpointercancel = () => (drawing = undefined);
  // The text field opens under the pointer, which has not left the board for that.
  surface.parentElement.onpointerleave = () => moveCursor(undefined);
  surface.onclick = (event) => {
    if (choices.tool.value === "text") {
      const shape = { kind: "text", color: choices.color.value, points: [pointOf(event)] };
      askForText(event, (text) => board.put(newKey(), { ...shape, text }));
    }
  };
}

function addColorChoices() {
  Object.entries(COLORS).forEach(([value, color], index) => {
    const input = { type: "radio", name: "color", value, ariaLabel: value, checked: index === 0 };
    const swatch = html("i", { style: `background: ${color}` });
    byId("tools").append(html("label", {}, html("input", input), swatch));
  });
}

function pointOf({ clientX, clientY }) {
  const toBoard = byId("board").getScreenCTM().inverse();
  const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(toBoard);
  return [Math.round(x), Math.round(y)];
}

function erase(board, { clientX, clientY }) {
  for (const dx of ERASER_REACH) {
    for (const dy of ERASER_REACH) {
      const id = document.elementFromPoint(clientX + dx, clientY + dy)?.dataset.id;
      if (id !== undefined) {
        return board.put(id, null);
      }
    }
  }
}

function askForText({ clientX, clientY }, then) {
  const entry = Object.assign(byId("text-entry"), { value: "", hidden: false });
  Object.assign(entry.style, { left: `${clientX}px`, top: `${clientY}px` });
  entry.focus();
  entry.onkeydown = ({ key }) => {
    entry.value = key === "Escape" ? "" : entry.value;
    if (key === "Enter" || key === "Escape") {
      entry.blur();
    }
  };
  entry.onblur = () => {
    entry.onblur = null;
    entry.hidden = true;
    if (entry.value.trim()) {
      then(entry.value);
    }
  };
}
