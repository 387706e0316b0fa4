package io.tenure.runtime.binding;

import static java.util.stream.Collectors.joining;

import io.tenure.api.spi.GetterMarks;
import io.tenure.api.spi.ReusedParser;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Arguments.Reading;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.values.TypeShapes;
import java.util.List;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;

/** Matches a call's named arguments to a method's parameters. */
final class Binder {
  private final List<UserParameter> parameters;

  Binder(List<UserParameter> parameters) {
    this.parameters = List.copyOf(parameters);
  }

  /** Throws {@link ArgumentMismatch}, or whatever the user's code throws as its values are made. */
  Object[] bind(Arguments arguments) {
    var values = new Object[parameters.size()];
    var given = new boolean[parameters.size()];
    if (!ArgumentText.withoutByteOrderMark(arguments.json()).isEmpty()) {
      read(ExactQuery.asJson(arguments), values, given);
    }
    for (int i = 0; i < values.length; i++) {
      if (!given[i]) {
        values[i] = parameters.get(i).absent();
      }
    }
    return values;
  }

  List<TypeShapes.Parameter> describeParameters() {
    return parameters.stream().map(UserParameter::describe).toList();
  }

  ParameterForm formOf(String name) {
    return parameters.stream()
        .filter(parameter -> parameter.name().equals(name))
        .map(UserParameter::form)
        .findFirst()
        .orElse(ParameterForm.EITHER);
  }

  private void read(Arguments arguments, Object[] values, boolean[] given) {
    if (!arguments.json().isValidUtf8()) {
      throw ArgumentText.refusalOf(arguments.json(), "the arguments are not UTF-8");
    }
    ReusedParser in = Arguments.parserOf(arguments.json());
    try {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw ArgumentText.refusalOf(arguments.json(), "the arguments must be a JSON object");
      }
      GetterMarks marks = null;
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        JsonToken first = in.nextToken();
        if (first == JsonToken.VALUE_NULL && isAddedByAnotherJar(name, arguments.reading())) {
          continue;
        }
        int index = indexOf(name);
        UserParameter parameter = parameters.get(index);
        boolean isString = first == JsonToken.VALUE_STRING;
        if (marks == null && !parameter.isSimple()) {
          marks = new GetterMarks(arguments.json()::toStringUtf8);
        }
        values[index] =
            arguments.fromQuery() && isString
                ? parameter.readFromQuery(in, arguments.strings().contains(name))
                : parameter.read(in, arguments.reading(), marks);
        given[index] = true;
      }
      if (in.nextToken() != null) {
        throw new ArgumentMismatch("there is more after the arguments' closing brace");
      }
    } catch (StreamConstraintsException _) {
      throw new ArgumentMismatch(
          "the arguments are nested too deeply, or a name or number is too long");
    } catch (StreamReadException e) {
      throw ArgumentText.refusalOf(
          arguments.json(), "the arguments are not valid JSON: " + withoutAdvice(e));
    } finally {
      in.release();
    }
  }

  /**
   * The sender's own jar has taken these arguments, so a name that this one lacks is no mistake.
   */
  private boolean isAddedByAnotherJar(String name, Reading reading) {
    return (reading == Reading.AS_STORED || reading == Reading.AS_STORED_OR_LATER)
        && parameters.stream().noneMatch(parameter -> parameter.name().equals(name));
  }

  private int indexOf(String name) {
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).name().equals(name)) {
        return i;
      }
    }
    String known = parameters.stream().map(UserParameter::name).collect(joining(", "));
    throw new ArgumentMismatch(
        "unknown argument '%s'; the method takes %s"
            .formatted(name, known.isEmpty() ? "none" : known));
  }

  /** Jackson goes on to name its own settings, which a caller can do nothing about. */
  private static String withoutAdvice(StreamReadException e) {
    return e.getOriginalMessage()
        .replaceFirst("(?s)(: enable `| \\(start marker| \\(for | \\(not recognized).*", "");
  }
}
