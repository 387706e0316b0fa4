package io.tenure.client;

import io.tenure.api.Json;
import java.util.Map;

/**
 * Who is viewing an object.
 *
 * @param id this subscription's own id. It changes when the subscription reconnects
 * @param count how many viewers there are. In a large room, {@code peers} holds only the most
 *     recently active
 * @param peers what each viewer last gave as its presence, by its id. That is null for a viewer
 *     that has given none
 */
public record Presence(String id, int count, Map<String, Json> peers) {}
