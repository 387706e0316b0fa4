/**
 * The ordered key-value table in which a replica keeps its state: a port, and RocksDB behind it.
 * One thread at a time uses a table.
 */
package io.tenure.kv;
