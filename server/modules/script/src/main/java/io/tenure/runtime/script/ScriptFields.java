package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Json;
import io.tenure.api.Range;
import io.tenure.runtime.fields.Fields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves a script's requests to its cells, maps and logs. They are Java's own, and hold JSON. */
final class ScriptFields {
  /** Only the script knows a cell's initial value. This stands for it, and no script writes it. */
  private static final Json UNSET = Json.parse("{\"$\":\"unset\"}");

  private static final int MOST_INPUT_FIELDS = 6;
  private static final int MOST_INPUT_CHARS = 256;

  /** A script reads this as it does a cell. Its text has the ids of the open raw sockets. */
  private static final String OPEN_SOCKETS = "s";

  /** About 120 sockets. Sending a message to more costs far more than a trip. */
  private static final int MOST_SOCKETS_CHARS = 2_048;

  /** A script may name its fields anew whenever it is constructed. */
  private static final int MOST_KEPT = 1_024;

  /** A map's value that a run has replaced, and that may not be of the map's declared type. */
  record Replaced(String field, long fingerprint, ByteString json) {}

  private final ScriptObject object;
  private final Fields maker;

  /** By their kind's letter and their name, as requests give them. */
  private final Map<String, Object> known = HashMap.newHashMap(1);

  /** The fields among the {@link #inputs}, each followed by the text that it was last seen with. */
  private final List<String> inputFields = new ArrayList<>(0);

  private List<Replaced> replaced = List.of();

  ScriptFields(ScriptObject object, Fields maker) {
    this.object = object;
    this.maker = maker;
  }

  /** A field remembers things about its stored value, which a failed run may have made untrue. */
  void forget() {
    known.clear();
    inputFields.clear();
    replaced = List.of();
  }

  /** Returns those of the run that has just ended. */
  List<Replaced> takeReplaced() {
    List<Replaced> taken = replaced;
    replaced = List.of();
    return taken;
  }

  /**
   * What a run gets without asking: the number of the last event, and pairs of a field and a text.
   * Those are what the script has read before: small cells, the sizes of logs, and a short list of
   * open sockets.
   */
  List<String> inputs() {
    for (int i = 0; i < inputFields.size(); i += 2) {
      inputFields.set(i + 1, textIn(inputFields.get(i)));
    }
    return inputsAsLeft();
  }

  /** The same without reading any state, and so only a guess. */
  List<String> inputsAsLeft() {
    for (int i = inputFields.size() - 2; i >= 0; i -= 2) {
      int mostChars =
          inputFields.get(i).equals(OPEN_SOCKETS) ? MOST_SOCKETS_CHARS : MOST_INPUT_CHARS;
      if (inputFields.get(i + 1).length() > mostChars) {
        inputFields.subList(i, i + 2).clear();
      }
    }
    List<String> inputs = new ArrayList<>(1 + inputFields.size());
    inputs.add(Long.toString(object.lastEvent()));
    inputs.addAll(inputFields);
    return inputs;
  }

  /** Whether the running turn's state is as these inputs say. */
  boolean hasInputs(List<String> inputs) {
    for (int i = 1; i < inputs.size(); i += 2) {
      if (!read(inputs.get(i)).equals(inputs.get(i + 1))) {
        return false;
      }
    }
    return Long.parseLong(inputs.getFirst()) == object.lastEvent();
  }

  void serve(String request, Frame in, Frame.Builder answer) {
    String field = in.text();
    switch (request) {
      case "read" -> answer.add(read(field));
      case "cell.set" -> write(field, in.json());
      case "map.get" -> answer.addNullable(map(field).get(in.text()));
      case "map.has" -> answer.add(map(field).containsKey(in.text()));
      case "map.set" -> {
        String key = in.text();
        Json value = in.json();
        typedMap(field, in).put(key, value);
      }
      case "map.delete" -> map(field).remove(in.text());
      case "map.size" -> answer.add(map(field).size());
      case "map.clear" -> typedMap(field, in).clear();
      case "map.getAll" -> addEntries(map(field).getAll(in.texts()), answer);
      case "map.first" -> addEntries(narrowed(map(field), in).first(in.count()), answer);
      case "map.last" -> addEntries(narrowed(map(field), in).last(in.count()), answer);
      case "log.append" -> append(field, log(field, in.number()), in.json());
      case "log.range" ->
          log(field, in.number()).range(in.number(), in.number()).forEach(answer::addNullable);
      case "log.last" -> log(field, in.number()).last(in.count()).forEach(answer::addNullable);
      default -> throw new IllegalArgumentException("unknown request " + request);
    }
  }

