package io.tenure.wire;

/**
 * The result of {@link Methods#ERASE}.
 *
 * @param erasures how often the object has been erased. A purge takes what came before that
 * @param hadNoState it had none when this command erased it
 * @param needsPurge false if it is not erased, or its final purge has been ordered
 */
public record Erased(Stage stage, long erasures, boolean hadNoState, boolean needsPurge) {
  /** How far one command has got with one object. */
  public enum Stage {
    /** It has work under way, and was to be left alone in that case. */
    POSTPONED,
    /** It is deleted, but has had messages from more objects than one turn can look at. */
    PARTLY_DONE,
    /** It is deleted, but work that was under way then has not ended. */
    UNFINISHED,
    /** Work was under way when it was deleted, and that work or a client has written since. */
    WRITTEN_SINCE,
    DONE
  }

  /** Whether a repeat would delete nothing more, so that the next purge is the last. */
  public boolean isFinal() {
    return stage == Stage.DONE || stage == Stage.WRITTEN_SINCE;
  }

  /**
   * An edge of format 5 reads the members {@code erasures}, {@code empty} and {@code unfinished}.
   */
  public String toJson() {
    return "{\"stage\":\"%s\",\"erasures\":%s,\"empty\":%s,\"unfinished\":%s,\"needsPurge\":%s}"
        .formatted(stage, erasures, hadNoState, stage != Stage.DONE, needsPurge);
  }
}
