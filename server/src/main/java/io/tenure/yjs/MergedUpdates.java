package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The union of some updates, in version 1 of Yjs's format, which is what y-websocket speaks. */
final class MergedUpdates {
  /** One update of several. The last carries the deletions. */
  record Page(ByteString update, boolean isLast) {}

  /** Yjs has least to put aside for later when the higher ids come first. */
  private final Map<Long, ClientStructs> clients = new TreeMap<>(Comparator.reverseOrder());

  /**
   * Returns whether the update held anything new.
   *
   * @throws MalformedException and may then have taken a part of the update
   */
  boolean add(ByteString update) {
    var in = new Decoder(update);
    boolean isNews = false;
    for (long sections = in.number(); sections > 0; sections--) {
      long count = in.number();
      long client = in.number();
      for (long clock = in.number(); count > 0; count--) {
        Struct struct = Struct.read(new Struct.Id(client, clock), in);
        isNews |= struct.content().kind() != Content.GAP && of(client).add(struct);
        clock = inRange(struct.end());
      }
    }
    for (long sections = in.number(); sections > 0; sections--) {
      ClockRanges deleted = of(in.number()).deleted;
      for (long count = in.number(); count > 0; count--) {
        long start = in.number();
        isNews |= deleted.add(start, inRange(start + in.number()));
      }
    }
    return isNews;
  }

  /**
   * Returns the next of what somebody with this state lacks, and advances the state past that. A
   * page passes the limit only by the deletions, or by one value that cannot be divided.
   */
  Page nextPage(StateVector state, long mostBytes) {
    var sections = new LinkedHashMap<Long, List<Struct>>();
    long room = mostBytes;
    for (var entry : clients.entrySet()) {
      long client = entry.getKey();
      for (Struct whole : entry.getValue().endingAfter(state.clockOf(client))) {
        Struct part = whole.slice(Math.max(whole.start(), state.clockOf(client)), whole.end());
        while (part.mostBytes() > room && part.middle() < part.end()) {
          part = part.slice(part.start(), part.middle());
        }
        if (part.mostBytes() <= room || sections.isEmpty()) {
          append(sections.computeIfAbsent(client, _ -> new ArrayList<>()), part);
          room -= part.mostBytes();
          state.advance(client, part.end());
        }
        if (state.clockOf(client) < whole.end()) {
          return new Page(encode(sections).number(0).finish(), false);
        }
      }
    }
    return new Page(withDeletions(encode(sections)).finish(), true);
  }

  /** What a client has to send: everything from the first gap on. */
  StateVector state() {
    var state = new StateVector();
    clients.forEach((client, structs) -> state.advance(client, structs.nextClock()));
    return state;
  }

  /** One update that means the same as all that were added, without the deleted content. */
  ByteString compacted() {
    clients.values().forEach(ClientStructs::compact);
    return nextPage(new StateVector(), Long.MAX_VALUE).update;
  }

  private static void append(List<Struct> section, Struct next) {
    long end = section.isEmpty() ? next.start() : section.getLast().end();
    if (end < next.start()) {
      var gap = new Content.Absent(Content.GAP, next.start() - end);
      section.add(Struct.placeless(new Struct.Id(next.id().client(), end), gap));
    }
    section.add(next);
  }

  private static Encoder encode(Map<Long, List<Struct>> sections) {
    Encoder out = new Encoder().number(sections.size());
    sections.forEach(
        (client, structs) -> {
          out.number(structs.size()).number(client).number(structs.getFirst().start());
          structs.forEach(struct -> struct.write(out));
        });
    return out;
  }

  private Encoder withDeletions(Encoder out) {
    var sections = new LinkedHashMap<Long, Map<Long, Long>>();
    clients.forEach((client, structs) -> sections.put(client, structs.deleted.endByStart()));
    sections.values().removeIf(Map::isEmpty);
    out.number(sections.size());
    sections.forEach(
        (client, ranges) -> {
          out.number(client).number(ranges.size());
          ranges.forEach((start, end) -> out.number(start).number(end - start));
        });
    return out;
  }

  private ClientStructs of(long client) {
    return clients.computeIfAbsent(client, _ -> new ClientStructs());
  }

  private static long inRange(long clock) {
    if (clock > Decoder.MAX_NUMBER) {
      throw new MalformedException("a clock is too large");
    }
    return clock;
  }
}