  private String read(String field) {
    String text = textIn(field);
    if (!noteText(field, text) && inputFields.size() < 2 * MOST_INPUT_FIELDS) {
      Collections.addAll(inputFields, field, text);
    }
    return text;
  }

  private void write(String field, Json value) {
    cell(field).set(value);
    var _ = noteText(field, String.valueOf(value));
  }

  private void append(String field, DurableLog<Json> log, Json entry) {
    var _ = noteText(field, Long.toString(log.append(entry) + 1));
  }

  /** Returns false if the field is not among the inputs. */
  private boolean noteText(String field, String text) {
    for (int i = 0; i < inputFields.size(); i += 2) {
      if (inputFields.get(i).equals(field)) {
        inputFields.set(i + 1, text);
        return true;
      }
    }
    return false;
  }

  /** The open sockets, a log's size, or a cell's value, which is empty if it was never set. */
  private String textIn(String field) {
    if (field.equals(OPEN_SOCKETS)) {
      return String.join(",", object.openSockets());
    } else if (field.startsWith("l")) {
      return Long.toString(log(field, Long.MAX_VALUE).size());
    }
    String text = String.valueOf(cell(field).get());
    return text.equals(UNSET.toString()) ? "" : text;
  }

  @SuppressWarnings("unchecked") // The first letter of the key says which kind it is.
  private Cell<Json> cell(String field) {
    Object cell = known.get(field);
    return (Cell<Json>)
        (cell != null
            ? cell
            : keep(field, maker.cell(object, field.substring(1), Json.class, UNSET)));
  }

  @SuppressWarnings("unchecked")
  private DurableMap<Json> map(String field) {
    Object map = known.get(field);
    return (DurableMap<Json>)
        (map != null ? map : keep(field, maker.map(object, field.substring(1), Json.class)));
  }

  /** The request ends with the fingerprint of the map's type, unless the bundle is of 0.3.0. */
  @SuppressWarnings("unchecked")
  private DurableMap<Json> typedMap(String field, Frame in) {
    long fingerprint = in.hasMore() ? in.number() : 0;
    if (fingerprint == 0) {
      return map(field);
    }
    String key = fingerprint + field;
    Object map = known.get(key);
    return (DurableMap<Json>)
        (map != null
            ? map
            : keep(
                key,
                maker.map(
                    object,
                    field.substring(1),
                    fingerprint,
                    json -> noteReplaced(new Replaced(field, fingerprint, json)))));
  }

  private void noteReplaced(Replaced value) {
    replaced = replaced.isEmpty() ? new ArrayList<>() : replaced;
    replaced.add(value);
  }

  @SuppressWarnings("unchecked")
  private DurableLog<Json> log(String field, long kept) {
    String key = kept + field;
    Object log = known.get(key);
    return (DurableLog<Json>)
        (log != null ? log : keep(key, maker.log(object, field.substring(1), Json.class, kept)));
  }

  private Object keep(String key, Object field) {
    if (known.size() < MOST_KEPT) {
      known.put(key, field);
    }
    return field;
  }

  private static Range<Json> narrowed(Range<Json> whole, Frame in) {
    Range<Json> range = whole;
    List<String> bounds = in.texts();
    for (int i = 0; i < bounds.size(); i += 2) {
      String key = bounds.get(i + 1);
      range =
          switch (bounds.get(i)) {
            case "from" -> range.from(key);
            case "after" -> range.after(key);
            case "before" -> range.before(key);
            default -> range.withPrefix(key);
          };
    }
    return range;
  }

  private static void addEntries(Map<String, Json> entries, Frame.Builder answer) {
    entries.forEach((key, value) -> answer.add(key).addNullable(value));
  }
}
