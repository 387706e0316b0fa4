/**
 * The ordered key-value table in which a replica keeps its state: a port, and RocksDB behind it.
 * One thread at a time writes a table, and reader threads read beside it.
 */
package io.tenure.kv;
