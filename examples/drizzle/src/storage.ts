import type { Sql, SqlValue } from "tenure-objects";

/** All the glue: gives an object's database the shape that Drizzle's durable-sqlite driver takes. */
export function storageOf(sql: Sql) {
  return {
    transactionSync: <T>(work: () => T) => sql.savepoint(work),
    sql: {
      exec(statement: string, ...values: SqlValue[]) {
        const { columns, rows } = sql.queryArrays(statement, ...values);
        const named = (row: SqlValue[]) =>
          Object.fromEntries(row.map((it, at) => [columns[at], it]));
        return {
          raw: () => ({ toArray: () => rows }),
          toArray: () => rows.map(named),
          next: () => ({ value: rows[0] && named(rows[0]) }),
        };
      },
    },
  };
}
