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

  /** Structs of one client without a gap between them. */
  private record Run(long end, int structs, ByteString encoded) {}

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
    // Copied, because an encoder's buffer can be twice the size of what it holds.
    ByteString encoded = ByteString.copyFrom(out.finish().asReadOnlyByteBuffer());
    Struct.Id first = openRun.getFirst().id();
    var run = new Run(openRun.getLast().end(), openRun.size(), encoded);
    sections.get(first.client()).runsByStart.put(first.clock(), run);
    heldBytes += encoded.size() + RUN_OVERHEAD_BYTES;
    openRun.clear();
  }

  private static void write(long client, Section section, List<ByteString> pieces) {
    int headerIndex = pieces.size();
    pieces.add(ByteString.EMPTY);
    long first = section.known.firstClock();
    long clock = first;
    long structs = 0;
    for (Map.Entry<Long, Run> entry : section.runsByStart.entrySet()) {
      if (entry.getKey() > clock) {
        var gap = new Encoder();
        Struct.gap(client, clock, entry.getKey()).write(gap);
        pieces.add(gap.finish());
        structs++;
      }
      Run run = entry.getValue();
      pieces.add(run.encoded);
      structs += run.structs;
      clock = run.end;
    }
    pieces.set(headerIndex, new Encoder().number(structs).number(client).number(first).finish());
  }
}
