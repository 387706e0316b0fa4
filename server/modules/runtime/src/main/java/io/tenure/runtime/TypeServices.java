package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.fields.Fields;
import io.tenure.runtime.outgoing.Invocations;
import java.util.Map;

/** What a {@link UserObject} shares with the others of its type, whatever their language. */
public interface TypeServices extends ObjectType {
  Environment environment();

  Fields fields();

  SqlEngine.Databases sql();

  Invocations invocations();

  /** Null unless the type is a Yjs room. */
  RoomDocument.Factory documents();

  /** Whether its code calls {@link RoomInstance#admitEdit} between its two hooks for an edit. */
  default boolean admitsEdits() {
    return hasHook(CLIENT_CALL_HOOK);
  }

  @Override
  default boolean isYjsRoom() {
    return documents() != null;
  }

  @Override
  default Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state) {
    return isYjsRoom() ? documents().rowsLeftByDeletion(state) : Map.of();
  }

  /** Gives a new object its document, if it has one. */
  default Instance completed(UserObject own, String object) {
    return isYjsRoom() ? new RoomInstance(own, documents(), object) : own;
  }
}
