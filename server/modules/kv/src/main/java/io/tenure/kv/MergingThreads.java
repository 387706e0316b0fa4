package io.tenure.kv;

import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * The threads that merge for all of a node's tables. Replicas with like loads would otherwise take
 * every spare core at the same moment, so they take turns.
 *
 * @param forLarge for merges that take minutes, in which new runs must not pile up
 */
record MergingThreads(Executor forSmall, Executor forLarge) {
  /** A node finds these by their name, and gives them the lowest priority. */
  static final ThreadFactory FACTORY = Thread.ofPlatform().name("table-merger").daemon().factory();
}
