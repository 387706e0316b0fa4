package io.tenure.host.rooms;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.Presence;
import java.util.List;
import java.util.stream.Stream;

/** What one turn of a presence hook is told. No id is in both lists. */
record PresenceChange(boolean isFirst, List<String> joined, List<String> left) {
  static final PresenceChange FIRST = new PresenceChange(true, List.of(), List.of());

  private record HookArguments(Presence change) {}

  /** The reverse of {@link #asArguments}. */
  static PresenceChange in(ByteString arguments) {
    Presence change = Json.parse(arguments.toStringUtf8()).as(HookArguments.class).change();
    return new PresenceChange(change.first(), change.joined(), change.left());
  }

  List<String> ids() {
    return Stream.concat(left.stream(), joined.stream()).toList();
  }

  /** One change for each id, the leaves first. */
  List<PresenceChange> oneByOne() {
    return Stream.concat(
            left.stream().map(id -> new PresenceChange(false, List.of(), List.of(id))),
            joined.stream().map(id -> new PresenceChange(false, List.of(id), List.of())))
        .toList();
  }

  ByteString asArguments(int count) {
    return ByteString.copyFromUtf8(
        "{\"change\":{\"first\":%b,\"joined\":%s,\"left\":%s,\"count\":%s}}"
            .formatted(isFirst, asJson(joined), asJson(left), count));
  }

  /** Edges make the ids, of hexadecimal digits. */
  private static String asJson(List<String> ids) {
    return ids.stream().map(id -> '"' + id + '"').collect(joining(",", "[", "]"));
  }
}
