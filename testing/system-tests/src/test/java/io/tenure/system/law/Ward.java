package io.tenure.system.law;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;

/** Saves a text when a raw socket has closed. */
public final class Ward extends DurableObject {
  static final String FAREWELL = "Entlassung-90aa";

  private final DurableLog<String> notes = log("notes", String.class);

  @Override
  protected void onText(String socket, String text) {}

  @Override
  protected void onSocketClose(String socket, int code, String reason) {
    notes.append(FAREWELL + code);
  }
}
