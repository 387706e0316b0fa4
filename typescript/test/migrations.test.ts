import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import { Notes } from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo", config: { colour: "red" } });

test("a new database skips a withdrawn migration, or gets its replacement", async () => {
  const statement = "SELECT name FROM sqlite_schema WHERE type = 'table' ORDER BY name";

  const tables = await tenure.object(Notes, "new").call("query", { statement });

  expect(tables).toEqual([{ name: "notes" }, { name: "replaced" }]);
});
