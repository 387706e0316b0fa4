package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.ClientCall;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ClientCalls;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.InstanceLife;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.RoomDocument;
import io.tenure.runtime.TypeServices;
import io.tenure.runtime.Violation;
import io.tenure.runtime.binding.ArgumentMismatch;
import io.tenure.runtime.fields.Fields;
import io.tenure.runtime.fields.StateEntry;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Invocations;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.sql.TypeSql;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** One of the user's TypeScript classes, as its bundle's manifest describes it. */
final class ScriptType implements TypeServices {
  private static final List<String> HOOKS =
      List.of(
          PRESENCE_HOOK,
          ALARM_HOOK,
          CONNECT_HOOK,
          UNDELIVERED_HOOK,
          EFFECT_HOOK,
          TEXT_HOOK,
          BYTES_HOOK,
          SOCKET_CLOSE_HOOK,
          CLIENT_CALL_HOOK,
          EDIT_HOOK,
          WebCalls.READ,
          WebCalls.WRITE);

  /**
   * A method or a hook.
   *
   * @param key as the host calls it
   * @param name as the class has it
   * @param title such as "counter.add"
   */
  record Method(
      String key,
      String name,
      String title,
      boolean isReadOnly,
      Failures failures,
      Batching batching) {
    boolean isHandler() {
      return name.equals("onRequest");
    }
  }

  final String name;
  final Workers workers;
  final Keepers keepers;

  private final Environment environment;
  private final TypeSql sql;
  private final EffectWorkers effects;
  private final Failures effectFailures;
  private final Fields fields = new Fields(ScriptType.class);
  private final Map<String, Method> methods = new HashMap<>();
  private final Set<String> methodNames;
  private final Set<String> readOnlyNames;
  private final Exposure exposure;
  private final ScriptParameters parameters;
  private final boolean hasPlainFields;
  private final InstanceLife instanceLife;
  private final RoomDocument.Factory documents;

  /** A bundle has its own worker, and that of 0.4.0 expects an edit to be in the document. */
  private final boolean canAdmitEdits;

  /** Null unless the class has the hook that is told of those. */
  private final ClientCalls clientCalls;

  /** Empty if its bundle was built before shapes were recorded. */
  private final Optional<List<Place>> places;

  private volatile Invocations invocations = new Invocations(Map.of(), Map.of());
  private volatile Set<String> scriptTypes = Set.of();

  ScriptType(
      String name,
      JsonNode description,
      JsonNode definitions,
      Optional<List<Place>> places,
      Environment environment,
      TypeSql sql,
      Workers workers,
      Keepers keepers,
      EffectWorkers effects) {
    this.name = name;
    this.parameters = new ScriptParameters(description.path("methods"), definitions);
    this.places = places;
    this.environment = environment;
    this.sql = sql;
    this.workers = workers;
    this.effects = effects;
    this.effectFailures = new Failures("an effect of " + name, System::nanoTime);
    this.keepers = keepers;
    this.documents =
        description.path("isYjsRoom").asBoolean(false) ? RoomDocument.Factory.load() : null;
    this.canAdmitEdits = description.path("admitsEdits").asBoolean(false);
    JsonNode keeps = description.path("keepsInstance");
    this.instanceLife =
        InstanceLife.of(keeps.isObject(), keeps.path("resumesSockets").asBoolean(false));
    this.hasPlainFields =
        instanceLife.isKept() || description.path("hasPlainFields").asBoolean(true);
    this.methodNames = Set.copyOf(description.path("methods").propertyNames());
    this.readOnlyNames = methodsMarked("isReadOnly", description);
    methodNames.forEach(method -> add(method, method, readOnlyNames.contains(method)));
    for (String hook : HOOKS) {
      String method = hook.substring(0, hook.indexOf('('));
      if (description.path("hooks").has(method)) {
        add(hook, method, /* isReadOnly= */ hook.equals(WebCalls.READ));
      }
    }
    for (String hook : ClientCalls.impliedHooks(methods::containsKey)) {
      add(hook, "onConnect", /* isReadOnly= */ false);
    }
    if (documents != null && methods.containsKey(CLIENT_CALL_HOOK)) {
      add(EDIT_HOOK, "onEdit", /* isReadOnly= */ false);
    }
    if (instanceLife.isKept()) {
      add(TIMER, TIMER, /* isReadOnly= */ false);
    }
    this.clientCalls = methods.containsKey(CLIENT_CALL_HOOK) ? new ClientCalls(this) : null;
    this.exposure =
        new Exposure(
            methodsMarked("isInternal", description),
            methods.containsKey(WebCalls.WRITE),
            description.path("publicPaths").valueStream().map(JsonNode::asString).toList(),
            description.path("publicCreates").asBoolean(false));
  }

  private static Set<String> methodsMarked(String mark, JsonNode description) {
    Set<String> marked = new HashSet<>();
    for (var method : description.path("methods").properties()) {
      if (method.getValue().path(mark).asBoolean(false)) {
        marked.add(method.getKey());
      }
    }
    return Set.copyOf(marked);
  }

  private void add(String key, String method, boolean isReadOnly) {
    String title = name + "." + method;
    methods.put(
        key,
        new Method(
            key, method, title, isReadOnly, new Failures(title, System::nanoTime), new Batching()));
  }

