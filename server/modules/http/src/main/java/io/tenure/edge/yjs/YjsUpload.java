package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.netty.util.concurrent.EventExecutor;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.edge.metering.Holdings;
import io.tenure.yjs.CopySketch;
import io.tenure.yjs.MalformedException;
import io.tenure.yjs.Messages;
import io.tenure.yjs.UpdateSplitter;
import io.tenure.yjs.Yjs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Saves one Yjs client's updates: each of them whole, and none without all that came before it.
 *
 * <p>Yjs puts aside the insertions of an update that follows a missing one, but applies its
 * deletions, which is half an update. So one call is out at a time, and the first that fails is the
 * last. Small updates that gather meanwhile share the next call.
 *
 * <p>A large one is staged in parts, and then committed. If it has only a few, all those calls are
 * out together, and share one round trip between regions. That is safe because the document refuses
 * each of them unless it has all the parts before it.
 */
final class YjsUpload {
  private enum Kind {
    EDIT,

    /**
     * It is saved only if it is news, and the room's hooks judge it only if it changes anything.
     */
    PERHAPS_NO_EDIT,

    /** The handshake's answer brings its news, so it is only checked. */
    LEFT_TO_ANSWER,
    HANDSHAKE_ANSWER
  }

  private record Update(ByteString bytes, Kind kind, boolean needsParts) {
    boolean sharesACall() {
      return kind == Kind.EDIT && !needsParts;
    }

    /** The parts of a large update that are made but not yet sent can be as large again. */
    long heldBytes() {
      return (needsParts ? 3L : 1L) * bytes.size() + OVERHEAD_BYTES;
    }

    /** As so many unanswered calls, by which a socket that is 4 MiB ahead is no longer read. */
    int weight() {
      return 1 + bytes.size() / (4 << 10);
    }
  }

  private static final Result TOO_LARGE =
      Result.refusal(Code.TOO_LARGE, "one value is at most 750 KiB");
  private static final int OVERHEAD_BYTES = 128;
  private static final int MOST_BYTES_PER_CALL = 64 << 10;
  private static final int MOST_UPDATES_PER_CALL = 500;
  private static final int MOST_PARTS_TOGETHER = 12;

  private final YjsSocket socket;
  private final EventExecutor loop;
  private final YjsMemory memory;

  /** Those that are not known to be saved. The call that is out is for the first of them. */
  private final Deque<Update> unsaved = new ArrayDeque<>();

  private long heldBytes;
  private boolean hasFailed;

  /** Null unless the first update is being staged. */
  private UpdateSplitter parts;

  /** The {@link Yjs.Page#life} of what the client was shown, or null if that is not known. */
  private Long life;

  /** Whether the room is asked for its life, if no page has named that yet. */
  private boolean needsLife;

  private Runnable onIdle = () -> {};

  YjsUpload(YjsSocket socket, EventExecutor loop, Holdings holdings) {
    this.loop = loop;
    this.socket = socket;
    this.memory =
        new YjsMemory(
            holdings,
            socket.job,
            () -> fail(Result.refusal(Code.OVERLOADED, "this edge is short of memory")));
  }

  boolean isSavingLargeUpdate() {
    return !unsaved.isEmpty() && unsaved.element().needsParts;
  }

  /** Throws {@link MalformedException}. */
  void add(ByteString bytes, boolean isHandshake) {
    add(bytes, isHandshake ? Kind.HANDSHAKE_ANSWER : Kind.EDIT);
  }

  private void add(ByteString bytes, Kind kind) {
    if (hasFailed) {
      return;
    }
    var update =
        new Update(bytes, kind, kind != Kind.LEFT_TO_ANSWER && UpdateSplitter.isNeededFor(bytes));
    unsaved.add(update);
    heldBytes += update.heldBytes();
    socket.countUnanswered(update.weight());
    memory.set(heldBytes);
    if (unsaved.size() == 1) {
      saveNext();
    }
  }

  /**
   * As {@link #add}, for an update that may have come before the document's first page. It may be a
   * cached copy of the room, so it is saved only if it is news, as a handshake's answer is.
   */
  void addDuringHandshake(ByteString bytes) {
    needsLife = true;
    add(bytes, Kind.PERHAPS_NO_EDIT);
  }

  /**
   * For such an update that the handshake's answer will bring. If it is a copy from before the room
   * was set back, only its deletions are in that answer, which then looks like an edit.
   */
  void checkDuringHandshake(ByteString bytes) {
    if ((life == null || life > 0) && Messages.insertsAnything(bytes)) {
      needsLife = true;
      add(bytes, Kind.LEFT_TO_ANSWER);
    }
  }

  /**
   * A call that is out when the room is deleted must not be saved into the next document. A page of
   * a later document shows a deletion whose notice has not come.
   */
  void restsOn(Long shownLife) {
    if (life == null) {
      life = shownLife;
    } else if (shownLife != null && shownLife > life) {
      socket.deleted();
    }
  }

  /** What a client sent just before it left is still saved. */
  void whenIdle(Runnable then) {
    if (unsaved.isEmpty()) {
      then.run();
    } else {
      onIdle = then;
    }
  }

  private void saveNext() {
    Update first = unsaved.element();
    if (needsLife && life == null) {
      socket.call("life", Map.of(), this::takeLife);
    } else if (first.kind == Kind.LEFT_TO_ANSWER && life == 0) {
      // The room has had no other document.
      saved(1);
    } else if (first.kind == Kind.LEFT_TO_ANSWER) {
      checkOrigin(new CopySketch(first.bytes));
    } else if (first.needsParts) {
      parts = new UpdateSplitter(first.bytes);
      countParts();
    } else if (first.kind != Kind.EDIT) {
      callInLife("restore", withKind(Map.of("update", first.bytes.toByteArray())), () -> saved(1));
    } else {
      saveSmallOnes();
    }
  }

