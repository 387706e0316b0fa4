package io.tenure.runtime.script;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Json;
import io.tenure.api.Range;
import io.tenure.runtime.fields.Fields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves a script's requests to its cells, maps and logs. They are Java's own, and hold JSON. */
final class ScriptFields {
  /** Only the script knows a cell's initial value. This stands for it, and no script writes it. */
  private static final Json UNSET = Json.parse("{\"$\":\"unset\"}");

  private static final int MOST_SENT_CELLS = 8;
  private static final int MOST_SENT_CELL_CHARS = 1_024;

  /** A script may name its fields anew whenever it is constructed. */
  private static final int MOST_KEPT = 1_024;

  private final ScriptObject object;
  private final Fields maker;

  /** By their kind's letter and their name, as requests give them. */
  private final Map<String, Object> known = HashMap.newHashMap(1);

  /** Small cells that the script has read. They go with each turn, which saves it a round trip. */
  private final List<String> sentCells = new ArrayList<>(0);

  ScriptFields(ScriptObject object, Fields maker) {
    this.object = object;
    this.maker = maker;
  }

  /** A field remembers things about its stored value, which a failed run may have made untrue. */
  void forget() {
    known.clear();
    sentCells.clear();
  }

  void addSmallCellsTo(Frame.Builder start) {
    for (int i = sentCells.size() - 1; i >= 0; i--) {
      String text = textIn(sentCells.get(i));
      start.add(sentCells.get(i)).add(text);
      if (text.length() > MOST_SENT_CELL_CHARS) {
        sentCells.remove(i);
      }
    }
  }

  void serve(String request, Frame in, Frame.Builder answer) {
    String field = in.text();
    switch (request) {
      case "cell.get" -> answer.add(read(field));
      case "cell.set" -> cell(field).set(in.json());
      case "map.get" -> answer.addNullable(map(field).get(in.text()));
      case "map.has" -> answer.add(map(field).containsKey(in.text()));
      case "map.set" -> map(field).put(in.text(), in.json());
      case "map.delete" -> map(field).remove(in.text());
      case "map.size" -> answer.add(map(field).size());
      case "map.clear" -> map(field).clear();
      case "map.getAll" -> addEntries(map(field).getAll(in.texts()), answer);
      case "map.first" -> addEntries(narrowed(map(field), in).first(in.count()), answer);
      case "map.last" -> addEntries(narrowed(map(field), in).last(in.count()), answer);
      case "log.append" -> answer.add(log(field, in).append(in.json()));
      case "log.size" -> answer.add(log(field, in).size());
      case "log.range" ->
          log(field, in).range(in.number(), in.number()).forEach(answer::addNullable);
      case "log.last" -> log(field, in).last(in.count()).forEach(answer::addNullable);
      default -> throw new IllegalArgumentException("unknown request " + request);
    }
  }

  private String read(String field) {
    String text = textIn(field);
    if (text.length() <= MOST_SENT_CELL_CHARS
        && sentCells.size() < MOST_SENT_CELLS
        && !sentCells.contains(field)) {
      sentCells.add(field);
    }
    return text;
  }

  /** Empty if the cell has never been set. */
  private String textIn(String field) {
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

  @SuppressWarnings("unchecked")
  private DurableLog<Json> log(String field, Frame in) {
    long kept = in.number();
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
