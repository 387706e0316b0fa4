// workerd, with the table and the statement of tenure-sql.mjs.
import { randomOrder } from "./tenure-sql.mjs";
import * as workerd from "./workerd.mjs";

export { CLIENTS, WARM_UP_SECONDS, valueIn } from "./workerd.mjs";

const WORKER = `
import { DurableObject } from "cloudflare:workers";

export class Counter extends DurableObject {
  constructor(ctx, env) {
    super(ctx, env);
    ctx.storage.sql.exec(
      "CREATE TABLE IF NOT EXISTS orders (id INTEGER PRIMARY KEY, customer TEXT, note TEXT);" +
      "CREATE INDEX IF NOT EXISTS by_customer ON orders (customer)");
  }

  async fetch(request) {
    const { customer, note } = await request.json();
    const insert = "INSERT INTO orders (customer, note) VALUES (?, ?) RETURNING id";
    return new Response(String(this.ctx.storage.sql.exec(insert, customer, note).one().id));
  }
}

export default {
  fetch: (request, env) => env.counters.getByName(request.url.split("/").pop()).fetch(request),
};`;

export const start = (servers) => workerd.start(servers, WORKER);

export const add = (name) => ({ path: `/${name}`, body: randomOrder() });
