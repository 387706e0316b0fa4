package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;

/** One object and its state. Arguments and results are JSON with ' for ", to be easy to read. */
public final class TestObject {
  final ObjectType.Instance instance;
  MemoryState state = new MemoryState();

  public TestObject(ObjectType type) {
    instance = type.newInstance("room/lobby");
  }

  static TestObject of(Class<?> type) {
    return new TestObject(typeOf(type));
  }

  static ObjectType typeOf(Class<?> type) {
    Application application = Application.of(type);
    return application.type(application.typeNames().iterator().next()).orElseThrow();
  }

  static Arguments body(String json) {
    return new Arguments(ByteString.copyFromUtf8(json.replace('\'', '"')), false);
  }

  public static Outcome returned(String json) {
    return new Outcome.Returned(body(json).json());
  }

  /** Keeps the turn's writes only if it returned, as the host does. */
  Outcome run(String method, Arguments arguments) {
    MemoryState draft = state.copy();
    Outcome outcome = instance.run(method, arguments, draft);
    if (outcome instanceof Outcome.Returned) {
      state = draft;
    }
    return outcome;
  }

  public Outcome run(String method, String json) {
    return run(method, body(json));
  }

  /** Runs a method of another class on this object's state. */
  public Outcome runAs(Class<?> type, String method, String json) {
    TestObject other = of(type);
    other.state = state;
    Outcome outcome = other.run(method, json);
    state = other.state;
    return outcome;
  }

  /** The last turn's reads by key, each of which is a round trip if nothing is in memory. */
  public int fetches() {
    return state.fetches;
  }

  public long lastEvent() {
    return state.lastEvent();
  }

  public Outcome run(String method) {
    return run(method, "");
  }

  Outcome query(String method, String json) {
    return run(method, new Arguments(body(json).json(), true));
  }

  /** The result of a call that must return. */
  String call(String method, String json) {
    Outcome outcome = run(method, json);
    assertThat(outcome).isInstanceOf(Outcome.Returned.class);
    return ((Outcome.Returned) outcome).json().toStringUtf8().replace('"', '\'');
  }

  public String call(String method) {
    return call(method, "");
  }
}
