package io.tenure.raft.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the records lie in a file of a log. Damage to its other bytes harms nothing, so a fault
 * test counts only these.
 */
public final class RecordPlaces {
  private record Place(int offset, int sizeBytes) {}

  private final List<Place> places = new ArrayList<>();

  /** Takes in those up to the first that is not sound. */
  public RecordPlaces(Path file) throws IOException {
    var start = RecordScan.Start.ofFile(Segments.firstIndexOf(file).orElseThrow());
    try (var scan = new RecordScan(file, start)) {
      for (LogRecord record = scan.next(); record != null; record = scan.next()) {
        places.add(new Place(scan.endOffset() - record.sizeBytes(), record.sizeBytes()));
      }
    }
  }

  public int totalBytes() {
    return places.stream().mapToInt(Place::sizeBytes).sum();
  }

  /** The offset in the file of the byte that has so many bytes of records before it. */
  public int offsetAfter(int bytes) {
    int left = bytes;
    for (Place place : places) {
      if (left < place.sizeBytes) {
        return place.offset + left;
      }
      left -= place.sizeBytes;
    }
    return places.isEmpty() ? 0 : places.getLast().offset + places.getLast().sizeBytes;
  }

  /** Likewise from the other end, where 1 is the last byte. It stops at the file's start. */
  public int offsetFromEnd(int bytes) {
    return offsetAfter(Math.max(0, totalBytes() - bytes));
  }
}
