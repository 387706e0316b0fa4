import assert from "node:assert/strict";
import { test } from "node:test";
import { checkDistinct, Tally } from "./tally.mjs";

test("overlapping writes, answered in either order, pass", () => {
  const tally = Tally.of(1);
  const [first, second] = [tally.send(0), tally.send(0)];
  tally.acknowledge(0, 2, second, 1);
  tally.acknowledge(0, 1, first, 1);
  assert.equal(tally.send(0), 2);
});

test("a counter that lost a write is a wrong answer", () => {
  const tally = Tally.of(1);
  tally.acknowledge(0, 1, tally.send(0), 1);
  assert.throws(() => tally.acknowledge(0, 1, tally.send(0), 1), /wrong answer/);
});

test("a write applied twice, or an answer that is no number, is a wrong answer", () => {
  const tally = Tally.of(2);
  assert.throws(() => tally.acknowledge(0, 2, tally.send(0), 1), /wrong answer/);
  assert.throws(() => tally.acknowledge(1, NaN, tally.send(1), 1), /wrong answer/);
});

test("one value given to two threads is a wrong answer", () => {
  checkDistinct([[[1, 3]], [[2]]]);
  assert.throws(() => checkDistinct([[[1, 2]], [[2]]]), /wrong answer/);
});

test("writes before a mark are left out of its figures", () => {
  const tally = Tally.of(1);
  tally.acknowledge(0, 1, tally.send(0), 500);
  const sinceMark = tally.mark();
  tally.acknowledge(0, 2, tally.send(0), 2);
  assert.deepEqual(sinceMark(), { writes: 1, p50Millis: 2, p99Millis: 2 });
});
