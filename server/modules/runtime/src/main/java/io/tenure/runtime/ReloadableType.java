package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.EffectRun;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A type as one set of jars has it, and the only way to that type's classes. A host loads the same
 * jars afresh when their static fields have filled the heap. Calls are waiting then, and if they
 * held the old classes themselves, that memory would not be freed.
 */
final class ReloadableType implements ObjectType {
  private volatile UserType present;

  ReloadableType(UserType first) {
    present = first;
  }

  String className() {
    return present.className();
  }

  UserType present() {
    return present;
  }

  void replaceWith(UserType next) {
    present = next;
  }

  @Override
  public Set<String> methods() {
    return present.methods();
  }

  @Override
  public Set<String> readOnlyMethods() {
    return present.readOnlyMethods();
  }

  @Override
  public ParameterForm formOf(String method, String parameter) {
    return present.formOf(method, parameter);
  }

  @Override
  public boolean isYjsRoom() {
    return present.isYjsRoom();
  }

  @Override
  public Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
    return present.rowsLeftByDeletion(state);
  }

  @Override
  public Exposure exposure() {
    return present.exposure();
  }

  @Override
  public boolean mayHavePlainFields() {
    return present.mayHavePlainFields();
  }

  @Override
  public boolean hasHook(String hook) {
    return present.hasHook(hook);
  }

  @Override
  public InstanceLife instanceLife() {
    return present.instanceLife();
  }

  @Override
  public Outcome runEffect(EffectRun run) {
    return present.runEffect(run);
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return present.check(method, arguments);
  }

  @Override
  public Instance newInstance(String name) {
    return present.newInstance(name);
  }
}
