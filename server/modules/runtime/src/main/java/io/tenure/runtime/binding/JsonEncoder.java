package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.Unread;
import io.tenure.payload.BytesJson;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
import java.lang.reflect.Type;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectWriter;

/** Writes results or events as JSON of a bounded size. Making one may run the user's code. */
public final class JsonEncoder {
  public static final JsonEncoder EVENTS =
      new JsonEncoder(Object.class, "an event", Limits.VALUE_BYTES);

  public static final JsonEncoder MESSAGES =
      new JsonEncoder(Object.class, "a message", Limits.VALUE_BYTES);

  public static final JsonEncoder ARGUMENTS =
      new JsonEncoder(
          Object.class,
          "the input of a message, call or effect",
          Limits.ARGUMENT_BYTES,
          /* isInput= */ true);

  public static final JsonEncoder EFFECT_RESULTS =
      new JsonEncoder(Object.class, "an effect's result", Limits.VALUE_BYTES);

  private static final ByteString END_OF_MARKS = ByteString.copyFromUtf8("" + GetterMarks.END);

  private final ObjectWriter writer;

  /** The serializer of the declared type. */
  private final ObjectWriter.Prefetch declared;

  /** Whether another object or an effect will take the value over, and may store it. */
  private final boolean isInput;

  private final String what;
  private final int limitBytes;

  private JsonEncoder(Type type, String what, int limitBytes) {
    this(type, what, limitBytes, /* isInput= */ false);
  }

  private JsonEncoder(Type type, String what, int limitBytes, boolean isInput) {
    // Not writerFor, which would write a list's elements as their declared type, whatever they are.
    JavaType resolved = JsonMapping.VALUES.constructType(type);
    this.writer = JsonMapping.VALUES.writer().forType(resolved);
    this.declared = ObjectWriter.Prefetch.empty.forRootType(writer, resolved);
    this.isInput = isInput;
    this.what = what;
    this.limitBytes = limitBytes;
  }

  /** A result shows all of its class, not just what was declared. */
  static JsonEncoder forResults(JavaType type) {
    boolean exact = type.isContainerType() || type.isReferenceType() || type.isFinal();
    return new JsonEncoder(
        exact && !type.hasRawClass(void.class) ? type : Object.class,
        "the result",
        Limits.RESULT_BYTES);
  }

  /** Loads Jackson's classes now, so that the first turn is not taken for a slow one. */
  public static void warmUp() {
    record Sample(long number, List<String> texts, Json any) {}
    ByteString json = EVENTS.encode(new Sample(1, List.of("text"), Json.parse("{}")));
    JsonMapping.ARGUMENTS.readValue(json.toByteArray(), Sample.class);
  }

  public ByteString encode(Object value) {
    return isInput ? encodeForAnObject(value) : encode(value, null);
  }

  /** The same JSON with {@link GetterMarks}, for a reader that makes Java values of it. */
  ByteString encodeForAnObject(Object value) {
    var hasMembers = new AtomicBoolean();
    var isPartial = new AtomicBoolean();
    Consumer<Object> check =
        part -> {
          hasMembers.setPlain(true);
          if (SentValues.checkPart(part, /* mayBePartial= */ !isInput)) {
            isPartial.setPlain(true);
          }
        };
    ByteString json = encode(value, GetterMarks.addedBy(writer, check));
    if (isPartial.getPlain()) {
      return json.concat(SentValues.END_OF_PARTIAL_RESULT);
    }
    return hasMembers.getPlain() ? json.concat(END_OF_MARKS) : json;
  }

  /** The writer of marks is mostly null. */
  private ByteString encode(Object value, ObjectWriter marking) {
    if (value instanceof Long number) {
      return ByteString.copyFromUtf8(number.toString());
    }
    if (value instanceof byte[] bytes && BytesJson.sizeOf(bytes.length) <= limitBytes) {
      TurnThread.noteOutput(bytes.length);
      return BytesJson.of(bytes);
    }
    try {
      if (marking == null) {
        // The serializer of a declared List or Map would look at each of its rows.
        boolean isUnread = value instanceof Unread rows && !rows.isDecoded();
        return ReusedGenerator.write(
            isUnread ? ObjectWriter.Prefetch.empty : declared, value, what, limitBytes);
      }
      var out = new JsonOutput();
      out.limit(what, limitBytes);
      marking.writeValue(out, value);
      return out.take();
    } catch (JacksonException e) {
      if (e.getCause() instanceof UnfitValue unfit) {
        String detail = Limits.shorten(what + " cannot be sent: " + unfit.getMessage());
        throw unfit.needsAnotherJar() ? Violation.jarMismatch(detail, null) : new Violation(detail);
      }
      if (e.getCause() != null && !(e.getCause() instanceof JacksonException)) {
        // The user's own code threw, or the limit was passed.
        throw e;
      }
      String reason =
          e instanceof StreamConstraintsException
              ? "it contains itself, or is nested too deeply"
              : e.getOriginalMessage();
      throw new Violation(
          Limits.shorten(
              "%s, a %s, cannot be sent as JSON: %s"
                  .formatted(
                      what,
                      value.getClass().getSimpleName(),
                      UnfitValue.of(reason, e).getMessage())));
    }
  }
}
