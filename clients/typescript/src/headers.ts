// In the web's Headers each character stands for a byte. A handler reads and writes them as UTF-8.

export function headersInUtf8(given: RequestInit["headers"]): [string, string][] {
  const pairs: Iterable<Iterable<unknown>> =
    given && Symbol.iterator in given ? given : Object.entries(given ?? {});
  return Array.from(pairs, ([name, value]) => [String(name), bytesOf(String(value))]);
}

/**
 * Makes `headers.get` give text. Iteration still gives bytes, because that is how a server copies
 * the headers of a response that it passes on.
 */
export function withTextHeaders(response: Response): Response {
  const { headers } = response;
  const get = headers.get.bind(headers);
  const clone = response.clone.bind(response);
  headers.get = (name) => {
    const bytes = get(name);
    return bytes && textOf(bytes);
  };
  return Object.defineProperty(response, "clone", { value: () => withTextHeaders(clone()) });
}

function bytesOf(text: string): string {
  return Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join("");
}

/** What is not UTF-8, such as a proxy's header, stays as it is. */
export function textOf(bytes: string): string {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  const text = decoder.decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
  return bytesOf(text) === bytes ? text : bytes;
}
