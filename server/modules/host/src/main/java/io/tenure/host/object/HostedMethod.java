package io.tenure.host.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.host.usage.MethodMeters;
import io.tenure.runtime.ObjectType;

/** All that a host's loop needs to know of one of a type's own methods. */
public final class HostedMethod {
  public final String name;

  /** The "type.method". */
  final String kind;

  final byte[] nameBytes;
  final boolean isReadOnly;

  /** Only other objects may call it. */
  final boolean isInternal;

  /** Whether its name could be taken for one of the host's own, which all have parentheses. */
  public final boolean looksBuiltIn;

  /** Null until it is first called, since only then does it get its series. */
  public MethodMeters meters;

  HostedMethod(String typeName, ObjectType type, String name) {
    this.name = name;
    this.kind = typeName + "." + name;
    this.nameBytes = name.getBytes(UTF_8);
    this.isReadOnly = type.readOnlyMethods().contains(name);
    this.isInternal = type.exposure().internalMethods().contains(name);
    this.looksBuiltIn = name.isEmpty() || name.contains("(");
  }
}
