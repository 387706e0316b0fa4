// BrowserTest starts ./tenure dev and runs this, with the page's address in QUILLROOM_URL.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { get } from "node:http";
import { after, test } from "node:test";
import { launchChromium, Visitor } from "./visitor.js";

const url = process.env.QUILLROOM_URL;
const browser = await launchChromium();
after(() => browser.close());

/** Ada makes the room, so it lives in her region, on the node that is also her edge. */
async function meet(t) {
  const room = randomUUID();
  const ada = await Visitor.join(browser, url, { room, name: "Ada", region: "a" });
  const bob = await Visitor.join(browser, url, { room, name: "Bob", region: "c" });
  t.after(async () => {
    await Promise.all([ada.page.close(), bob.page.close()]);
    assert.deepEqual([...ada.errors, ...bob.errors], []);
  });
  return { room, ada, bob };
}

const stroke = (y) => Array.from({ length: 8 }, (_, step) => [100 + 30 * step, y + (step % 2) * 9]);

/** The artist's page is final once all is saved. The other may still be receiving the end. */
async function assertSamePicture(artist, other, count) {
  const picture = await artist.picture(count);
  await other.page.waitForFunction(
    (expected) => document.getElementById("shapes").innerHTML === expected,
    picture,
  );
}

test("two pages share shapes, cursors, chat and the counter", async (t) => {
  const { ada, bob } = await meet(t);

  await ada.draw("Pen", "red", stroke(200));
  await ada.draw("Box", "green", stroke(300));
  await ada.write("ink", [500, 400], "<b>not markup</b>");
  await assertSamePicture(ada, bob, 3);
  await bob.sees("#shapes text", "<b>not markup</b>");
  await bob.sees("#cursors text", "Ada");

  await bob.draw("Eraser", "ink", [[200, 304]]);
  await assertSamePicture(bob, ada, 2);

  await bob.say("<i>hello</i>");
  await ada.sees("#messages li", "Bob<i>hello</i>");

  await ada.page.locator("#applause").click();
  await bob.page.locator("#applause").click();
  await Promise.all([ada, bob].map((visitor) => visitor.sees("#claps", /^2$/)));

  await bob.page.reload();
  await assertSamePicture(ada, bob, 2);
  await bob.sees("#messages li", "hello");
});

for (const [harm, remedy] of [
  ["Freeze", "Thaw"],
  ["Kill", "Restart"],
]) {
  test(`drawing carries on through "${harm}" of the owner, and its "${remedy}"`, async (t) => {
    const { room, ada, bob } = await meet(t);
    await ada.draw("Pen", "ink", stroke(150));
    const owner = await ada.owner();

    await ada.press(`${harm} ${owner}`);
    await ada.sees("#nodes .dead, #nodes .frozen", owner);
    await ada.draw("Pen", "red", stroke(250));
    await ada.say("one");
    await ada.say("two");

    await assertSamePicture(ada, bob, 2);
    await ada.sees("#notice", `took over from ${owner}`);
    await bob.sees("#messages", /^AdaoneAdatwo$/);
    const second = await fetch(`${url}/dev/nodes/b-node-1/kill`, post(url));
    assert.equal(second.status, 409, "a second node may not be harmed meanwhile");

    await bob.press(`${remedy} ${owner}`);
    await bob.page.getByLabel(`Kill ${owner}`).waitFor();
    await bob.draw("Pen", "green", stroke(350));
    const late = await Visitor.join(browser, url, { room, region: "a" });
    await assertSamePicture(bob, ada, 3);
    await assertSamePicture(bob, late, 3);
    await late.page.close();
  });
}

test("other sites can harm no node, and nobody can read other files", async () => {
  const foreign = await fetch(`${url}/dev/nodes/a-node-1/kill`, post("http://evil.example"));
  const statusOf = async (path, headers) =>
    (await once(get(url, { path, headers }), "response"))[0].resume().statusCode;

  assert.equal(foreign.status, 403);
  assert.equal(await statusOf("/dev/nodes", { Host: "evil.example" }), 403);
  assert.equal(await statusOf("/../web-tests/visitor.js"), 404);
});

function post(origin) {
  return { method: "POST", headers: { Origin: origin } };
}
