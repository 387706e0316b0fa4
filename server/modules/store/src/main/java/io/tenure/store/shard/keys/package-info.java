/** What each idempotency key got, and the clock by which those records expire. */
package io.tenure.store.shard.keys;
