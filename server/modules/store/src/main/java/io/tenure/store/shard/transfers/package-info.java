/** A leader's work of measuring shares, and of giving them to another shard. */
package io.tenure.store.shard.transfers;
