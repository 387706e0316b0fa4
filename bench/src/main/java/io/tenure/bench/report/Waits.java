package io.tenure.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A distribution of waits, in which a failure is an infinite one. */
public final class Waits {
  private static final long LONGEST_MICROS = 3_600_000_000L;

  private final Histogram micros;
  private long failed;

  public Waits(int significantDigits) {
    micros = new Histogram(LONGEST_MICROS, significantDigits);
  }

  public void record(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1000, 0, LONGEST_MICROS));
  }

  public void fail() {
    failed++;
  }

  public long count() {
    return micros.getTotalCount() + failed;
  }

  public long failed() {
    return failed;
  }

  public long countWithin(long millis) {
    return micros.getCountBetweenValues(0, millis * 1000);
  }

  /** Zero if there are no waits at all. */
  public double percentileMillis(double percent) {
    long rank = (long) Math.ceil(count() * percent / 100 - 1e-9);
    if (rank > micros.getTotalCount()) {
      return Double.POSITIVE_INFINITY;
    }
    for (HistogramIterationValue step : micros.recordedValues()) {
      if (step.getTotalCountToThisValue() >= rank) {
        return step.getValueIteratedTo() / 1e3;
      }
    }
    return 0;
  }

  public void add(Waits other) {
    micros.add(other.micros);
    failed += other.failed;
  }

  public void add(JsonNode written) {
    ByteBuffer bytes = ByteBuffer.wrap(written.required("histogram").binaryValue());
    try {
      micros.add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is damaged", e);
    }
    failed += written.required("failed").longValue();
  }

  public void write(ObjectNode json) {
    ByteBuffer bytes = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(bytes);
    json.put("count", count())
        .put("failed", failed)
        .put("p50Millis", percentileMillis(50))
        .put("p99Millis", percentileMillis(99))
        .put("p999Millis", percentileMillis(99.9))
        .put("maxMillis", percentileMillis(100))
        .put("histogram", Arrays.copyOf(bytes.array(), length));
  }
}
