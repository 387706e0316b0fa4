/**
 * A replicated group as protocol logic sees it: a {@link io.tenure.raft.api.Log} to propose to, and
 * a {@link io.tenure.raft.api.Machine} that applies what was committed. Nothing here knows Raft.
 */
package io.tenure.raft.api;
