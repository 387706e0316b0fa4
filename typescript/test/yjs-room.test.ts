import { Rejected } from "tenure-objects";
import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import * as Y from "yjs";
import type { Board, Note, PoliteSheet, Sheet } from "./notebook/src/index.js";

const tenure = setUpTenure({ folder: "test/notebook" });
const sheet = tenure.object<Sheet>("sheet", "one");

function docFrom(update: Uint8Array): Y.Doc {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, update);
  return doc;
}

function updateOf(doc: Y.Doc, edit: (notes: Y.Text) => void): Uint8Array {
  let made!: Uint8Array;
  doc.once("update", (update: Uint8Array) => (made = update));
  doc.transact(() => edit(doc.getText("notes")));
  return made;
}

const typing = (text: string) => updateOf(new Y.Doc(), (notes) => notes.insert(0, text));
const notesIn = (update: Uint8Array) => docFrom(update).getText("notes").toString();

test("the room's edits share the fate of their turn, and all have one author", async () => {
  expect(await sheet.call("append", { text: "a" })).toBe(1);
  await expect(sheet.call("append", { text: "b", regrets: true })).rejects.toThrow(Rejected);
  await sheet.crashOwnerDuring("append", { text: "c" });
  await sheet.crashOwner();
  expect(await sheet.call("append", { text: "d" })).toBe(3);

  const doc = docFrom(await sheet.yjsDocument());
  expect(doc.getText("notes").toString()).toBe("acd");
  expect(doc.store.clients.size).toBe(1);
});

test("a copy that is kept between turns follows edits of every size, through compactions", async () => {
  await tenure.runsPerTurn(1);
  const socket = await sheet.connect();
  const editor = new Y.Doc();
  for (const [round, length] of [1, 9, 40_000, 40_000, 1, 0, 900_000, 0, 5].entries()) {
    const update = updateOf(editor, (notes) => {
      notes.insert(0, `${round}`.repeat(length), { shade: round });
      notes.delete(Math.floor(notes.length / 2), round % 2);
      notes.format(0, 1, { bold: round });
    });
    await socket.sendYjsUpdate(update);

    expect(await sheet.call("notes")).toBe(editor.getText("notes").toString());
  }
});

test("a large edit of the room's own is saved, and a value beyond the limit is refused", async () => {
  await sheet.call("append", { text: "ab", times: 1_000_000 });
  await expect(sheet.call("embed", { bytes: 800_000 })).rejects.toThrow("at most 750 KiB");
  await sheet.call("embed", { bytes: 700_000 });

  expect(notesIn(await sheet.yjsDocument()).length).toBe(2_000_000);
});

test("a read-only method cannot edit", async () => {
  await expect(sheet.call("appendInARead")).rejects.toThrow("may not write");
});

test("after a deletion the document is empty, and the room can write again", async () => {
  await tenure.runsPerTurn(1);
  await sheet.call("append", { text: "old" });

  expect(await sheet.call("erase")).toBe("");
  await sheet.call("append", { text: "new" });

  expect(notesIn(await sheet.yjsDocument())).toBe("new");
});

test.for(["note", "kept-note"])("a %s forgets an edit that it has refused", async (type) => {
  await tenure.runsPerTurn(1);
  const note = tenure.object<Note>(type, "one");
  await expect(note.connect()).rejects.toThrow("say who you are");
  const [ann, bob] = [await note.connect({ user: "ann" }), await note.connect({ user: "bob" })];

  await expect(bob.sendYjsUpdate(typing("rude"))).rejects.toThrow("mind your language");
  const update = typing("kind");
  await ann.sendYjsUpdate(update);

  expect(notesIn(await note.call("copy"))).toBe("kind");
  expect(await note.call("editSizes")).toEqual([update.length]);
  expect(await bob.isOpen()).toBe(false);
});

