package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Joins the {@link Yjs.Page pages} of a document into one update. Pages overlap and come in no
 * useful order, while an update has each client's structs once, in the order of their clocks.
 *
 * <p>A parsed struct is many times its encoded size, so this keeps runs of encoded structs, and
 * takes little more memory than the update that it makes.
 */
public final class JoinedPages {
  /** More than the objects take that describe one run, also if it is its client's only one. */
  private static final int RUN_OVERHEAD_BYTES = 512;

  /** So many values in one struct are no map's present value, and are worth a run of their own. */
  private static final int LEAST_JOINED_VALUES = 256;

  /**
   * Structs of one client without a gap between them.
   *
   * @param values null, or the run's one struct without its values, which are then all that is
   *     encoded. Such pieces of an array are joined, since Yjs takes memory for that by the square
   *     of their number.
   */
  private record Run(long end, int structs, ByteString encoded, Struct values) {}

  private static final class Section {
    final ClockRanges known = new ClockRanges();
    final Map<Long, Run> runsByStart = new TreeMap<>();
  }

  /** Yjs has least to put aside for later when the higher ids come first. */
  private final Map<Long, Section> sections = new TreeMap<>(Comparator.reverseOrder());

  /** The structs of the page that is being read which will make the next run. */
  private final List<Struct> openRun = new ArrayList<>();

  private final JoinedDeletions deletions = new JoinedDeletions();
  private long heldBytes;

  /** Takes any page but the last. */
  public void add(ByteString page) {
    UpdateReader.read(page, this::addWhatIsNew, deletions::add);
    closeRun();
  }

  /** Takes the last page, and returns the whole update. */
  public ByteString finish(ByteString lastPage) {
    add(lastPage);
    var pieces = new ArrayList<ByteString>();
    pieces.add(new Encoder().number(sections.size()).finish());
    sections.forEach((client, section) -> write(client, section, pieces));
    pieces.add(deletions.finish());
    return ByteString.copyFrom(pieces);
  }

  public long heldBytes() {
    return heldBytes + deletions.heldBytes();
  }

  private void addWhatIsNew(Struct struct) {
    if (struct.start() < struct.end()) {
      sections
          .computeIfAbsent(struct.id().client(), _ -> new Section())
          .known
          .add(struct.start(), struct.end(), (from, to) -> append(struct.slice(from, to)));
    }
  }

  private void append(Struct struct) {
    if (struct.content() instanceof Content.Values values
        && values.length() >= LEAST_JOINED_VALUES) {
      var count = new Content.Absent(values.kind(), values.length());
      var head =
          new Struct(
              struct.id(),
              struct.left(),
              struct.right(),
              copyOf(struct.parent()),
              struct.isInMap(),
              count);
      keep(struct.id(), new Run(struct.end(), 1, copyOf(values.encoded()), head));
      return;
    }
    Struct last = openRun.isEmpty() ? null : openRun.getLast();
    if (last != null && !struct.id().equals(new Struct.Id(last.id().client(), last.end()))) {
      closeRun();
    }
    openRun.add(struct);
  }

  private void closeRun() {
    if (openRun.isEmpty()) {
      return;
    }
    var out = new Encoder();
    openRun.forEach(struct -> struct.write(out));
    keep(
        openRun.getFirst().id(),
        new Run(openRun.getLast().end(), openRun.size(), copyOf(out.finish()), null));
    openRun.clear();
  }

  private void keep(Struct.Id first, Run run) {
    sections.get(first.client()).runsByStart.put(first.clock(), run);
    heldBytes +=
        run.encoded.size() + RUN_OVERHEAD_BYTES + (run.values == null ? 0 : run.values.mostBytes());
  }

  /** The original may be a part of a page, or of an encoder's buffer that is twice its size. */
  private static ByteString copyOf(ByteString bytes) {
    return ByteString.copyFrom(bytes.asReadOnlyByteBuffer());
  }

  private static void write(long client, Section section, List<ByteString> pieces) {
    int headerIndex = pieces.size();
    pieces.add(ByteString.EMPTY);
    long first = section.known.firstClock();
    long clock = first;
    long structs = 0;
    Struct array = null;
    int arrayIndex = 0;
    for (Map.Entry<Long, Run> entry : section.runsByStart.entrySet()) {
      if (entry.getKey() > clock) {
        var gap = new Encoder();
        Struct.gap(client, clock, entry.getKey()).write(gap);
        pieces.add(gap.finish());
        structs++;
      }
      Run run = entry.getValue();
      if (array == null || run.values == null || !run.values.continues(array)) {
        array = run.values;
        arrayIndex = pieces.size();
        pieces.add(ByteString.EMPTY);
        structs += run.structs;
      }
      if (array != null) {
        array = array.with(new Content.Absent(array.content().kind(), run.end - array.start()));
        var head = new Encoder();
        array.write(head);
        pieces.set(arrayIndex, head.finish());
      }
      pieces.add(run.encoded);
      clock = run.end;
    }
    pieces.set(headerIndex, new Encoder().number(structs).number(client).number(first).finish());
  }
}
