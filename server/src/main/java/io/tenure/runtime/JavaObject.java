package io.tenure.runtime;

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
final class JavaObject extends UserObject {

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
      Object[] values =
          arguments.report() == null
              ? method.bind(arguments)
              : new Object[] {argumentFor(arguments.report())};
      beginRun(guarded, arguments);
      if (target == null) {
        construct(guarded);
      }
      if (!method.readOnly()) {
        guarded.allowWrites();
      } else if (methodName.equals(WebCalls.READ)) {
        guarded.noteGet();
      }
      var returned = new Outcome.Returned(method.invoke(target, values, arguments));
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
    // Its plain fields may remember writes that are now rolled back.
    target = null;
    if (type().loader() instanceof JarLoader loader && loader.noteIfClassIsBroken(thrown)) {
      return Outcome.notRun("its code has to be loaded afresh");
    }
    return failedRun(method.failures(), arguments, guarded, thrown);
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
    try {
      target = ScopedValue.where(OFFERED, offer::poll).call(type()::construct);
    } finally {
      guarded.setConstructing(false);
    }
  }

  @Override
  public String startEffect(Effect effect) {
    Outgoing.Effect stored = type().effects().store(state().callJournal().nextEffectKey(), effect);
    state().post(stored);
    return stored.key();
  }

  private UserType type() {
    return (UserType) services();
  }
}
