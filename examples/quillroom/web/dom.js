export const COLORS = {
  ink: "#22223b",
  violet: "#5b4be0",
  green: "#14855f",
  orange: "#d9730d",
  red: "#cf3550",
};

export const byId = (id) => document.getElementById(id);

/** Strings among the children become text, never markup, so other people's input is safe here. */
export function html(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function svg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** A person has the same colour on every page. */
export function colorOf(name) {
  const choices = Object.values(COLORS).slice(1);
  const sum = [...name].reduce((total, letter) => total + letter.codePointAt(0), 0);
  return choices[sum % choices.length];
}

export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Runs the task again and again. A failure is expected while nodes are down, and is skipped. */
export async function keepPolling(intervalMs, task) {
  for (;;) {
    await task().catch(() => {});
    await pause(intervalMs);
  }
}

export function showError(error) {
  byId("notice").textContent = error.message;
}
