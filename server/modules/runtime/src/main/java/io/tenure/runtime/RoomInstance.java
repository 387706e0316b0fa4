package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Rejected;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.fields.GuardedState;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * An object of an application's type that is a Yjs room: its own instance, and a document beside
 * that. They share each turn. An editor's call that brings news passes {@code onClientCall}, then
 * goes to the document, and then to {@code onEdit}. A room with neither hook runs none of its own
 * code for an edit.
 */
public final class RoomInstance implements ObjectType.Instance {
  /** Objects that are no rooms have no field for this. */
  private static final ScopedValue<RoomInstance> RUNNING = ScopedValue.newInstance();

  private final UserObject own;
  private final RoomDocument.Factory documents;
  private final RoomDocument document;
  private long generation;
  private boolean isInEditHook;

  /** Null unless an editor's call waits for {@code onClientCall}. */
  private Function<TurnState, Outcome> waitingEdit;

  /** The document's answer to the editor's call of this turn. */
  private Outcome served;

  public RoomInstance(UserObject own, RoomDocument.Factory documents, String object) {
    this.own = own;
    this.documents = documents;
    this.document = documents.open(object, own.services().hasHook(ObjectType.EDIT_HOOK));
  }

  /** That of the turn on this thread. */
  public static RoomInstance running() {
    return RUNNING.orElseThrow(() -> new Violation("only a YjsRoom's turn has a document"));
  }

  @Override
  public Outcome run(String method, Arguments arguments, TurnState state) {
    isInEditHook = false;
    if (!YjsCalls.includes(method)) {
      return runOwnCode(method, arguments, state);
    }
    String call = YjsCalls.documentsMethodOf(method);
    boolean mustWait = own.services().admitsEdits();
    long eventBefore = state.lastEvent();
    RoomDocument.Served first = document.serve(call, arguments, state, /* takesNews= */ !mustWait);
    served = first.outcome();
    isInEditHook =
        served instanceof Outcome.Returned
            && first.hasNews()
            && (mustWait || state.lastEvent() > eventBefore)
            && own.services().hasHook(ObjectType.EDIT_HOOK);
    if (!isInEditHook) {
      return first.outcome();
    } else if (mustWait) {
      isInEditHook = false;
      waitingEdit = it -> document.serve(call, arguments, it, /* takesNews= */ true).outcome();
    } else {
      // The instance is about to see an edit that its refusal would roll back.
      state.noteChange();
    }
    var ofEditor =
        new Arguments(
            ByteString.EMPTY, /* fromQuery= */ false, arguments.caller(), arguments.socket());
    try {
      Outcome verdict = runOwnCode(ObjectType.EDIT_HOOK, ofEditor, state);
      if (!(verdict instanceof Outcome.Returned)) {
        return verdict;
      }
      return isInEditHook ? served : new Outcome.Failed("the room's code has not taken the edit");
    } finally {
      waitingEdit = null;
    }
  }

  /**
   * Gives the document the call that {@code onClientCall} has let pass, and returns the room's last
   * event. {@code onEdit} is to run only if that has risen.
   */
  public long admitEdit() {
    GuardedState state = writableState();
    served = waitingEdit.apply(state);
    isInEditHook = true;
    return switch (served) {
      case Outcome.Returned _ -> state.lastEvent();
      case Outcome.Rejected why ->
          throw state.remember(
              new Rejected(why.code().isEmpty() ? null : why.code(), why.detail()));
      case Outcome other ->
          throw state.remember(new Violation("the Yjs document has failed: " + other));
    };
  }

  private Outcome runOwnCode(String method, Arguments arguments, TurnState state) {
    generation = state.generation();
    return ScopedValue.where(RUNNING, this).call(() -> own.run(method, arguments, state));
  }

  public ByteString latestEdit() {
    if (!isInEditHook) {
      throw new Violation("only onEdit has a latest edit");
    }
    return orFailTurn(() -> document.lastAdded(own.state()));
  }

  /** With null, that is the whole document, as one update. */
  public RoomDocument.Changes since(RoomDocument.Position reached) {
    return orFailTurn(() -> document.since(reached, own.state()));
  }

  public RoomDocument.Position apply(ByteString update) {
    GuardedState state = writableState();
    return orFailTurn(() -> document.apply(update, state));
  }

  public OptionalLong ownAuthor() {
    return orFailTurn(() -> document.ownAuthor(generation, own.state()));
  }

  /** The same as {@link #apply}, for an update that the room has made under this client id. */
  public RoomDocument.Position applyOwn(ByteString update, long author) {
    if (!ownAuthor().equals(OptionalLong.of(author))) {
      document.setOwnAuthor(author, generation, writableState());
    }
    return apply(update);
  }

  private GuardedState writableState() {
    GuardedState state = own.state();
    if (!state.isWritable()) {
      throw state.remember(
          new Violation("a constructor or a read-only call may not write to the document"));
    }
    return state;
  }

  /** As an operator's deletion, it keeps editors from bringing the content back. */
  void deleteObject() {
    GuardedState state = own.state();
    Map<ByteString, ByteString> left = documents.rowsLeftByDeletion(state);
    state.deleteObject();
    left.forEach(state::putDerived);
  }

  private <T> T orFailTurn(Supplier<T> work) {
    GuardedState state = own.state();
    try {
      return work.get();
    } catch (RuntimeException e) {
      throw state.remember(e);
    }
  }

  /** No event could be told from an update. */
  public static Violation refusalToEmit() {
    return new Violation(
        "a Yjs room's events are its document's updates, so it may not emit; put the data into"
            + " the document, or use sendTo");
  }

  @Override
  public void discard() {
    own.discard();
  }

  @Override
  public boolean isLost() {
    return own.isLost();
  }

  @Override
  public long nextTimerNanos() {
    return own.nextTimerNanos();
  }

  @Override
  public long timerClockNanos() {
    return own.timerClockNanos();
  }
}
