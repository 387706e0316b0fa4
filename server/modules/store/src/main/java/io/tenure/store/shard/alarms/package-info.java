/** A leader's work of waking the objects whose alarms or outboxes are due. */
package io.tenure.store.shard.alarms;