  void setSiblings(
      Map<String, Class<?>> javaTypes,
      Set<String> scriptTypes,
      Map<String, ObjectType> ofOtherBundles) {
    this.invocations = new Invocations(javaTypes, ofOtherBundles);
    this.scriptTypes = Set.copyOf(scriptTypes);
  }

  boolean isScript(String type) {
    return scriptTypes.contains(type);
  }

  Method method(String key) {
    Method method = methods.get(key);
    if (method == null) {
      throw new IllegalArgumentException(name + " has no method " + key);
    }
    return method;
  }

  /**
   * What a worker is told to run. If onClientCall is to run first, "?r" or "?w" comes before it, or
   * "?e" if an edit waits for that.
   */
  String orderFor(Method method, Arguments arguments) {
    ClientCall call = clientCalls == null ? null : clientCalls.of(method.key, arguments);
    if (call == null) {
      return method.name;
    } else if (method.key.equals(EDIT_HOOK) && admitsEdits()) {
      return "?e" + method.name;
    }
    return (call.isReadOnly() ? "?r" : "?w") + method.name;
  }

  @Override
  public boolean admitsEdits() {
    return canAdmitEdits && clientCalls != null;
  }

  @Override
  public RoomDocument.Factory documents() {
    return documents;
  }

  @Override
  public InstanceLife instanceLife() {
    return instanceLife;
  }

  @Override
  public Set<String> methods() {
    return methodNames;
  }

  @Override
  public Set<String> readOnlyMethods() {
    return readOnlyNames;
  }

  @Override
  public ParameterForm formOf(String method, String parameter) {
    return parameters.formOf(method, parameter);
  }

  @Override
  public Exposure exposure() {
    return exposure;
  }

  @Override
  public boolean mayHavePlainFields() {
    return hasPlainFields;
  }

  @Override
  public boolean hasHook(String hook) {
    return methods.containsKey(hook);
  }

  @Override
  public Outcome runEffect(EffectRun run) {
    return effects.run(run, effectFailures);
  }

  /** If no worker gives an answer, the turn itself will find out what is wrong. */
  @Override
  public Optional<Outcome.BadArguments> check(String key, Arguments arguments) {
    Method method = methods.get(key);
    Worker worker = methodNames.contains(key) ? workers.take(method.title, null) : null;
    if (worker == null) {
      return Optional.empty();
    }
    try {
      var question = new Frame.Builder("check").add(name).add(method.name);
      worker.send(ScriptArguments.addTo(question, method, arguments));
      Frame answer = worker.receive().nested();
      if (answer.text().equals("mismatch")) {
        throw ScriptArguments.mismatchIn(answer, arguments);
      }
    } catch (ArgumentMismatch mismatch) {
      return Optional.of(new Outcome.BadArguments(mismatch.getMessage()));
    } catch (IOException | RuntimeException | Error _) {
      worker.markSpent();
    } finally {
      workers.giveBack(method.title, worker);
    }
    return Optional.empty();
  }

  @Override
  public List<Place> places() {
    return places.orElse(List.of());
  }

  /** It runs no migration, and only holds the value to the type that the migration takes. */
  @Override
  public Optional<String> whyUnreadable(String objectName, ByteString key, ByteString value) {
    StateEntry entry = StateEntry.of(key, value);
    boolean isEntry = entry.key() != null && List.of("map", "log").contains(entry.kind());
    if (!isEntry && !entry.kind().equals("cell")) {
      return Optional.empty();
    } else if (places.isEmpty()) {
      throw new ApplicationException("build the project with this release's tenure-objects first");
    } else if (!value.isValidUtf8() || value.byteAt(0) < ' ') {
      return Optional.of(
          "the %s '%s' holds a value that Java has stored".formatted(entry.kind(), entry.field()));
    }
    var question = new Frame.Builder("checkStored").add(name);
    addStored(question, entry.kind().charAt(0) + entry.field(), 0, value);
    Worker worker = workers.take(name, null);
    if (worker == null) {
      throw new ApplicationException("cannot start a Node process");
    }
    try {
      ScriptObject.requireFit(worker, question);
      return Optional.empty();
    } catch (Violation e) {
      return Optional.of(e.getMessage());
    } catch (IOException e) {
      throw new ApplicationException("a Node process has ended: " + e.getMessage(), e);
    } finally {
      workers.giveBack(name, worker);
    }
  }

  /** Adds a value to a "checkStored". The fingerprint of its field's type is 0 if it is unknown. */
  void addStored(Frame.Builder question, String field, long fingerprint, ByteString json) {
    question.add(field);
    places.ifPresent(_ -> question.add(fingerprint));
    question.add(json);
  }

  @Override
  public boolean makesForecasts() {
    return !hasPlainFields;
  }

  @Override
  public Forecast forecast(Forecast.WaitingCall call) {
    return methodNames.contains(call.method())
            || (call.arguments().reading().isRaw() && hasHook(call.method()))
        ? ScriptForecast.of(this, method(call.method()), call)
        : null;
  }

  @Override
  public Instance newInstance(String object) {
    return completed(
        instanceLife.isKept() ? new KeptScriptObject(this, object) : new ScriptObject(this, object),
        object);
  }

  @Override
  public Environment environment() {
    return environment;
  }

  @Override
  public Fields fields() {
    return fields;
  }

  @Override
  public TypeSql sql() {
    return sql;
  }

  @Override
  public Invocations invocations() {
    return invocations;
  }
}
