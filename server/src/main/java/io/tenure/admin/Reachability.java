package io.tenure.admin;

import java.util.List;

/**
 * How much of the cluster one edge can reach.
 *
 * @param servesMost whether more than half of the shards that it watches are within reach
 * @param outages what is out of reach, since when, and what to do; empty if nothing is
 */
public record Reachability(boolean servesMost, List<String> outages) {
  public static final Reachability ALL = new Reachability(true, List.of());
}
