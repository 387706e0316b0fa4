import { eq, sql, TransactionRollbackError } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { DurableObject, type Integer, readOnly } from "tenure-objects";
import tables from "../migrations/0000_tables.sql";
import * as schema from "./schema.js";
import { storageOf } from "./storage.js";

const { books, lines, orders } = schema;

export class Bookshop extends DurableObject {
  readonly #db = drizzle(storageOf(this.sql), { schema });

  constructor() {
    super();
    this.sql.migrate(1, tables);
  }

  stock({ title, copies }: { title: string; copies: Integer }) {
    this.#db
      .insert(books)
      .values({ title, stock: copies })
      .onConflictDoUpdate({ target: books.title, set: { stock: sql`${books.stock} + ${copies}` } })
      .run();
  }

  /** Returns the titles that were in stock. If there are none, no order is left behind. */
  order({ customer, titles }: { customer: string; titles: string[] }): string[] {
    const sold = unlessRolledBack(() =>
      this.#db.transaction((whole) => {
        const order = whole.insert(orders).values({ customer }).returning().get();
        const sell = (title: string) =>
          whole.transaction((part) => {
            const [book] = part
              .update(books)
              .set({ stock: sql`${books.stock} - 1` })
              .where(eq(books.title, title))
              .returning()
              .all();
            if (book === undefined || book.stock < 0) {
              return part.rollback();
            }
            part.insert(lines).values({ order: order.id, book: book.id }).run();
            return true;
          });
        const inStock = titles.filter((title) => unlessRolledBack(() => sell(title)));
        return inStock.length > 0 ? inStock : whole.rollback();
      }),
    );
    return sold ?? [];
  }

  /** A join of three tables, each of which has a column named `id`. */
  @readOnly
  sales() {
    return this.#db
      .select()
      .from(orders)
      .leftJoin(lines, eq(lines.order, orders.id))
      .leftJoin(books, eq(books.id, lines.book))
      .orderBy(lines.id)
      .all();
  }

  /** The same through Drizzle's relational queries. */
  @readOnly
  async titlesOf({ customer }: { customer: string }) {
    const found = await this.#db.query.orders.findMany({
      where: eq(orders.customer, customer),
      with: { lines: { with: { ofBook: true } } },
    });
    return found.flatMap((order) => order.lines.map((line) => line.ofBook.title));
  }
}

function unlessRolledBack<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch (error) {
    if (error instanceof TransactionRollbackError) {
      return undefined;
    }
    throw error;
  }
}
