package io.tenure.runtime.shapes;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Shapes as they are sent and stored: compressed JSON, or no bytes for none. Equal shapes give
 * equal bytes. Whatever reads throws {@link IllegalArgumentException} for other bytes.
 */
public final class ShapeBytes {
  private static final int MOST_JSON_BYTES = 32 << 20;

  /** The TypeScript build adds what only its worker needs. */
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private ShapeBytes() {}

  public static ByteString of(List<Place> places) {
    return pack(places.toArray(Place[]::new));
  }

  public static ByteString of(ShapeHistory history) {
    return pack(history.entries().toArray(Written[]::new));
  }

  public static List<Place> placesIn(ByteString bytes) {
    return unpack(bytes, Place[].class);
  }

  /** Reads the list in a TypeScript bundle's manifest. Bundles of earlier releases lack it. */
  public static List<Place> placesIn(JsonNode list) {
    return list.valueStream().map(place -> JSON.treeToValue(place, Place.class)).toList();
  }

  public static ShapeHistory historyIn(ByteString bytes) {
    return new ShapeHistory(unpack(bytes, Written[].class));
  }

  public static ByteString ofTypes(List<TypeFields> types) {
    return pack(types.toArray(TypeFields[]::new));
  }

  public static List<TypeFields> typesIn(ByteString bytes) {
    return unpack(bytes, TypeFields[].class);
  }

  private static ByteString pack(Object[] items) {
    if (items.length == 0) {
      return ByteString.EMPTY;
    }
    ByteString.Output bytes = ByteString.newOutput();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      JSON.writeValue(out, items);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteString();
  }

  private static <T> List<T> unpack(ByteString bytes, Class<T[]> type) {
    if (bytes.isEmpty()) {
      return List.of();
    }
    try (InputStream in = new GZIPInputStream(bytes.newInput())) {
      return List.of(JSON.readValue(in.readNBytes(MOST_JSON_BYTES), type));
    } catch (IOException | JacksonException e) {
      throw new IllegalArgumentException("the shapes are damaged, or too many", e);
    }
  }
}
