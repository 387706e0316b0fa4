package io.tenure.host.rooms;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** What one turn of a presence hook is told. No id is in both lists. */
record PresenceChange(boolean isFirst, List<String> joined, List<String> left) {
  static final PresenceChange FIRST = new PresenceChange(true, List.of(), List.of());

  int size() {
    return joined.size() + left.size();
  }

  int countAfter(int countBefore) {
    return countBefore + joined.size() - left.size();
  }

  /** Its ids in changes of at most this size, the leaves first. */
  List<PresenceChange> inPartsOf(int most) {
    List<PresenceChange> parts = new ArrayList<>();
    for (int from = 0; from < size(); from += most) {
      parts.add(part(from, most));
    }
    return parts;
  }

  PresenceChange part(int from, int most) {
    return new PresenceChange(
        false, slice(joined, from - left.size(), most), slice(left, from, most));
  }

  private static List<String> slice(List<String> ids, int from, int length) {
    return ids.subList(
        Math.clamp(from, 0, ids.size()), Math.clamp((long) from + length, 0, ids.size()));
  }

  ByteString asArguments(int countBefore) {
    return ByteString.copyFromUtf8(
        "{\"change\":{\"first\":%b,\"joined\":%s,\"left\":%s,\"count\":%s}}"
            .formatted(isFirst, asJson(joined), asJson(left), countAfter(countBefore)));
  }

  /** Edges make the ids, of hexadecimal digits. */
  private static String asJson(List<String> ids) {
    return ids.stream().map(id -> '"' + id + '"').collect(joining(",", "[", "]"));
  }
}
