/** The layout of a shard's table, and ways to read and watch its rows. */
package io.tenure.store.shard.rows;
