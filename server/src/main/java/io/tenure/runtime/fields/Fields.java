package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.binding.Codec;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What all objects of a type can share of their fields: codecs, keys and initial values. */
public final class Fields {
  /** Field names and initial values may depend on the object's name, and so be endless. */
  private static final int MAX_SHARED = 1_024;

  private static final int MAX_SHARED_BYTES = 1_024;

  private final Map<Type, Codec> codecs = new ConcurrentHashMap<>();
  private final Map<ByteString, ByteString> shared = new ConcurrentHashMap<>();

  public Codec codec(Type type) {
    Codec codec = codecs.get(type);
    if (codec == null) {
      // Not computeIfAbsent, which would hold a lock while the user's static initialisers run.
      codec = Codec.forValues(type);
      codecs.put(type, codec);
    }
    return codec;
  }

  /** Returns equal bytes, if possible those that other objects hold already. */
  public ByteString share(ByteString bytes) {
    ByteString known = shared.get(bytes);
    if (known != null) {
      return known;
    }
    if (shared.size() < MAX_SHARED && bytes.size() <= MAX_SHARED_BYTES) {
      shared.put(bytes, bytes);
    }
    return bytes;
  }
}
