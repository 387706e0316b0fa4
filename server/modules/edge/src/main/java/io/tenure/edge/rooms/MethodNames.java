package io.tenure.edge.rooms;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Interner;
import io.tenure.wire.CallBody;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Some of a type's methods. Equal sets are one object, which stays in the processor's cache. */
final class MethodNames {
  private static final Interner<MethodNames> SHARED = Interner.newWeakInterner();

  static final MethodNames NONE = of(List.of());

  private final List<String> names;
  private final byte[][] encoded;

  private MethodNames(List<String> names) {
    this.names = List.copyOf(names);
    this.encoded = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  static MethodNames of(List<String> names) {
    return SHARED.intern(new MethodNames(names));
  }

  MethodNames with(String name) {
    return names.contains(name)
        ? this
        : of(Stream.concat(names.stream(), Stream.of(name)).toList());
  }

  boolean hasMethodOf(CallBody call) {
    for (byte[] name : encoded) {
      if (Arrays.equals(name, 0, name.length, call.text(), call.methodAt(), call.keyAt())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof MethodNames it && names.equals(it.names);
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }
}
