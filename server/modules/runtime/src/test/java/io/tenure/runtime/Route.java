package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.ExactNumberParser;
import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.binding.JsonEncoder;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.ValueCodec;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** Each way by which a value leaves an object's code and becomes a Java value again. */
enum Route {
  STATE,
  /** A client gets it as a result or an event, and sends that JSON back as an argument. */
  BACK_FROM_A_CLIENT,
  /** As the argument of a message or a call. */
  TO_AN_OBJECT,
  /** The same, from version 0af4bc01, which did not mark getters. */
  FROM_AN_EARLIER_RELEASE,
  /** As the result of a call between objects, or the input of an effect. */
  RESULT_OR_EFFECT,
  THROUGH_JSON,
  TO_THE_JAVA_CLIENT;

  Object carry(Object value, Class<?> declared) {
    return switch (this) {
      case STATE -> {
        var codec = new ValueCodec(new DeclaredTypes(declared.getClassLoader()), declared);
        yield codec.decode(codec.encode(value, 1));
      }
      case BACK_FROM_A_CLIENT ->
          read(JsonMapping.ARGUMENTS, JsonEncoder.EVENTS.encode(value), declared);
      case TO_AN_OBJECT -> read(JsonMapping.WRITTEN_ARGUMENTS, checked(value, declared), declared);
      case FROM_AN_EARLIER_RELEASE ->
          read(JsonMapping.SENT_ARGUMENTS, JsonEncoder.EVENTS.encode(value), declared);
      case RESULT_OR_EFFECT -> SentValues.read(checked(value, declared), declared);
      case THROUGH_JSON -> Json.of(value).as(declared);
      case TO_THE_JAVA_CLIENT -> JsonMapping.VALUES.readValue(Json.of(value).toString(), declared);
    };
  }

  private static ByteString checked(Object value, Class<?> declared) {
    ByteString json = JsonEncoder.ARGUMENTS.encode(value);
    new SentValues().checkArrival(value, declared, () -> json);
    return json;
  }

  static Object read(JsonMapper mapper, ByteString json, Class<?> type) {
    JsonParser plain = mapper.createParser(json.toByteArray());
    return mapper.readValue(
        new ExactNumberParser(plain, true, new GetterMarks(json::toStringUtf8)), type);
  }
}
