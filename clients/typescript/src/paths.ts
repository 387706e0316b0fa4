/** No proxy changes a path of these characters, unless it has an empty segment. */
const PLAIN_PATH = /^(\/[\w~-]+)+$/;

export function segment(text: string): string {
  if (text === "." || text === "..") {
    // However they are escaped, URL parsers resolve these, and the call would go somewhere else.
    throw new RangeError(`"${text}" cannot be part of a URL's path`);
  }
  return encodeURIComponent(text);
}

/**
 * Some proxies decode a path, merge its slashes and resolve its dots, which turns the name
 * "ann/../bob" into "bob". So a path that is at risk is repeated in a header, and the edge refuses
 * the request if the two differ.
 */
export function headersGuarding(path: string): Record<string, string> {
  return PLAIN_PATH.test(path) ? {} : { "Tenure-Path": path };
}

/** The same for a WebSocket, to which a browser can give subprotocols but no headers. */
export function subprotocolsGuarding(path: string): string[] {
  const escaped = encodeURIComponent(path).replaceAll("(", "%28").replaceAll(")", "%29");
  return PLAIN_PATH.test(path) ? [] : [`path.${escaped}`];
}