test("onClientCall can refuse an editor's change, as a call that writes", async () => {
  const guarded = tenure.object<Sheet>("guarded-sheet", "one");
  await tenure.callAs("viewer");
  const viewer = await guarded.connect();
  await tenure.callAs("editor");

  await expect(viewer.sendYjsUpdate(typing("no"))).rejects.toThrow("a viewer may only read");
  await (await guarded.connect()).sendYjsUpdate(typing("yes"));

  expect(await guarded.call("notes")).toBe("yes");
});

test.for(["insertion", "deletion"])(
  "a pasted %s rests on what the room lacks, and is refused",
  async (kind) => {
    await tenure.runsPerTurn(1);
    const author = new Y.Doc();
    const first = updateOf(author, (notes) => notes.insert(0, "one"));
    const update = updateOf(author, (notes) =>
      kind === "insertion" ? notes.insert(3, "two") : notes.delete(0, 1),
    );

    await expect(sheet.call("paste", { update })).rejects.toThrow("that the room lacks");
    await (await sheet.connect()).sendYjsUpdate(first);
    expect(await sheet.call("notes")).toBe("one");
    await sheet.call("paste", { update });

    expect(notesIn(await sheet.yjsDocument())).toBe(author.getText("notes").toString());
  },
);

test.for([0, 200_000])("onClientCall sees the document without an edit of %i", async (padding) => {
  await tenure.runsPerTurn(1);
  const contract = tenure.object<Sheet>("contract", "one");
  const [socket, editor] = [await contract.connect(), new Y.Doc()];
  const lockAndWrite = (isLocked: boolean, text: string) =>
    updateOf(editor, (notes) => {
      editor.getMap("meta").set("locked", isLocked);
      notes.insert(0, text + " ".repeat(padding));
    });

  await socket.sendYjsUpdate(lockAndWrite(true, "signed"));
  await expect(socket.sendYjsUpdate(lockAndWrite(false, "forged"))).rejects.toThrow("is locked");

  expect((await contract.call("notes")).trim()).toBe("signed");
});

test("a room's observer can tell an editor's change from the room's own", async () => {
  await tenure.runsPerTurn(1);
  const board = tenure.object<Board>("board", "one");
  const [socket, editor] = [await board.connect(), new Y.Doc()];
  await board.call("content");

  await socket.sendYjsUpdate(updateOf(editor, () => editor.getArray("cards").push([1])));
  await board.call("removeCard", { at: 0 });

  expect(await board.call("editsOfPeers")).toBe(1);
});

test("a read tidies no format marks away", async () => {
  await tenure.runsPerTurn(1);
  const [socket, ann] = [await sheet.connect(), new Y.Doc()];
  await socket.sendYjsUpdate(updateOf(ann, (notes) => notes.insert(0, "plain")));
  for (const editor of [docFrom(Y.encodeStateAsUpdate(ann)), ann]) {
    await socket.sendYjsUpdate(updateOf(editor, (notes) => notes.format(0, 5, { bold: true })));

    expect(await sheet.call("notes")).toBe("plain");
  }
});

test("a kept room's text follows the edits after a refusal, and lacks a refused one", async () => {
  const polite = tenure.object<PoliteSheet>("polite-sheet", "one");
  const [socket, editor] = [await polite.connect(), new Y.Doc()];
  const type = (text: string) =>
    socket.sendYjsUpdate(updateOf(editor, (notes) => notes.insert(notes.length, text)));

  await expect(polite.call("refuse")).rejects.toThrow("refusal 1");
  await type("one");
  await expect(polite.call("refuse")).rejects.toThrow("refusal 2");
  await expect((await polite.connect()).sendYjsUpdate(typing("rude"))).rejects.toThrow("language");
  expect(await polite.call("notes")).toBe("one");
  const gap = updateOf(editor, (notes) => notes.insert(3, " two"));
  const update = updateOf(editor, (notes) => notes.insert(7, " three"));
  await expect(polite.call("paste", { update })).rejects.toThrow("that the room lacks");
  await socket.sendYjsUpdate(gap);

  expect(await polite.call("notes")).toBe("one two");
});