  private void checkOrigin(CopySketch sketch) {
    if (hasFailed) {
      return;
    }
    try {
      if (sketch.readOn()) {
        loop.schedule(() -> checkOrigin(sketch), 0, NANOSECONDS);
      } else {
        call("lacks", Map.of("update", sketch.finish().toByteArray()), () -> saved(1));
      }
    } catch (MalformedException e) {
      fail(Result.refusal(Code.BAD_REQUEST, e.getMessage()));
    }
  }

  private void takeLife(Result result) {
    if (result.code() != Code.OK) {
      fail(result);
    } else {
      YjsPayloads.life(result.value())
          .ifPresentOrElse(
              this::restsOn,
              () -> fail(Result.refusal(Code.OBJECT_FAILED, "the host sent a malformed life")));
    }
    if (!hasFailed) {
      saveNext();
    }
  }

  private void saveSmallOnes() {
    var batch = new ArrayList<byte[]>();
    int bytes = 0;
    for (Update update : unsaved) {
      bytes += update.bytes.size();
      boolean fits = bytes <= MOST_BYTES_PER_CALL && batch.size() < MOST_UPDATES_PER_CALL;
      if (!batch.isEmpty() && !(fits && update.sharesACall())) {
        break;
      }
      batch.add(update.bytes.toByteArray());
    }
    int count = batch.size();
    if (life != null) {
      call("editIn", Map.of("life", life, "batch", batch), () -> saved(count));
    } else if (count == 1) {
      call("edit", Map.of("update", batch.getFirst()), () -> saved(1));
    } else {
      call("editAll", Map.of("batch", batch), () -> saved(count));
    }
  }

  /** Divides the update until it is known whether its parts are few, and then stages it. */
  private void countParts() {
    if (hasFailed) {
      return;
    }
    boolean mayBeFew = parts.waitingParts() <= MOST_PARTS_TOGETHER;
    try {
      if (mayBeFew && parts.readAhead()) {
        // Making a part can take milliseconds. The loop polls its sockets before a scheduled task.
        loop.schedule(this::countParts, 0, NANOSECONDS);
      } else {
        stage(UUID.randomUUID().toString(), 0, mayBeFew);
      }
    } catch (MalformedException e) {
      fail(Result.refusal(Code.BAD_REQUEST, e.getMessage()));
    }
  }

  private void stage(String id, int index, boolean areTogether) {
    if (hasFailed) {
      return;
    }
    if (parts.lacksAValue()) {
      fail(TOO_LARGE);
      return;
    } else if (!parts.hasNext()) {
      parts = null;
      callInLife("commit", withKind(Map.of("id", id, "parts", index)), () -> saved(1));
      return;
    }
    ByteString part;
    try {
      part = parts.next();
    } catch (MalformedException e) {
      fail(Result.refusal(Code.BAD_REQUEST, e.getMessage()));
      return;
    }
    if (part.size() > Yjs.MAX_PART_BYTES) {
      fail(TOO_LARGE);
    } else {
      var arguments = Map.of("id", id, "index", index, "part", part.toByteArray());
      if (areTogether) {
        callInLife("stage", arguments, () -> {});
        stage(id, index + 1, areTogether);
      } else {
        callInLife("stage", arguments, () -> stage(id, index + 1, areTogether));
      }
    }
  }

  /** Calls the form of the method that checks the document's life, if that is known. */
  private void callInLife(String method, Map<String, ?> arguments, Runnable then) {
    if (life == null) {
      call(method, arguments, then);
    } else {
      var withLife = new HashMap<String, Object>(arguments);
      withLife.put("life", life);
      call(method + "In", withLife, then);
    }
  }

  private void call(String method, Map<String, ?> arguments, Runnable then) {
    socket.call(
        method,
        arguments,
        result -> {
          if (result.code() != Code.OK) {
            refused(result);
          } else if (!hasFailed) {
            then.run();
          }
        });
  }

  /**
   * A client tidies format marks away by itself, even a viewer's. Telling that from an edit takes
   * the whole document, so the room is asked to only once a hook has refused the deletions.
   */
  private void refused(Result why) {
    boolean mayBeNoEdit =
        socket.isOwnRoom()
            && why.code() == Code.REJECTED
            && !unsaved.isEmpty()
            && unsaved.element().sharesACall()
            && !Messages.insertsAnything(unsaved.element().bytes);
    if (mayBeNoEdit) {
      unsaved.addFirst(new Update(unsaved.remove().bytes, Kind.PERHAPS_NO_EDIT, false));
      saveNext();
    } else {
      fail(why);
    }
  }

  /** Adds whether the first update is an edit. */
  private Map<String, ?> withKind(Map<String, ?> arguments) {
    var all = new HashMap<String, Object>(arguments);
    if (unsaved.element().kind != Kind.HANDSHAKE_ANSWER) {
      all.put("isEdit", true);
    }
    return all;
  }

  private void saved(int count) {
    forget(count);
    if (!unsaved.isEmpty()) {
      saveNext();
    }
  }

  /** Closes the socket, and saves no more. */
  void fail(Result why) {
    if (!hasFailed) {
      hasFailed = true;
      parts = null;
      socket.close(why);
      forget(unsaved.size());
    }
  }

  private void forget(int count) {
    int weight = 0;
    for (int i = 0; i < count; i++) {
      Update update = unsaved.remove();
      heldBytes -= update.heldBytes();
      weight += update.weight();
    }
    socket.countUnanswered(-weight);
    if (unsaved.isEmpty()) {
      onIdle.run();
    }
    memory.set(heldBytes);
  }
}
