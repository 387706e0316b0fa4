// A shape is { kind, color, points: [[x, y], …] }, and has a text too if that is its kind.
import { byId, COLORS, svg } from "./dom.js";

const OUTLINES = new Map(
  Object.entries({
    pen(points) {
      // Curves through the midpoints round off the corners between samples.
      const curves = points.map(([x, y], index) => {
        const [nextX, nextY] = points[index + 1] ?? [x, y];
        return `Q${x},${y} ${(x + nextX) / 2},${(y + nextY) / 2}`;
      });
      return `M${points[0]} ${curves.join(" ")}`;
    },
    box: ([[x1, y1], [x2, y2] = [x1, y1]]) => `M${x1},${y1} H${x2} V${y2} H${x1} Z`,
    ellipse([[x1, y1], [x2, y2] = [x1, y1]]) {
      const arc = `A${Math.abs(x2 - x1) / 2},${Math.abs(y2 - y1) / 2} 0 0 0`;
      const middle = (y1 + y2) / 2;
      return `M${x1},${middle} ${arc} ${x2},${middle} ${arc} ${x1},${middle}`;
    },
    arrow([[x1, y1], [x2, y2] = [x1, y1]]) {
      const angle = Math.atan2(y2 - y1, x2 - x1);
      const barb = (turn) => [x2 - 18 * Math.cos(angle + turn), y2 - 18 * Math.sin(angle + turn)];
      return `M${x1},${y1} L${x2},${y2} M${barb(0.5)} L${x2},${y2} L${barb(-0.5)}`;
    },
  }),
);

const elements = new Map();

/** Shapes are stacked in the order of their ids, so that every page shows the same picture. */
export function showShape(id, shape, isSaved) {
  elements.get(id)?.remove();
  elements.delete(id);
  const element = draw(shape);
  if (element) {
    element.dataset.id = id;
    element.style.color = COLORS[shape.color];
    element.classList.toggle("unsaved", !isSaved);
    const above = [...byId("shapes").children].find((other) => other.dataset.id > id);
    byId("shapes").insertBefore(element, above ?? null);
    elements.set(id, element);
  }
}

/** A board holds any JSON that anybody puts there. What is not a shape is not drawn. */
function draw(shape) {
  const points = shape?.points;
  if (!Array.isArray(points) || points.length === 0 || !points.every(isPoint)) {
    return undefined;
  }
  if (shape.kind === "text" && typeof shape.text === "string") {
    return svg("text", { x: points[0][0], y: points[0][1] }, shape.text);
  }
  const outline = OUTLINES.get(shape.kind);
  return outline && svg("path", { class: shape.kind, d: outline(points) });
}

export function isPoint(point) {
  return Array.isArray(point) && point.length === 2 && point.every(Number.isFinite);
}
