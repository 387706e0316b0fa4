package io.tenure.torture.load;

import java.net.URI;

/** Where clients connect. The id names it in the history. */
public record Edge(String id, URI url) {}
