package io.tenure.bench.room;

import java.net.URI;
import java.util.List;
import java.util.Map;

/**
 * What a child process is to do: play every {@code children}-th listener, from {@code child}. The
 * floors are by the writer's region, then the listener's.
 */
record Order(
    Map<String, String> settings,
    String room,
    String home,
    List<List<URI>> edges,
    List<List<Long>> floorNanos,
    long seed,
    int child,
    int children) {}
