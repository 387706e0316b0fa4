import { expect, test } from "vitest";
import { requestIn } from "../dist/worker/web.js";

function posting(text: string, encoding: BufferEncoding): Request {
  const headers = [["content-type", "application/x-www-form-urlencoded"]];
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
