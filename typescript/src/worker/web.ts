// Carries the request and the response of an object's HTTP handler.

import { isUtf8 } from "node:buffer";
import { randomUUID } from "node:crypto";
import { Rejected, Violation } from "../errors.js";
import { parseArguments } from "../values/decode.js";
import { Misfit, Schemas } from "../values/schema.js";
import { Mismatch } from "./arguments.js";
import { rejectingUnlessCaught } from "./failures.js";
import type { Field } from "./frames.js";
import { bytesOf, keepTextInHeaders, textOf } from "./text-headers.js";

interface SentRequest {
  method: string;
  path: string;
  query: string;
  headers: [string, string][];
  body: string;
}

/**
 * The host has decided by the path as it was sent whether a request needs a token. A `URL` would
 * make another path of these, which might be a private one.
 */
const CHANGED_BY_A_URL = /\/(\.|%2e){1,2}(\/|$)|[\\#\p{Cc} ]/iu;

/**
 * Has the web's classes changed as soon as any code names one, which makes Node load them. A module
 * may extend one at its top level, so this cannot wait for the first request.
 */
export function adaptWebClassesOnFirstUse(): void {
  const originals = ["Headers", "Request", "Response"].map(
    (name) => [name, Object.getOwnPropertyDescriptor(globalThis, name)!] as const,
  );
  const adapted = () => {
    Object.defineProperties(globalThis, Object.fromEntries(originals));
    keepTextInHeaders();
    takeBigintsInJson();
    Object.assign(Request.prototype, STRICT_READERS);
    return globalThis;
  };
  for (const [name] of originals) {
    Object.defineProperty(globalThis, name, {
      configurable: true,
      get: (): unknown => Reflect.get(adapted(), name),
      set: (value) => {
        Reflect.set(adapted(), name, value);
      },
    });
  }
}

/** A request's `json()` may give a `bigint`, for which the plain `Response.json` would throw. */
function takeBigintsInJson(): void {
  const plain = Response.json;
  // Node 20 lacks JSON.rawJSON, so the digits pass as a string that no other can be mistaken for.
  const mark = randomUUID();
  const marked = new RegExp(`"${mark}(-?\\d+)"`, "g");
  Response.json = (data: unknown, init?: ResponseInit) => {
    const text = JSON.stringify(data, (_, it: unknown) =>
      typeof it === "bigint" ? mark + it : it,
    );
    return text === undefined
      ? plain(data, init)
      : new Response(text.replace(marked, "$1"), plain(null, init));
  };
}

export function requestIn(json: string): Request {
  const { method, path, query, headers, body } = JSON.parse(json) as SentRequest;
  if (CHANGED_BY_A_URL.test(path)) {
    throw new Mismatch("a path may have no segment '.' or '..', and no backslash");
  } else if (/^(TRACE|TRACK|CONNECT)$/i.test(method)) {
    throw new Mismatch(`a handler in TypeScript cannot take a ${method}`);
  }
  const url = `http://object${path}${query && "?"}${query}`;
  const request = new Request(url, {
    method,
    headers: headers.map(([name, bytes]) => [name, textOf(bytes)]),
    body: body === "" || method === "GET" ? null : Buffer.from(body, "base64"),
  });
  // A Request escapes some characters, which would break a signature over the query as it was sent.
  return Object.defineProperty(request, "url", { value: url });
}

/** A plain Request would put U+FFFD in place of the bytes that are not UTF-8, and round large integers. */
const STRICT_READERS: ThisType<Request> = {
  async text() {
    return utf8In(Buffer.from(await this.arrayBuffer()));
  },
  async json(): Promise<unknown> {
    return jsonIn(await this.text());
  },
  async formData() {
    const body = Buffer.from(await this.arrayBuffer());
    const type = this.headers.get("content-type") ?? "";
    const isUrlEncoded = /^application\/x-www-form-urlencoded/i.test(type);
    return formIn(isUrlEncoded ? inAscii(body) : body, this.headers);
  },
};

/** As an argument of type `Json` is read. */
function jsonIn(text: string): unknown {
  try {
    return new Schemas({}).readResult({}, parseArguments(text));
  } catch (error) {
    if (error instanceof SyntaxError) {
      throw malformed(error, "JSON");
    }
    throw error instanceof Misfit
      ? new Rejected("bad_body", error.describe("the body", "member"))
      : error;
  }
}

function malformed(error: Error, expected: string): Error {
  const reason = `the body is no ${expected}: ${error.message}`;
  return rejectingUnlessCaught(error, new Rejected("bad_body", reason));
}

/** Beside a bare "%", Node's parser keeps only the low byte of a character that is not escaped. */
function inAscii(form: Buffer): Buffer {
  const text = utf8In(form).replace(/\P{ASCII}+/gu, encodeURIComponent);
  for (const [escapes] of text.matchAll(/(?:%[\da-f]{2})+/gi)) {
    utf8In(Buffer.from(escapes.replaceAll("%", ""), "hex"));
  }
  return Buffer.from(text);
}

/** A file may hold any bytes, so only the parsed form shows whether its texts were UTF-8. */
async function formIn(body: Buffer, headers: Headers): Promise<FormData> {
  const parse = (bytes: Buffer) => new Response(bytes, { headers }).formData();
  const hasReplacement = (form: FormData) =>
    [...form]
      .flat()
      .some((part) => (typeof part === "string" ? part : part.name).includes("\ufffd"));
  const form = await parse(body).catch((error: unknown) => {
    throw error instanceof TypeError ? malformed(error, "form") : error;
  });
  if (hasReplacement(form)) {
    const withoutSentOnes = body
      .toString("latin1")
      .replaceAll(bytesOf("\ufffd"), "?")
      .replace(/%EF%BF%BD/gi, "?");
    if (hasReplacement(await parse(Buffer.from(withoutSentOnes, "latin1")))) {
      throw new Rejected("bad_body", "a text in the form is not UTF-8");
    }
  }
  return form;
}

function utf8In(bytes: Buffer): string {
  if (!isUtf8(bytes)) {
    throw new Rejected("bad_body", "the body is not UTF-8");
  }
  return new TextDecoder().decode(bytes);
}

export async function fieldsOfResponse(response: unknown): Promise<Field[]> {
  if (!(response instanceof Response)) {
    throw new Violation("onRequest must return a Response");
  }
  const body = Buffer.from(await response.arrayBuffer());
  const headers = [...response.headers].filter(([name]) => name !== SOURCE).flat();
  const source = response.headers.get(SOURCE)?.split(" ") ?? [];
  return [response.status, headers.map(bytesOf), body.toString("base64"), ...source];
}

/**
 * Says where a body will come from. A header survives the copies that middleware makes of a
 * response. Its name is random, so none that a handler passes on from a client can be taken for it.
 */
const SOURCE = `tenure-source-${randomUUID()}`;

export function streamedResponse(
  source: string,
  contentType: string,
  init?: ResponseInit,
): Response {
  const response = new Response(null, init);
  response.headers.set("content-type", contentType);
  response.headers.set(SOURCE, source);
  return response;
}
