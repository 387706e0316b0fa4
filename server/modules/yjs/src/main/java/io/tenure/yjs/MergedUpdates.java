package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The union of some updates. */
final class MergedUpdates {
  /** More than an edge puts into one call. See {@link UpdateSplitter}. */
  private static final int MOST_STRUCTS = 100_000;

  /** Yjs has least to put aside for later when the higher ids come first. */
  private final NavigableMap<Long, ClientStructs> clients =
      new TreeMap<>(Comparator.reverseOrder());

  private final boolean keepsContent;
  private long additions;

  MergedUpdates() {
    this(/* keepsContent= */ true);
  }

  private MergedUpdates(boolean keepsContent) {
    this.keepsContent = keepsContent;
  }

  /** One that keeps only what its {@link #outline} needs, and so has no structs to give. */
  static MergedUpdates withoutContent() {
    return new MergedUpdates(/* keepsContent= */ false);
  }

  /**
   * Checks an update that a caller has sent, and keeps nothing of it. Returns whether it inserts or
   * deletes anything. Throws {@link MalformedException}.
   */
  static boolean check(ByteString update) {
    long[] structs = {0};
    boolean[] hasAnything = {false};
    UpdateReader.read(
        update,
        struct -> {
          if (++structs[0] > MOST_STRUCTS) {
            throw new MalformedException("an update has too many structs for one call");
          }
          hasAnything[0] |= struct.start() < struct.end();
        },
        deletion -> hasAnything[0] |= deletion.start() < deletion.end());
    return hasAnything[0];
  }

  /**
   * Returns whether the update held anything new. It must have been {@linkplain #check checked}.
   */
  boolean add(ByteString update) {
    long before = additions;
    UpdateReader.read(new Decoder(update, /* checksJson= */ false), this::add, this::add);
    return additions > before;
  }

  /** Whether the update has a struct that is new. It keeps nothing, and reads no further. */
  boolean lacksStructsOf(ByteString update) {
    return UpdateReader.hasStruct(update, this::lacks);
  }

  private boolean lacks(Struct struct) {
    ClientStructs structs = clients.get(struct.id().client());
    return struct.start() < struct.end()
        && (structs == null
            || !structs.known.contains(struct.start())
            || structs.known.nextChangeAfter(struct.start()) < struct.end());
  }

  void addDeletionsOf(ByteString update) {
    UpdateReader.read(update, _ -> {}, this::add);
  }

  private void add(Struct struct, UpdateReader reader) {
    ClientStructs structs = of(struct.id().client());
    boolean isNew =
        keepsContent
            ? structs.add(struct, reader)
            : structs.known.add(struct.start(), struct.end());
    additions += isNew ? 1 : 0;
  }

  private void add(UpdateReader.Deletion deletion) {
    additions += of(deletion.client()).deleted.add(deletion.start(), deletion.end()) ? 1 : 0;
  }

  /** Returns whether any was new. */
  boolean addAll(List<UpdateReader.Deletion> deletions) {
    long before = additions;
    deletions.forEach(this::add);
    return additions > before;
  }

  /** Takes the other's clocks and deletions. This one must be {@link #withoutContent}. */
  void addOutlineOf(MergedUpdates other) {
    other.clients.forEach(
        (client, theirs) -> {
          ClientStructs own = of(client);
          theirs.known.forEach(own.known::add);
          theirs.deleted.forEach(own.deleted::add);
        });
  }

  /** In the order of their ids. */
  List<UpdateReader.Deletion> deletions() {
    return rangesIn(structs -> structs.deleted);
  }

  /** The ids of all structs, in the same form. */
  List<UpdateReader.Deletion> idsOfStructs() {
    return rangesIn(structs -> structs.known);
  }

  private List<UpdateReader.Deletion> rangesIn(Function<ClientStructs, ClockRanges> part) {
    List<UpdateReader.Deletion> ranges = new ArrayList<>();
    for (Map.Entry<Long, ClientStructs> client : clients.descendingMap().entrySet()) {
      part.apply(client.getValue())
          .forEach((from, to) -> ranges.add(new UpdateReader.Deletion(client.getKey(), from, to)));
    }
    return ranges;
  }

  /** Returns the deletions, and keeps only the structs. */
  List<UpdateReader.Deletion> takeDeletions() {
    List<UpdateReader.Deletion> taken = deletions();
    clients.values().forEach(structs -> structs.deleted.clear());
    return taken;
  }

  int deletionCount() {
    return clients.values().stream().mapToInt(it -> it.deleted.rangeCount()).sum();
  }

  boolean knows(long client) {
    return clients.containsKey(client);
  }

  boolean hasStructsOf(long client) {
    return knows(client) && !clients.get(client).known.isEmpty();
  }

  /** What a client has to send: everything from the first gap on. */
  StateVector state() {
    var state = new StateVector();
    clients.forEach((client, structs) -> state.advance(client, structs.nextClock()));
    return state;
  }

  /** One update with the structs that somebody with this state lacks, and all the deletions. */
  ByteString since(StateVector state) {
    requireContent();
    var out = new UpdateWriter(Long.MAX_VALUE);
    clients.forEach((client, structs) -> structs.forEachFrom(state.clockOf(client), out::add));
    return withDeletions(out);
  }

  /** The structs alone, without their deleted content, as updates of about this size. */
  List<ByteString> compactedStructs(int mostBytes) {
    requireContent();
    var out = new UpdateWriter(mostBytes);
    for (ClientStructs structs : clients.values()) {
      structs.forEachCompacted(out::add);
    }
    return out.finish();
  }

  /**
   * An update with the same clocks and deletions, but no content. It is enough to tell what is new
   * and what is missing, and must never reach a client.
   */
  ByteString outline() {
    var out = new UpdateWriter(Long.MAX_VALUE);
    clients.forEach(
        (client, structs) ->
            structs.known.forEach(
                (from, to) -> {
                  var nothing = new Content.Absent(Content.COLLECTED, to - from);
                  out.add(Struct.placeless(new Struct.Id(client, from), nothing));
                }));
    return withDeletions(out);
  }

  private ByteString withDeletions(UpdateWriter out) {
    clients.forEach(
        (client, structs) ->
            structs.deleted.forEach(
                (from, to) -> out.add(new UpdateReader.Deletion(client, from, to))));
    return out.finish().getFirst();
  }

  private void requireContent() {
    if (!keepsContent) {
      throw new IllegalStateException("the content of these updates was not kept");
    }
  }

  private ClientStructs of(long client) {
    return clients.computeIfAbsent(client, _ -> new ClientStructs());
  }
}
