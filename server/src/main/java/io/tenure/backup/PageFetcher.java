package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.store.export.Exporter;
import io.tenure.wire.ExportPage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * Reads the pages of one group's snapshot in order, with many on their way at once.
 *
 * <p>A page says where the next one begins, so following pages costs a round trip for each. This
 * first asks a replica only where the next pages begin, and then for all of those together.
 */
final class PageFetcher implements AutoCloseable {
  /** With pages of 512 KiB, this allows 200 MiB a second over a round trip of 80 ms. */
  private static final int PAGES_AT_ONCE = 32;

  /** An empty {@code to} is the end of the snapshot. */
  private record Range(ByteString from, ByteString to) {}

  private final ClusterSnapshot snapshot;
  private final int group;
  private final Throttle throttle;
  private final boolean mayReadRanges;
  private final Pipeline<List<Range>> plans = new Pipeline<>(1);
  private final Pipeline<List<ExportPage>> reads = new Pipeline<>(PAGES_AT_ONCE);
  private final Queue<Range> planned = new ArrayDeque<>();
  private final Queue<ExportPage> ready = new ArrayDeque<>();

  /** Replicas know of ranges from {@link Formats#THIRD} on. Without, it reads one page ahead. */
  PageFetcher(ClusterSnapshot snapshot, int group, Throttle throttle, boolean mayReadRanges) {
    this.snapshot = snapshot;
    this.group = group;
    this.throttle = throttle;
    this.mayReadRanges = mayReadRanges;
    goOnFrom(ByteString.EMPTY);
  }

  /** Empty after the last page. */
  Optional<ExportPage> next() throws BackupException, IOException, InterruptedException {
    startReads();
    if (ready.isEmpty() && !reads.isEmpty()) {
      List<ExportPage> pages = reads.take();
      ready.addAll(pages);
      if (!pages.getLast().getNext().isEmpty()) {
        goOnFrom(pages.getLast().getNext());
      }
    }
    return Optional.ofNullable(ready.poll());
  }

  private void goOnFrom(ByteString from) {
    if (mayReadRanges) {
      plans.start(from, this::plan);
    } else {
      reads.start(from, start -> List.of(readPage(start, ByteString.EMPTY)));
    }
  }

  private void startReads() throws BackupException, IOException, InterruptedException {
    while (!reads.isFull() && !(planned.isEmpty() && plans.isEmpty())) {
      if (planned.isEmpty()) {
        List<Range> ranges = plans.take();
        planned.addAll(ranges);
        if (!ranges.getLast().to().isEmpty()) {
          goOnFrom(ranges.getLast().to());
        }
      }
      reads.start(planned.remove(), this::read);
    }
  }

  private List<Range> plan(ByteString start) throws BackupException, InterruptedException {
    ExportPage plan = snapshot.findStarts(group, start, PAGES_AT_ONCE);
    List<Range> ranges = new ArrayList<>();
    ByteString from = start;
    for (ByteString to : plan.getStartsList()) {
      ranges.add(new Range(from, to));
      from = to;
    }
    if (plan.getNext().isEmpty()) {
      ranges.add(new Range(from, ByteString.EMPTY));
    }
    return ranges;
  }

  /** Another replica may have more deleted rows to pass over, and need several pages for it. */
  private List<ExportPage> read(Range range) throws BackupException, InterruptedException {
    List<ExportPage> pages = new ArrayList<>(List.of(readPage(range.from(), range.to())));
    while (!pages.getLast().getNext().isEmpty()) {
      pages.add(readPage(pages.getLast().getNext(), range.to()));
    }
    return pages;
  }

  /** A page pays in advance, or all that are asked for together would pass the throttle at once. */
  private ExportPage readPage(ByteString from, ByteString to)
      throws BackupException, InterruptedException {
    int prepaidBytes = to.isEmpty() ? 0 : Exporter.PAGE_BYTES;
    throttle.take(prepaidBytes);
    ExportPage page = snapshot.read(group, from, to);
    throttle.charge(Math.max(0, page.getSerializedSize() - prepaidBytes));
    return page;
  }

  @Override
  public void close() {
    plans.close();
    reads.close();
  }
}
