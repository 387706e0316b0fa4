/** How a shard's leader gathers log entries, and asks other groups. */
package io.tenure.store.shard.leading;
