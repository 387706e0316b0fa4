package io.tenure.mill;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Rejected;

/** Returns each numbered stroke of its partner by a message, so a rally needs no client. */
public final class Player extends DurableObject {
  /**
   * What a player has seen of its rally.
   *
   * @param last the number of the last stroke that it has sent or received
   * @param outOfPlace how many strokes were not the next one that was due
   */
  public record Score(long last, long outOfPlace) {}

  private final Cell<Score> score = cell("score", new Score(0, 0));
  private final Cell<Boolean> isOver = cell("isOver", false);

  public void serve(String to) {
    Score old = score.get();
    object(Player.class, to).send(Player::receive, old.last + 1);
    score.set(new Score(old.last + 1, old.outOfPlace));
  }

  public void receive(long stroke) {
    String from = callingObject().orElseThrow(() -> new Rejected("use serve")).name();
    Score old = score.get();
    if (stroke != old.last + 1) {
      score.set(new Score(old.last, old.outOfPlace + 1));
      return;
    }
    score.set(new Score(stroke, old.outOfPlace));
    if (!isOver.get()) {
      serve(from);
    }
  }

  /** While the rally is over, the player keeps the ball. */
  public Score setOver(boolean over) {
    isOver.set(over);
    return score.get();
  }
}
