/** Finds the damage that earlier releases may have left in a shard, and reads their keys. */
package io.tenure.store.shard.legacy;
