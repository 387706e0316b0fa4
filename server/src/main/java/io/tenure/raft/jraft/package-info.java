/**
 * Adapts JRaft to our transport, timers and threads. JRaft's own threads call in here as well as
 * the raft loop.
 */
package io.tenure.raft.jraft;
