package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.ReusedParser;
import io.tenure.runtime.Arguments;
import java.io.StringWriter;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The query beside a raw body, if its client has named every string. Its values then need not be
 * guessed from the parameters' types, and fare just as they would in a body of JSON.
 */
public final class ExactQuery {
  private ExactQuery() {}

  /** A client says so by naming the body too, which the edge has already put first in the list. */
  public static boolean namesEveryString(List<String> strings) {
    return !strings.isEmpty() && strings.lastIndexOf(strings.getFirst()) > 0;
  }

  /** Returns any other arguments as they are. Throws {@link ArgumentMismatch}. */
  public static Arguments asJson(Arguments given) {
    if (!namesEveryString(given.strings())) {
      return given;
    }
    return new Arguments(
        jsonOf(given),
        /* fromQuery= */ false,
        given.caller(),
        given.socket(),
        given.callingObject());
  }

  private static ByteString jsonOf(Arguments given) {
    var json = new StringWriter();
    ReusedParser in = Arguments.parserOf(given.json());
    try (JsonGenerator out = JsonMapping.ARGUMENTS.createGenerator(json)) {
      in.nextToken();
      out.writeStartObject();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        out.writeName(name);
        if (in.nextToken() != JsonToken.VALUE_STRING || given.strings().contains(name)) {
          out.copyCurrentStructure(in);
        } else if (isOneValue(in.getString())) {
          out.writeRawValue(in.getString());
        } else {
          throw new ArgumentMismatch(
              "argument '" + name + "' must be JSON, or be named in Tenure-Strings");
        }
      }
      out.writeEndObject();
    } catch (JacksonException _) {
      throw new ArgumentMismatch("an argument is given twice, or its name is too long");
    } finally {
      in.release();
    }
    return ByteString.copyFromUtf8(json.toString());
  }

  private static boolean isOneValue(String text) {
    try (JsonParser in = JsonMapping.ARGUMENTS.createParser(text)) {
      return in.nextToken() != null && in.skipChildren().nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }
}
