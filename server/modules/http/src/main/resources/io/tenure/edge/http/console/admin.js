// Uses the admin API of the node that served this page.

/** A node answers within about five seconds even if no coordinator does. */
const TIMEOUT_MS = 15_000;

/** It is never stored, because a proxy may serve other pages under this origin. */
let token = "";

export function useToken(text) {
  token = text.trim();
}

export const hasToken = () => token !== "";

/** Returns the JSON at this path. If the node refuses, the error has the HTTP `status`. */
export const read = (path, reviver) => send("GET", path, reviver);

export async function send(method, path, reviver) {
  const response = await fetch(`/v1/admin/${path}`, {
    method,
    headers: {
      // The node refuses the request if a proxy has changed its path, and so its object.
      "Tenure-Path": `/v1/admin/${path.split("?")[0]}`,
      ...(hasToken() && { Authorization: `Bearer ${token}` }),
    },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) {
    return JSON.parse(await response.text(), reviver);
  }
  const problem = await response.json().catch(() => ({}));
  const error = new Error(problem.detail ?? `the answer was HTTP ${response.status}`);
  throw Object.assign(error, { status: response.status });
}
