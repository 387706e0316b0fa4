package io.tenure.backup.open;

import static io.tenure.backup.open.LineReader.require;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.values.JsonText;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.json.JsonMapper;

/** The members of a JSON object, each as its JSON. Its methods throw for what is not as asked. */
record Members(Map<String, String> json) {
  static Members parse(String entry) {
    try (JsonParser in = JsonText.FACTORY.createParser(ObjectReadContext.empty(), entry)) {
      in.nextToken();
      return ofEntryAt(in);
    }
  }

  static Members ofEntryAt(JsonParser in) {
    require(in.currentToken() == JsonToken.START_OBJECT, "an entry is not a JSON object");
    var members = new Members(new HashMap<>());
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      members.add(name, in);
    }
    return members;
  }

  /** Takes the value at which the parser stands. */
  void add(String name, JsonParser in) {
    require(
        json.put(name, JsonText.ofValueAt(in)) == null,
        "it has the member '" + Limits.shorten(name) + "' twice");
  }

  /** The JSON of the whole object, on one line. */
  @Override
  public String toString() {
    var all = new StringJoiner(",", "{", "}");
    json.forEach((name, value) -> all.add(JsonText.quote(name, new StringBuilder()) + ":" + value));
    return all.toString();
  }

  boolean has(String name) {
    return json.containsKey(name);
  }

  /** A misspelt member must not drop data without a word. */
  void allowOnly(String... names) {
    for (String name : json.keySet()) {
      require(
          Arrays.asList(names).contains(name),
          "it has no place for the member '" + Limits.shorten(name) + "'");
    }
  }

  String text(String name) {
    String value = json.getOrDefault(name, "");
    require(value.startsWith("\""), "'" + name + "' must be a string");
    return value.indexOf('\\') < 0
        ? value.substring(1, value.length() - 1)
        : JsonMapper.shared().readValue(value, String.class);
  }

  long count(String name) {
    require(
        json.getOrDefault(name, "").matches("[0-9]{1,15}"),
        "'" + name + "' must be a whole number, and not negative");
    return Long.parseLong(json.get(name));
  }

  ByteString bytes(String name) {
    String text = text(name);
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("'" + name + "' must be base64");
    }
  }
}
