/** Objects' state and events, and the indexes that are kept beside them. */
package io.tenure.store.shard.state;
