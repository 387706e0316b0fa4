package io.tenure.host.object;

import io.tenure.host.code.CodeVersion;
import io.tenure.host.code.UnknownType;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.CallBody;
import io.tenure.wire.ObjectNames;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** One type as one jar has it, with a table that finds a call's method by its bytes. */
public final class HostedType {
  /** One loop's types. It keeps only those of one version, so that replaced jars can be freed. */
  public static final class Index {
    private record Key(String name, ObjectType code) {}

    private final Map<Key, HostedType> known = new HashMap<>();
    private CodeVersion version;

    public HostedType of(CodeVersion present, String object) {
      keepOnly(present);
      String name = ObjectNames.typeOf(object);
      ObjectType code = present.typeOf(name, object);
      // A client can make up any number of unknown names.
      return code instanceof UnknownType
          ? new HostedType(name, code)
          : known.computeIfAbsent(new Key(name, code), _ -> new HostedType(name, code));
    }

    public void keepOnly(CodeVersion present) {
      if (!present.equals(version)) {
        version = present;
        known.clear();
      }
    }
  }

  public final String name;
  public final ObjectType code;
  final boolean hasPresenceHook;
  final boolean makesForecasts;
  final boolean hasRawSockets;
  final boolean keepsInstance;

  /** It is at most half full. A method lies at its hash, or in the next free place. */
  private final HostedMethod[] methods;

  public HostedType(String name, ObjectType code) {
    this.name = name;
    this.code = code;
    this.hasPresenceHook = code.hasHook(ObjectType.PRESENCE_HOOK);
    this.makesForecasts = code.makesForecasts();
    this.hasRawSockets = code.hasRawSockets();
    this.keepsInstance = code.instanceLife().isKept();
    this.methods = new HostedMethod[4 * Integer.highestOneBit(code.methods().size() + 1)];
    for (String each : code.methods()) {
      var method = new HostedMethod(name, code, each);
      methods[placeOf(method.nameBytes, 0, method.nameBytes.length)] = method;
    }
  }

  /** Null unless the call names one of the type's own methods. A hook is none. */
  public HostedMethod methodOf(CallBody call) {
    return methods[placeOf(call.text(), call.methodAt(), call.keyAt())];
  }

  private int placeOf(byte[] text, int from, int to) {
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = 31 * hash + text[i];
    }
    for (int place = hash ^ hash >>> 7; ; place++) {
      HostedMethod found = methods[place & (methods.length - 1)];
      if (found == null
          || Arrays.equals(found.nameBytes, 0, found.nameBytes.length, text, from, to)) {
        return place & (methods.length - 1);
      }
    }
  }
}
