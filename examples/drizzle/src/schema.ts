import { relations } from "drizzle-orm";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const books = sqliteTable("books", {
  id: integer().primaryKey(),
  title: text().notNull().unique(),
  stock: integer().notNull(),
});

export const orders = sqliteTable("orders", {
  id: integer().primaryKey(),
  customer: text().notNull(),
});

export const lines = sqliteTable("lines", {
  id: integer().primaryKey(),
  order: integer()
    .notNull()
    .references(() => orders.id),
  book: integer()
    .notNull()
    .references(() => books.id),
});

export const ofOrders = relations(orders, ({ many }) => ({ lines: many(lines) }));

export const ofLines = relations(lines, ({ one }) => ({
  ofOrder: one(orders, { fields: [lines.order], references: [orders.id] }),
  ofBook: one(books, { fields: [lines.book], references: [books.id] }),
}));
