import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import type { Bookshop } from "../src/index.js";

const tenure = setUpTenure();
const shop = tenure.object<Bookshop>("bookshop", "corner");

test("an order keeps what was in stock, and a join shows it", async () => {
  await shop.call("stock", { title: "Emma", copies: 0 });
  await shop.call("stock", { title: "Ulysses", copies: 1 });

  expect(await shop.call("order", { customer: "bob", titles: ["Emma"] })).toEqual([]);
  const titles = ["Emma", "Ulysses", "Ulysses", "Unwritten"];
  expect(await shop.crashOwnerDuring("order", { customer: "ann", titles })).toEqual(["Ulysses"]);
  await shop.crashOwner();

  expect(await shop.call("sales")).toEqual([
    {
      orders: { id: 1, customer: "ann" },
      lines: { id: 1, order: 1, book: 2 },
      books: { id: 2, title: "Ulysses", stock: 0 },
    },
  ]);
  expect(await shop.call("titlesOf", { customer: "ann" })).toEqual(["Ulysses"]);
});
