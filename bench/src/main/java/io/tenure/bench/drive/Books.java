package io.tenure.bench.drive;

import io.tenure.bench.workload.Usage;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a generator must remember of its objects, for a later run to use them again and still check
 * every answer: the highest seq of each active one, and the highest epoch of all.
 *
 * <p>A run enters what it may use up before it begins, so the books hold if it is broken off.
 */
@SuppressWarnings("ArrayRecordComponent") // Millions of numbers, which nobody compares.
public record Books(Origin origin, String layout, Usage usage, int[] seqs, long[] epochs) {
  /** The names begin with {@code prefix}, and the texts follow from {@code payloadSeed}. */
  public record Origin(String prefix, long payloadSeed) {}

  public static Books read(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " does not exist: was this part stored?");
    }
    return JsonMapper.shared().readValue(file, Books.class);
  }

  public static Books of(Plan plan, Usage usage) {
    Workload.Census census = plan.workload().census();
    return new Books(
        plan.origin(),
        layoutOf(plan),
        usage,
        IntStream.range(0, census.active()).map(i -> plan.ledgers().of(i).highestSeq()).toArray(),
        IntStream.range(0, census.named()).mapToLong(plan.ledgers()::epoch).toArray());
  }

  private static String layoutOf(Plan plan) {
    Workload workload = plan.workload();
    return "%s, %s, %s, %s remote, clients in %s of %d regions, dealt in rounds"
        .formatted(
            workload.census(),
            workload.mix(),
            workload.content(),
            workload.shares().remote(),
            plan.clientRegions(),
            plan.geography().size());
  }

  /** Makes a new plan's ledgers go on from here. */
  public void handTo(Plan plan) {
    if (!layout.equals(layoutOf(plan))) {
      throw new IllegalArgumentException(
          "the stored objects are %s, not %s".formatted(layout, layoutOf(plan)));
    }
    for (int object = 0; object < seqs.length; object++) {
      plan.ledgers().inherit(object, usage.ordinals(), seqs[object]);
    }
    for (int object = 0; object < epochs.length; object++) {
      plan.ledgers().noteEpoch(object, epochs[object]);
    }
  }

  public void write(Path file) throws IOException {
    Path next = Files.createDirectories(file.getParent()).resolve(file.getFileName() + ".next");
    JsonMapper.shared().writeValue(next, this);
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
