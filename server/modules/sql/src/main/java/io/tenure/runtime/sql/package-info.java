/**
 * An object's SQLite database, whose pages are rows of the object's own state.
 *
 * <p>{@link io.tenure.runtime.sql.SqlTurn} is the way in for any language. It needs only a turn's
 * state, and deals in SQLite's five kinds of value. {@link io.tenure.runtime.sql.ObjectSql} puts
 * the Java API on top of it. Since pages are ordinary rows, fencing, failover, atomic calls, moves
 * and backups know nothing of SQL. journal/sql.md has the reasons for the design.
 */
package io.tenure.runtime.sql;
