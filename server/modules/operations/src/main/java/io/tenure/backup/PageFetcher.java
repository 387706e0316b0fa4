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

  /** A page with a large row is far larger than others, and those read ahead wait in memory. */
  private static final int MOST_BYTES_AHEAD = 2 * PAGES_AT_ONCE * Exporter.PAGE_BYTES;

  /** An empty {@code to} is the end of the snapshot. */
  private record Range(ByteString from, ByteString to, int expectedBytes) {}

  private final ClusterSnapshot snapshot;
  private final int group;
  private final Throttle throttle;
  private final TransferRoom downloads;

  private final Pipeline<List<Range>> plans = new Pipeline<>(1);
  private final Pipeline<List<ExportPage>> reads = new Pipeline<>(PAGES_AT_ONCE);
  private final Queue<Range> planned = new ArrayDeque<>();
  private final Queue<Range> started = new ArrayDeque<>();
  private final Queue<ExportPage> ready = new ArrayDeque<>();

  PageFetcher(ClusterSnapshot snapshot, int group, Throttle throttle, TransferRoom downloads) {
    this.snapshot = snapshot;
    this.group = group;
    this.throttle = throttle;
    this.downloads = downloads;
    goOnFrom(ByteString.EMPTY);
  }

  /** Empty after the last page. */
  Optional<ExportPage> next() throws BackupException, IOException, InterruptedException {
    startReads();
    if (ready.isEmpty() && !reads.isEmpty()) {
      List<ExportPage> pages = reads.take();
      started.poll();
      ready.addAll(pages);
      if (!pages.getLast().getNext().isEmpty()) {
        goOnFrom(pages.getLast().getNext());
      }
    }
    return Optional.ofNullable(ready.poll());
  }

  private void goOnFrom(ByteString from) {
    plans.start(from, this::plan);
  }

  private void startReads() throws BackupException, IOException, InterruptedException {
    while (mayReadAhead() && !(planned.isEmpty() && plans.isEmpty())) {
      if (planned.isEmpty()) {
        List<Range> ranges = plans.take();
        planned.addAll(ranges);
        if (!ranges.getLast().to().isEmpty()) {
          goOnFrom(ranges.getLast().to());
        }
      }
      started.add(planned.element());
      reads.start(planned.remove(), this::read);
    }
  }

  private boolean mayReadAhead() {
    return !reads.isFull()
        && started.stream().mapToLong(Range::expectedBytes).sum() < MOST_BYTES_AHEAD;
  }

  private List<Range> plan(ByteString start) throws BackupException, InterruptedException {
    ExportPage plan = snapshot.findStarts(group, start, PAGES_AT_ONCE);
    List<Range> ranges = new ArrayList<>();
    ByteString from = start;
    for (ByteString to : plan.getStartsList()) {
      ranges.add(new Range(from, to, expectedBytes(plan, ranges.size())));
      from = to;
    }
    if (plan.getNext().isEmpty()) {
      ranges.add(new Range(from, ByteString.EMPTY, expectedBytes(plan, ranges.size())));
    }
    return ranges;
  }

  /** If the plan names no sizes, each page but the snapshot's last is taken to be a usual one. */
  private static int expectedBytes(ExportPage plan, int page) {
    if (page < plan.getPageBytesCount()) {
      return plan.getPageBytes(page);
    }
    return page < plan.getStartsCount() ? Exporter.PAGE_BYTES : 0;
  }

  /** Another replica may have more deleted rows to pass over, and need several pages for it. */
  private List<ExportPage> read(Range range)
      throws BackupException, IOException, InterruptedException {
    List<ExportPage> pages = new ArrayList<>(List.of(readPage(range)));
    while (!pages.getLast().getNext().isEmpty()) {
      pages.add(readPage(new Range(pages.getLast().getNext(), range.to(), range.expectedBytes())));
    }
    return pages;
  }

  /** A page pays in advance, or all that are asked for together would pass the throttle at once. */
  private ExportPage readPage(Range range)
      throws BackupException, IOException, InterruptedException {
    int prepaidBytes = range.expectedBytes();
    throttle.take(prepaidBytes);
    ExportPage page =
        downloads.transfer(range, prepaidBytes, it -> snapshot.read(group, it.from(), it.to()));
    throttle.charge(Math.max(0, page.getSerializedSize() - prepaidBytes));
    return page;
  }

  @Override
  public void close() {
    plans.close();
    reads.close();
  }
}
