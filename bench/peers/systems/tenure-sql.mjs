// Tenure, where each write inserts a row into a table with one index. The row's id is the count.
import { randomUUID } from "node:crypto";
import path from "node:path";
import * as tenure from "./tenure.mjs";

export { CLIENTS, WARM_UP_SECONDS, valueIn } from "./tenure.mjs";

const MILL = path.join(import.meta.dirname, "../../../examples/mill/target/mill.jar");

export const start = (servers) => tenure.start(servers, ["--app", MILL]);

/** A row of about 120 bytes, whose indexed column is random. */
export function randomOrder() {
  const id = randomUUID();
  return `{"customer":"${id.slice(24)}","note":"${id.repeat(3)}"}`;
}

export const add = (name) => ({
  ...tenure.add(name),
  path: `/v1/objects/order-book/${name}/insert`,
  body: randomOrder(),
});
