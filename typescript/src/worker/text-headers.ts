// In the web's Headers each character stands for a byte, so "Zoë" in UTF-8 is read as "ZoÃ«", and
// "日本" cannot be set. A handler deals in text instead, as one in Java does. Since it may copy a value
// from any Headers to any other, all those of the process are changed.

import { isUtf8 } from "node:buffer";

/** A character for each byte of the text's UTF-8. */
export function bytesOf(text: string): string {
  return Buffer.from(text).toString("latin1");
}

export function textOf(kept: string): string {
  const bytes = Buffer.from(kept, "latin1");
  return isUtf8(bytes) ? bytes.toString() : kept;
}

export function keepTextInHeaders(): void {
  const { append, entries, get, getSetCookie, set } = Headers.prototype;
  function* texts(this: Headers): Generator<[string, string]> {
    for (const [name, kept] of entries.call(this)) {
      yield [name, textOf(kept)];
    }
  }
  const methods: ThisType<Headers> = {
    append(name: string, value: unknown) {
      append.call(this, name, bytesOf(String(value)));
    },
    set(name: string, value: unknown) {
      set.call(this, name, bytesOf(String(value)));
    },
    get(name: string) {
      const kept = get.call(this, name);
      return kept && textOf(kept);
    },
    getSetCookie() {
      return getSetCookie.call(this).map(textOf);
    },
    values() {
      return Array.from(this, ([, text]) => text).values();
    },
    forEach(visit: (text: string, name: string, all: Headers) => void, self?: unknown) {
      for (const [name, text] of this) {
        visit.call(self, text, name, this);
      }
    },
    entries: texts,
    [Symbol.iterator]: texts,
  };
  Object.assign(Headers.prototype, methods);
  Response.json = converting(Response.json, 1, withKeptHeaders);
  globalThis.Headers = converting(Headers, 0, keptHeaders);
  globalThis.Request = converting(Request, 1, withKeptHeaders);
  globalThis.Response = converting(Response, 1, withKeptHeaders);
  for (const type of [Headers, Request, Response]) {
    type.prototype.constructor = type;
  }
}

/** The same class or function, whose argument at this position is first converted. */
function converting<T extends Function>(
  original: T,
  at: number,
  convert: (given: any) => unknown,
): T {
  const converted = (args: unknown[]) =>
    args.map((each, i) => (i === at && each && typeof each === "object" ? convert(each) : each));
  return new Proxy(original, {
    apply: (target, self, args) => Reflect.apply(target, self, converted(args)),
    construct: (target, args, subclass) => Reflect.construct(target, converted(args), subclass),
  });
}

function keptHeaders(given: Iterable<Iterable<unknown>> | object): unknown[][] {
  return Array.from(
    Symbol.iterator in given ? given : Object.entries(given),
    (pair: Iterable<unknown>) => Array.from(pair, (part) => bytesOf(String(part))),
  );
}

/** The options may be another Request or Response, whose members cannot be copied by spreading. */
function withKeptHeaders(options: Record<PropertyKey, unknown>): object {
  const { headers } = options;
  const kept = headers && typeof headers === "object" ? keptHeaders(headers) : headers;
  return new Proxy(
    {},
    {
      get: (_, name) => (name === "headers" ? kept : options[name]),
      has: (_, name) => name in options,
    },
  );
}
