package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Arguments.Reading;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.JavaType;

/**
 * Tells a sender whether its own jar's version of a method would take some arguments. If it would,
 * and the receiver does not, then their jars differ. This may run the user's code.
 */
public final class ArgumentCheck {
  private final Binder binder;

  public ArgumentCheck(List<String> names, List<JavaType> types) {
    binder =
        new Binder(
            IntStream.range(0, names.size())
                .mapToObj(i -> new UserParameter(names.get(i), types.get(i)))
                .toList());
  }

  /** Why the arguments would be refused, if they would. */
  public Optional<RuntimeException> refusalOf(ByteString json, Reading reading) {
    try {
      binder.bind(
          new Arguments(json, false, Optional::empty, 0, "", false, null, List.of(), reading));
      return Optional.empty();
    } catch (RuntimeException refusal) {
      return Optional.of(refusal);
    }
  }
}
