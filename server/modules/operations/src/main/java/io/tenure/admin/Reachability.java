package io.tenure.admin;

import java.util.List;

/**
 * How much of the cluster one edge can reach.
 *
 * @param servesMost whether more than half of the shards that it watches are within reach
 * @param outages what is out of reach, since when, and what to do; empty if nothing is
 * @param isKnown false from the edge's start until it has heard from the leaders of most shards, or
 *     has found them down
 */
public record Reachability(boolean servesMost, List<String> outages, boolean isKnown) {
  public static final Reachability ALL = new Reachability(true, List.of(), true);
  public static final Reachability UNKNOWN = new Reachability(true, List.of(), false);
}
