package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.fields.FieldRow;

/** Tells the rows of a room's document from the rest of its object's state. */
public final class YjsRows {
  private YjsRows() {}

  public static boolean isOfDocument(String object, ByteString key) {
    return FieldRow.of(key)
        .filter(it -> YjsCalls.isBuiltIn(object) || it.field().startsWith(EmbeddedYjs.FIELD_PREFIX))
        .isPresent();
  }
}
