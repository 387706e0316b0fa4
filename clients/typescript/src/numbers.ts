// The built-in JSON rounds integers beyond 2^53, writes -0 as 0, and refuses a bigint. So such a
// number passes through it as a marked string.

/** It is random, so that no string of the application's starts with it. */
const MARK = `#${crypto.getRandomValues(new Uint32Array(4)).join("#")}#`;
const MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.eE+-]*/g;

/** As `JSON.parse`, but an integer that a `number` would change becomes a `bigint`. */
export function parseExactly(text: string): unknown {
  if (!/\d{16}/.test(text)) {
    return JSON.parse(text);
  }
  let isInString = false;
  const marked = text.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    isInString = isInString !== (token === '"');
    return isInString || !needsBigInt(token) ? token : `"${MARK}${token}"`;
  });
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}

function needsBigInt(token: string): boolean {
  const value = Number(token);
  return /^-?\d{16,}$/.test(token) && (String(value) !== token || BigInt(value) !== BigInt(token));
}

/** What a replacer returns for a `bigint` or -0. The JSON must then go through `withoutMarks`. */
export function marked(value: bigint | "-0"): string {
  return MARK + value;
}

export function withoutMarks(json: string | undefined): string | undefined {
  return json?.replace(MARKED, "$1");
}
