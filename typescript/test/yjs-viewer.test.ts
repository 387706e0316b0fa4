import { isDeepStrictEqual } from "node:util";
import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import * as Y from "yjs";
import type { Sheet } from "./notebook/src/index.js";

const tenure = setUpTenure({ folder: "test/notebook" });

type Below = (bound: number) => number;

function seeded(state: number): Below {
  return (bound) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
}

function peer(clientID: number, of?: Y.Doc): Y.Doc {
  const doc = new Y.Doc();
  doc.getText("text");
  if (of) {
    Y.applyUpdate(doc, Y.encodeStateAsUpdate(of));
  }
  doc.clientID = clientID;
  return doc;
}

/** Each letter stands alone, since a spare format mark divides a run of the delta. */
function contentOf(doc: Y.Doc): unknown {
  const runs: { insert: string; attributes?: object }[] = doc.getText("text").toDelta();
  const letters = runs.flatMap(({ insert, attributes }) =>
    [...insert].map((it) => [it, attributes]),
  );
  return [letters, doc.getMap("map").toJSON()];
}

/** As in a handshake with a room that has all of the document's insertions. */
const deletionsOf = (doc: Y.Doc) => Y.encodeStateAsUpdate(doc, Y.encodeStateVector(doc));

/** Few keys and a short text make many conflicts. */
function editAtRandom(doc: Y.Doc, below: Below): void {
  const [text, map, key] = [doc.getText("text"), doc.getMap("map"), `key${below(3)}`];
  const inner = map.get(key);
  const edits = [
    () => text.insert(below(text.length + 1), "abc"),
    () => text.length > 3 && text.format(below(text.length - 2), 3, { bold: [1, null][below(2)] }),
    () => text.length > 3 && text.delete(below(text.length - 2), 2),
    () => map.set(key, below(100)),
    () => map.set(key, Y.Array.from([1, 2])),
    () => inner instanceof Y.Array && inner.insert(below(inner.length + 1), [below(100)]),
    () => inner instanceof Y.Array && inner.length > 0 && inner.delete(below(inner.length)),
    () => map.delete(key),
  ];
  edits[below(edits.length)]!();
}

test.for([1, 2, 3, 4])("a viewer is refused only for what changes anything (%i)", async (seed) => {
  await tenure.runsPerTurn(1);
  const room = tenure.object<Sheet>("guarded-sheet", "one");
  const below = seeded(seed);
  const viewer = peer(1);
  await tenure.callAs("editor");
  const editorsSocket = await room.connect();
  await tenure.callAs("viewer");

  for (let round = 1; round <= 40; round++) {
    const known = Y.encodeStateVector(viewer);
    const editors = [0, 1, 2].map((at) => peer(1000 * (1 + below(9)) + 3 * round + at, viewer));
    for (const editor of editors) {
      Array.from({ length: 3 }, () => editAtRandom(editor, below));
      await editorsSocket.sendYjsUpdate(Y.encodeStateAsUpdate(editor, known));
    }
    viewer.transact(() =>
      editors.forEach((editor) => Y.applyUpdate(viewer, Y.encodeStateAsUpdate(editor))),
    );
    await (await room.connect()).sendYjsUpdate(deletionsOf(viewer));

    const cheat = peer(2, viewer);
    editAtRandom(cheat, below);
    const onlyDeletes = !cheat.store.clients.has(2);
    if (onlyDeletes && !isDeepStrictEqual(contentOf(cheat), contentOf(viewer))) {
      const cheating = (await room.connect()).sendYjsUpdate(deletionsOf(cheat));
      await expect(cheating).rejects.toThrow("a viewer may only read");
    }
  }

  const stored = peer(2);
  Y.applyUpdate(stored, await room.yjsDocument());
  expect(contentOf(stored)).toEqual(contentOf(viewer));
});
