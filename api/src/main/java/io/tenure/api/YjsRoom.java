package io.tenure.api;

import java.util.Objects;

/**
 * An object that is also a Yjs document. The stock y-websocket client edits it at {@code
 * /v1/yjs/{type}}, with the object's name as its room.
 *
 * <p>Admit editors in {@link #onConnect}, and remove one with {@link #closeSocket(String, String,
 * String)}. The document is part of the object's state, so an edit is saved together with whatever
 * {@link #onEdit} does, or not at all.
 *
 * <p>A room's events are its document's updates, so neither it nor its effects may {@link #emit}.
 */
public abstract class YjsRoom extends DurableObject {
  protected YjsRoom() {}

  /**
   * Override this to hear of editors' changes. It runs in the turn that saves them, and the
   * document has them already. Throw {@link Rejected} to refuse them, which closes that editor's
   * socket. {@link #caller} and {@link #callingSocket} say who has made them.
   */
  protected void onEdit() {}

  /**
   * The changes for which {@link #onEdit} is running, as one Yjs update. It may also repeat some of
   * what the document had before.
   */
  protected final byte[] latestEdit() {
    return context.latestYjsEdit();
  }

  /** The whole document, as one Yjs update. A constructor may not ask. */
  protected final byte[] document() {
    return context.yjsDocument();
  }

  /**
   * Adds a Yjs update to the document. Editors get it once the turn is saved, and {@link #onEdit}
   * does not run for it. If it is malformed, or rests on something that the document lacks, the
   * turn is rejected.
   */
  protected final void applyUpdate(byte[] update) {
    context.applyYjsUpdate(Objects.requireNonNull(update, "update"));
  }
}
