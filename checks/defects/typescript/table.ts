import { DurableObject, readOnly } from "tenure-objects";
export class Table extends DurableObject {
  constructor() { super(); this.sql.migrate(1, "CREATE TABLE t (id INTEGER PRIMARY KEY, b TEXT)"); }
  add({ from }: { from: number }) { for (let i = 0; i < 10; i++) this.sql.execute("INSERT OR REPLACE INTO t VALUES (?, ?)", from + i, "x".repeat(100_000)); }
  @readOnly length() { return this.sql.query<{ b: string }>("SELECT b FROM t").reduce((sum, row) => sum + row.b.length, 0); }
  rewrite({ mb, digit }: { mb: number; digit: string }) { const text = digit.repeat(100_000); for (let i = 0; i < 10 * mb; i++) this.sql.execute("INSERT OR REPLACE INTO t VALUES (?, ?)", i, text); }
}
