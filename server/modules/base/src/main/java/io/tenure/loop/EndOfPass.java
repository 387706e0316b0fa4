package io.tenure.loop;

/**
 * Work that is done once at the end of a pass, however often that pass has asked for it, such as
 * sending what it has gathered. Asking makes no garbage. Only the loop's own tasks may ask.
 */
public final class EndOfPass {
  private final Loop loop;
  private final Runnable once;
  private boolean isRequested;

  /** The work may ask again, and then runs again. */
  public EndOfPass(Loop loop, Runnable work) {
    this.loop = loop;
    this.once =
        () -> {
          isRequested = false;
          work.run();
        };
  }

  public void request() {
    if (!isRequested) {
      isRequested = true;
      loop.atEndOfPass(once);
    }
  }
}
