package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.ClientCall;
import io.tenure.api.Effect;
import io.tenure.api.spi.ObjectContext;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.binding.UserMethod;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.outgoing.Invocations;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.outgoing.Report;
import java.util.ArrayDeque;

/** An object whose code is a class in this JVM. */
sealed class JavaObject extends UserObject permits KeptJavaObject {

  /** Null until a turn has constructed it. */
  private Object target;

  JavaObject(UserType type, String object) {
    super(type, object);
  }

  @Override
  public Outcome run(String methodName, Arguments arguments, TurnState turnState) {
    UserMethod method = type().method(methodName);
    var guarded = new GuardedState(turnState);
    Thread thread = Thread.currentThread();
    ClassLoader hostLoader = thread.getContextClassLoader();
    Throwable thrown = null;
    try {
      thread.setContextClassLoader(type().loader());
      Object[] values = valuesFor(method, methodName, arguments);
      beginRun(guarded, arguments);
      guarded.noteCodeRun();
      if (target == null) {
        construct(guarded);
      }
      if (type().clientCalls != null) {
        askClientCallHook(type().clientCalls.of(methodName, arguments), guarded);
      }
      if (!method.readOnly()) {
        guarded.allowWritesOfCaller();
      } else if (methodName.equals(WebCalls.READ)) {
        guarded.noteGet();
      }
      FieldSnapshot before = guarded.watchesFields() ? new FieldSnapshot(target) : null;
      var returned =
          new Outcome.Returned(
              admitsNoEdit(methodName, guarded)
                  ? ByteString.EMPTY
                  : method.invoke(receiverOf(methodName), values, arguments));
      if (before != null && before.provesUnchanged(target)) {
        guarded.noteSameFields();
      }
      if (guarded.fault() == null) {
        saveSql();
        return returned;
      }
    } catch (Throwable e) {
      thrown = e;
    } finally {
      endRun();
      thread.setContextClassLoader(hostLoader);
      if (type().loader() instanceof JarLoader loader && loader.isRetired()) {
        // It may have put its classes back into the caches that the reload cleared.
        Application.forgetOldClasses();
      }
    }
    if (!type().instanceLife().isKept()) {
      // Its plain fields may remember writes that are now rolled back.
      target = null;
    }
    if (type().loader() instanceof JarLoader loader && loader.noteIfClassIsBroken(thrown)) {
      return Outcome.notRun("its code has to be loaded afresh");
    }
    return failedRun(method.failures(), arguments, guarded, thrown);
  }

  private Object[] valuesFor(UserMethod method, String methodName, Arguments arguments) {
    if (arguments.report() != null) {
      return new Object[] {argumentFor(arguments.report())};
    } else if (arguments.reading().isRaw()) {
      ByteString message = arguments.json();
      return new Object[] {
        RawSocketUse.socketOf(arguments),
        methodName.equals(ObjectType.TEXT_HOOK) ? message.toStringUtf8() : message.toByteArray()
      };
    }
    return method.bind(arguments);
  }

  /** The call is null if no client has asked for the turn. */
  private void askClientCallHook(ClientCall call, GuardedState guarded) throws Throwable {
    if (call != null) {
      guarded.noteClientCallHook(true);
      var _ =
          type()
              .method(ObjectType.CLIENT_CALL_HOOK)
              .invoke(target, new Object[] {call}, guarded.arguments());
      guarded.noteClientCallHook(false);
    }
  }

  /** An editor's change waits for onClientCall. A part of a large one gives onEdit nothing yet. */
  private boolean admitsNoEdit(String methodName, GuardedState guarded) {
    if (type().clientCalls == null || !methodName.equals(ObjectType.EDIT_HOOK)) {
      return false;
    }
    long before = guarded.lastEvent();
    return RoomInstance.running().admitEdit() == before;
  }

  Object receiverOf(String methodName) {
    return target;
  }

  @Override
  public int touch(int depth) {
    // A turn on another thread may be changing the field. Finding the class reads the object.
    Object known = target;
    return known != null && (depth == 0 || known.getClass() != Object.class) ? 1 : 0;
  }

  private Object argumentFor(Report report) {
    return switch (report.item()) {
      case Outgoing.Message message -> Invocations.undelivered(message, report.answer());
      case Outgoing.Effect effect -> type().effects().resultOf(effect, report.answer());
    };
  }

  private void construct(GuardedState guarded) throws Throwable {
    // Offered once, so that an object which the constructor makes with `new` cannot claim it too.
    var offer = new ArrayDeque<ObjectContext>(1);
    offer.add(this);
    beginConstruction();
    target = ScopedValue.where(OFFERED, offer::poll).call(type()::construct);
    guarded.setConstructing(false);
  }

  @Override
  public String startEffect(Effect effect) {
    Outgoing.Effect stored = type().effects().store(state().callJournal().nextEffectKey(), effect);
    state().post(stored);
    return stored.key();
  }

  final UserType type() {
    return (UserType) services();
  }
}
