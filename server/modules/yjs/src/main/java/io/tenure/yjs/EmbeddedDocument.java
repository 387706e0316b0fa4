package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.Rejected;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.RoomDocument;
import io.tenure.runtime.Sweeps;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs an {@link EmbeddedYjs} on the state of an application's room. So editors of such a room are
 * served by the same code as those of the built-in type.
 */
public final class EmbeddedDocument implements RoomDocument {
  /** The runtime finds this as a service, because it may not depend on this package. */
  public static final class Provider implements Factory {
    private final ObjectType type =
        Application.of(EmbeddedYjs.class)
            .type(Application.typeName(EmbeddedYjs.class))
            .orElseThrow();

    private final ObjectType sweeper =
        Application.of(SweptYjs.class).type(Application.typeName(SweptYjs.class)).orElseThrow();

    public Provider() {}

    @Override
    public Optional<Outcome> sweep(TurnState state, Sweeps.Moment moment) {
      return SweptYjs.run(sweeper, state, moment);
    }

    @Override
    public boolean needsSweep(TurnState state) {
      return Erasure.in(state).isUnfinished();
    }

    @Override
    public long lastDeletedEvent(TurnState state, long lastGoneEvent) {
      return DroppedEvents.in(state).lastDeletedOf(lastGoneEvent);
    }

    @Override
    public RoomDocument open(String object, boolean hasEditHook) {
      return new EmbeddedDocument(type.newInstance(object), hasEditHook);
    }

    @Override
    public Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
      return DeletedAuthors.rowAdding(StoredAuthors.in(state, EmbeddedYjs.FIELD_PREFIX), state);
    }
  }

  static final ScopedValue<EmbeddedDocument> RUNNING = ScopedValue.newInstance();

  private static final Set<String> FOR_EDITORS =
      Set.of(
          "since",
          "life",
          "lacks",
          "edit",
          "editAll",
          "editIn",
          "restore",
          "restoreIn",
          "stage",
          "stageIn",
          "commit",
          "commitIn");
  private static final Arguments NONE = new Arguments(ByteString.EMPTY, /* fromQuery= */ false);

  final boolean hasEditHook;

  private final ObjectType.Instance instance;

  /** The events of the last call that an editor has made. */
  private final List<byte[]> added = new ArrayList<>(0);

  /** Null unless it is the room's own code that is being served. */
  private Consumer<EmbeddedYjs> work;

  private boolean takesNews;
  private boolean hasNews;

  private EmbeddedDocument(ObjectType.Instance instance, boolean hasEditHook) {
    this.instance = instance;
    this.hasEditHook = hasEditHook;
  }

  @Override
  public Served serve(String method, Arguments arguments, TurnState state, boolean takesNews) {
    added.clear();
    this.takesNews = takesNews;
    hasNews = false;
    Outcome outcome =
        FOR_EDITORS.contains(method)
            ? run(method, arguments, state)
            : new Outcome.BadArguments("a Yjs document has no such method");
    return new Served(outcome, hasNews);
  }

  /** The room's own edits pass no hook. */
  boolean admitsNews() {
    hasNews = true;
    return takesNews || work != null;
  }

  private Outcome run(String method, Arguments arguments, TurnState state) {
    return ScopedValue.where(YjsType.STATE, state)
        .where(RUNNING, this)
        .call(() -> instance.run(method, arguments, state));
  }

  void announced(byte[] event) {
    if (work == null) {
      added.add(event);
    }
  }

  void workOn(EmbeddedYjs document) {
    work.accept(document);
  }

  @Override
  public ByteString lastAdded(TurnState state) {
    OptionalLong firstChunk = Messages.noticeIn(added.getFirst());
    if (firstChunk.isPresent()) {
      return read(state, document -> document.fromChunk(firstChunk.getAsLong()));
    } else if (added.size() == 1) {
      return UnsafeByteOperations.unsafeWrap(added.getFirst());
    }
    var joined = new JoinedPages();
    added.subList(1, added.size()).forEach(it -> joined.add(UnsafeByteOperations.unsafeWrap(it)));
    return joined.finish(UnsafeByteOperations.unsafeWrap(added.getFirst()));
  }

  @Override
  public Changes since(Position reached, TurnState state) {
    return read(state, document -> document.changesSince(reached));
  }

  @Override
  public Position apply(ByteString update, TurnState state) {
    return resultOf("writeForRoom", state, document -> document.apply(update));
  }

  @Override
  public OptionalLong ownAuthor(long generation, TurnState state) {
    return read(state, document -> document.ownAuthor(generation));
  }

  @Override
  public void setOwnAuthor(long author, long generation, TurnState state) {
    var _ = resultOf("writeForRoom", state, document -> document.setOwnAuthor(author, generation));
  }

  private <T> T read(TurnState state, Function<EmbeddedYjs, T> code) {
    return resultOf("readForRoom", state, code);
  }

  /** If the state has cut the work short, the room's turn knows that already, and says so. */
  private <T> T resultOf(String method, TurnState state, Function<EmbeddedYjs, T> code) {
    List<T> result = new ArrayList<>(1);
    work = document -> result.add(code.apply(document));
    try {
      return switch (run(method, NONE, state)) {
        case Outcome.Returned _ -> result.getFirst();
        case Outcome.Rejected why -> throw new Rejected("bad_update", why.detail());
        case Outcome.Failed why -> throw new Violation(why.detail());
        case Outcome other -> throw new Violation("the Yjs document has failed: " + other);
      };
    } finally {
      work = null;
    }
  }
}
