package io.tenure.api;

import java.util.List;

/**
 * A change in which sockets are open on an object. See {@link DurableObject#onPresence}.
 *
 * @param first the object has just been activated and knows of no socket: forget all that were
 *     reported before. Those that are still open will be reported again, under the same ids
 * @param joined the ids of sockets that have opened
 * @param left the ids of sockets that have closed, each of which was once among the joined
 * @param count how many have joined and not left, this change included
 */
public record Presence(boolean first, List<String> joined, List<String> left, int count) {
  public Presence {
    joined = List.copyOf(joined);
    left = List.copyOf(left);
  }
}
