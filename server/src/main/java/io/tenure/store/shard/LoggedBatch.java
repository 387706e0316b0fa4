package io.tenure.store.shard;

import static io.tenure.store.shard.FieldReader.DELIMITED;

import com.google.protobuf.ByteString;
import io.tenure.wire.Batch;
import io.tenure.wire.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Batch} as a replica applies it.
 *
 * @param outline the batch without its commits
 * @param steps all of its operations, in order
 */
record LoggedBatch(Batch outline, List<Step> steps) {
  /**
   * One operation.
   *
   * @param commit null unless it is a commit
   * @param other the operation if it is anything else, and otherwise an empty one
   */
  record Step(String object, LoggedCommit commit, Operation other) {
    private static Step read(FieldReader fields) throws IOException {
      String object = "";
      LoggedCommit commit = null;
      Operation.Builder other = null;
      for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
        switch (tag) {
          case Operation.OBJECT_FIELD_NUMBER << 3 | DELIMITED ->
              object = fields.input.readStringRequireUtf8();
          case Operation.COMMIT_FIELD_NUMBER << 3 | DELIMITED ->
              commit = fields.readNested(LoggedCommit::new);
          default -> {
            other = other != null ? other : Operation.newBuilder();
            fields.leaveTo(other);
          }
        }
      }
      return commit != null
          ? new Step(object, commit, Operation.getDefaultInstance())
          : new Step(
              object,
              null,
              (other != null ? other : Operation.newBuilder()).setObject(object).build());
    }
  }

  static LoggedBatch of(ByteString encoded) {
    return FieldReader.decode(encoded, LoggedBatch::read);
  }

  static LoggedBatch read(FieldReader fields) throws IOException {
    Batch.Builder outline = Batch.newBuilder();
    List<Step> steps = new ArrayList<>();
    for (int tag = fields.nextTag(); tag != 0; tag = fields.nextTag()) {
      if (tag != (Batch.OPERATIONS_FIELD_NUMBER << 3 | DELIMITED)) {
        fields.leaveTo(outline);
        continue;
      }
      Step step = fields.readNested(Step::read);
      steps.add(step);
      if (step.commit() == null) {
        outline.addOperations(step.other());
      }
    }
    return new LoggedBatch(outline.build(), steps);
  }
}
