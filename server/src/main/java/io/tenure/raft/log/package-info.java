/**
 * A replica's log and vote on disk. One thread writes each log, any may read it, and syncs run on a
 * thread of their own.
 */
package io.tenure.raft.log;
