import { DurableObject, readOnly } from "tenure-objects";

export class Articles extends DurableObject {
  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE articles (id INTEGER PRIMARY KEY, body TEXT)");
  }

  add({ body, copies }: { body: string; copies: number }) {
    this.sql.execute("WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < ?) INSERT INTO articles (body) SELECT ? FROM c", copies, body);
  }

  @readOnly
  letters() {
    return this.sql.query<{ body: string }>("SELECT body FROM articles").reduce((sum, row) => sum + row.body.length, 0);
  }
}
