/**
 * The rules for who may vote, stand and go on leading. They do no I/O, are handed the time, and run
 * on the replica's raft loop.
 */
package io.tenure.raft.election;
