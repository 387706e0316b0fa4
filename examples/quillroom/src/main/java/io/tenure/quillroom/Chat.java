package io.tenure.quillroom;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Optional;

/** A room whose subscribers hear every message, and which remembers the last 10,000. */
public final class Chat extends DurableObject {
  public record Post(String text, String author) {}

  public record Message(long seq, String text, String author) {}

  private final DurableLog<Message> messages = log("messages", Message.class, 10_000);

  public Receipt post(String text, Optional<String> author) {
    if (text.isEmpty()) {
      throw new Rejected("the text is empty");
    }
    long seq = emit(new Post(text, author.orElse(null)));
    messages.append(new Message(seq, text, author.orElse(null)));
    return new Receipt(seq);
  }

  /** The last messages, oldest first. */
  @ReadOnly
  public List<Message> history(Optional<Integer> limit) {
    int count = limit.orElse(50);
    if (count < 0) {
      throw new Rejected("the limit is negative");
    }
    return messages.last(count);
  }
}
