import { expect, test } from "vitest";
import { endingFor } from "../dist/worker/failures.js";
import { adaptWebClassesOnFirstUse, fieldsOfResponse, requestIn } from "../dist/worker/web.js";

adaptWebClassesOnFirstUse();
class Page extends Response {}

const asBytes = (text: string) => Buffer.from(text).toString("latin1");

function posting(
  text: string,
  encoding: BufferEncoding,
  type = "application/x-www-form-urlencoded",
): Request {
  const headers = [
    ["content-type", type],
    ["x-name", asBytes("Zoë 日本")],
  ];
  const body = Buffer.from(text, encoding).toString("base64");
  return requestIn(JSON.stringify({ method: "POST", path: "/", query: "", headers, body }));
}

test.for(["text", "json", "formData"] as const)("%s() refuses what is not UTF-8", async (read) => {
  const request = posting('"Zoë"', "latin1");

  await expect(request.clone()[read]()).rejects.toMatchObject({ code: "bad_body" });
  await expect(request[read]()).rejects.toMatchObject({ code: "bad_body" });
});

test("a form's escapes must be UTF-8 too", async () => {
  await expect(posting("a=Zo%EB", "utf8").formData()).rejects.toMatchObject({ code: "bad_body" });
});

test("a body in UTF-8 arrives whole", async () => {
  expect(await posting("Zoë\ufffd", "utf8").text()).toBe("Zoë\ufffd");
  expect(await posting('\ufeff"Zoë"', "utf8").json()).toBe("Zoë");
  expect((await posting("a=Zo%C3%AB+1", "utf8").formData()).get("a")).toBe("Zoë 1");
});

test.for(["Скидка 50% на a", "Café 50% off", "%é%4é😀%"])(
  "a form with a bare percent sign keeps %s",
  async (text) => {
    expect((await posting(`a=${text}%20b`, "utf8").formData()).get("a")).toBe(`${text} b`);
  },
);

test("json() keeps every digit of a whole number", async () => {
  const body = '{"id":9007199254740993,"more":[9007199254740993.0,7,0.5]}';

  expect(await posting(body, "utf8").json()).toEqual({
    id: 9007199254740993n,
    more: [9007199254740993n, 7, 0.5],
  });
});

test("Response.json() sends back every digit that json() has read", async () => {
  const body = '{"id":9007199254740993,"more":[-9007199254740993,"7",0.5]}';
  const init = { status: 201, headers: { "x-name": "Zoë 日本" } };

  const response = Response.json(await posting(body, "utf8").json(), init);

  expect(await fieldsOfResponse(response)).toEqual([
    201,
    ["content-type", "application/json", "x-name", asBytes("Zoë 日本")],
    Buffer.from(body).toString("base64"),
  ]);
  expect(() => Response.json(undefined)).toThrow(TypeError);
});

test("a copy of a request reads its body as strictly", async () => {
  const copy = new Request("http://a", posting("9007199254740993", "utf8"));

  expect(await copy.json()).toBe(9007199254740993n);
  await expect(new Request(posting("Zoë", "latin1")).text()).rejects.toMatchObject({
    code: "bad_body",
  });
});

function multipart(disposition: string, content: string): Promise<FormData> {
  const body = `--b\r\nContent-Disposition: form-data; ${disposition}\r\n\r\n${content}\r\n--b--\r\n`;
  return posting(body, "latin1", "multipart/form-data; boundary=b").formData();
}

test.for([
  ['name="a"', "Zoë"],
  ['name="a"', `${asBytes("\ufffd")}ë`],
  ['name="Zoë"', "a"],
  ['name="a"; filename="Zoë"', "a"],
] as const)(
  "a multipart form with %s and %s in Latin-1 is refused",
  async ([disposition, content]) => {
    await expect(multipart(disposition, content)).rejects.toMatchObject({ code: "bad_body" });
  },
);

test("a multipart form keeps its text in UTF-8, and any bytes of a file", async () => {
  const file = (await multipart(asBytes('name="a"; filename="Zoë"'), "\xff")).get("a") as File;

  expect([file.name, ...new Uint8Array(await file.arrayBuffer())]).toEqual(["Zoë", 255]);
  expect((await multipart('name="a"', asBytes("Zoë\ufffd"))).get("a")).toBe("Zoë\ufffd");
});

test("a header is text, however it is read or copied", () => {
  const request = posting("", "utf8");

  for (const { headers } of [
    request,
    request.clone(),
    new Request(request),
    new Request(request, { method: "PUT" }),
    new Request("http://a", request),
  ]) {
    expect(headers.get("x-name")).toBe("Zoë 日本");
    expect([...new Headers(headers).values()]).toContain("Zoë 日本");
  }
});

test.for(["Zoë", "日本"])("a response's header %s is sent as UTF-8", async (text) => {
  const options = { status: 201, headers: { a: text } };
  const changed = new Response(null, { status: 201 });
  changed.headers.set("a", text);

  for (const response of [
    new Response("", options),
    new Page("", options),
    Response.json(1, options),
    changed,
    new Response("", changed),
  ]) {
    expect(await fieldsOfResponse(response)).toEqual([
      201,
      expect.arrayContaining([asBytes(text)]),
      expect.any(String),
    ]);
  }
});

test.for([
  ["json", '{"a":', "application/json", SyntaxError],
  ["json", "", "application/json", SyntaxError],
  ["formData", "--b\r\nbroken", "multipart/form-data; boundary=b", TypeError],
  ["formData", "a=1", "text/plain", TypeError],
] as const)(
  "%s() of %j throws the web's error, which is a rejection unless it is caught",
  async ([read, body, type, kind]) => {
    const request = posting(body, "utf8", type);

    const error = await request[read]().catch((thrown: unknown) => thrown);

    expect(error).toBeInstanceOf(kind);
    expect(endingFor(error).slice(0, 2)).toEqual(["rejected", "bad_body"]);
  },
);

test.for(["json", "formData"] as const)("a second %s() is the handler's fault", async (read) => {
  const request = posting("1", "utf8");
  await request[read]();

  expect(await request[read]().catch((error) => endingFor(error)[0])).toBe("threw");
});

test("an instance's constructor is its global class", () => {
  expect(Response.json(1).clone().constructor).toBe(Response);
  expect(posting("", "utf8").constructor).toBe(Request);
  expect(new Response().headers.constructor).toBe(Headers);
  expect(new Page().constructor).toBe(Page);
});
