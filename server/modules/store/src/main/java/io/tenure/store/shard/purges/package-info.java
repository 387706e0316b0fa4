/** A leader's work of sending objects into their jurisdiction, and of erasing what they leave. */
package io.tenure.store.shard.purges;
