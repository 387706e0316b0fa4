/**
 * A replicated group as protocol logic sees it: a {@link io.tenure.group.Log} to propose to, and a
 * {@link io.tenure.group.Machine} that applies what was committed. Nothing here knows Raft.
 */
package io.tenure.group;
