// Carries the request and the response of an object's HTTP handler.

import { isUtf8 } from "node:buffer";
import { Rejected, Violation } from "../errors.js";
import { Mismatch } from "./arguments.js";
import type { Field } from "./frames.js";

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
    headers,
    body: body === "" || method === "GET" ? null : Buffer.from(body, "base64"),
  });
  // A Request escapes some characters, which would break a signature over the query as it was sent.
  return Object.defineProperty(withStrictText(request), "url", { value: url });
}

/** A plain Request would put U+FFFD in place of the bytes that are not UTF-8. */
function withStrictText(request: Request): Request {
  const text = async () => utf8In(Buffer.from(await request.arrayBuffer()));
  return Object.assign(request, {
    text,
    json: async (): Promise<unknown> => JSON.parse(await text()),
    clone: () => withStrictText(Request.prototype.clone.call(request)),
    async formData() {
      if (/^application\/x-www-form-urlencoded/i.test(request.headers.get("content-type") ?? "")) {
        for (const [escapes] of (await request.clone().text()).matchAll(/(?:%[\da-f]{2})+/gi)) {
          utf8In(Buffer.from(escapes.replaceAll("%", ""), "hex"));
        }
      }
      return Request.prototype.formData.call(request);
    },
  });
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
  return [response.status, [...response.headers].flat(), body.toString("base64")];
}
