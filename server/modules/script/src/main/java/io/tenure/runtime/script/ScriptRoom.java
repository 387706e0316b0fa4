package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.runtime.RoomDocument.Changes;
import io.tenure.runtime.RoomDocument.Position;
import io.tenure.runtime.RoomInstance;
import java.util.Base64;
import java.util.function.LongConsumer;

/** Keeps a script's copy of its Yjs document in step with the room's. Updates travel in base64. */
final class ScriptRoom {
  private static final int LARGE_BYTES = 128 << 10;

  private ScriptRoom() {}

  /** {@code beforeCopying} hears how many bytes the updates have. */
  static void serve(Frame in, Frame.Builder answer, Worker worker, LongConsumer beforeCopying) {
    RoomInstance room = RoomInstance.running();
    switch (in.text()) {
      case "author" -> room.ownAuthor().ifPresent(answer::add);
      case "admit" -> answer.add(room.admitEdit());
      case "since" -> {
        Changes changes =
            room.since(in.hasMore() ? new Position(in.number(), in.count(), in.number()) : null);
        long bytes = changes.updates().stream().mapToLong(ByteString::size).sum();
        beforeCopying.accept(bytes);
        if (bytes >= LARGE_BYTES) {
          worker.noteLargeDocument();
        }
        add(changes.position(), answer);
        changes.updates().forEach(update -> add(update, answer));
      }
      case "apply" -> add(room.applyOwn(in.decoded(), in.number()), answer);
      default -> {
        ByteString edit = room.latestEdit();
        beforeCopying.accept(edit.size());
        add(edit, answer);
      }
    }
  }

  private static void add(Position position, Frame.Builder answer) {
    answer.add(position.lastEvent()).add(position.recentUpdates()).add(position.nextChunk());
  }

  private static void add(ByteString update, Frame.Builder answer) {
    answer.add(
        UnsafeByteOperations.unsafeWrap(Base64.getEncoder().encode(update.asReadOnlyByteBuffer())));
  }
}
