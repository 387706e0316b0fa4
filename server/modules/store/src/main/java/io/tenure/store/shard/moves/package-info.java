/** A leader's work of moving single objects, and of checking that a name lives here. */
package io.tenure.store.shard.moves;
