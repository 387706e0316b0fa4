package io.tenure.store.shard.leading;

import io.tenure.group.Machine;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Puts a shard leader's questions to the leaders of other groups, until an answer is accepted or
 * the question is cancelled.
 */
public final class PeerClient {
  private static final long RESEND_NANOS = Duration.ofMillis(600).toNanos();

  /** After an answer that was not accepted, or from a group that has no leader. */
  private static final long RESEND_SOON_NANOS = Duration.ofMillis(50).toNanos();

  /** Until a link has proved slower, a question counts as lost after its time at this speed. */
  private static final long SLOW_BYTES_PER_SECOND = 256 << 10;

  private static final long SLOWEST_BYTES_PER_SECOND = 16 << 10;
  private static final int LEAST_BYTES_TO_MEASURE = 64 << 10;

  private static final int MOST_DOUBLINGS = 4;

  private static final class Open {
    int group;
    Question question;
    Predicate<Answer> accept;
    String sentTo = "";
    long firstSentNanos;
    long resendNanos;
    int timeouts;
    boolean wasAnswered;
  }

  private final Machine.Parts parts;
  private final GroupLocator groups;
  private final BooleanSupplier maySend;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Map<Integer, String> leaders = new HashMap<>();

  /** By group, the bytes a second that can be relied on. */
  private final Map<Integer, Long> slowLinks = new HashMap<>();

  private long nextId;

  /** The shard's logical time, which its questions carry. */
  public LongSupplier time = () -> 0;

  public PeerClient(Machine.Parts parts, GroupLocator groups, BooleanSupplier maySend) {
    this.parts = parts;
    this.groups = groups;
    this.maySend = maySend;
  }

  /** What a question may need to cross a slow link, and then the links of the group's log. */
  private long transferNanos(Open asked) {
    long bytesPerSecond = slowLinks.getOrDefault(asked.group, SLOW_BYTES_PER_SECOND);
    return Duration.ofSeconds(asked.question.getSerializedSize()).toNanos() / bytesPerSecond;
  }

  /** Copies of a question that is still crossing would make a slow link slower yet. */
  private void noteSpeed(Open asked) {
    long bytes = asked.question.getSerializedSize();
    long tookNanos = Math.max(1, parts.loop().nanoTime() - asked.firstSentNanos);
    if (bytes >= LEAST_BYTES_TO_MEASURE) {
      long halfSpeed = Duration.ofSeconds(bytes).toNanos() / tookNanos / 2;
      slowLinks.put(
          asked.group, Math.clamp(halfSpeed, SLOWEST_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND));
    }
  }

  /** The longest that a question may need for its size, over the slowest link that is of use. */
  public static long longestTransferNanos(Question question) {
    return Duration.ofSeconds(question.getSerializedSize()).toNanos() / SLOWEST_BYTES_PER_SECOND;
  }

  /** Cancels every question. No replica leads twice in one term, so no id is ever used again. */
  public void startTerm(long term) {
    open.clear();
    nextId = Math.max(nextId, term << Integer.SIZE);
  }

  /** Returns the id by which to cancel the question. */
  public long ask(int group, Question.Builder question, Predicate<Answer> accept) {
    var asked = new Open();
    asked.group = group;
    if (!question.hasConfirmMap()) {
      // The directory has no use for it, and is asked about every new name.
      question.setDeploymentMark(DeploymentMark.storedIn(parts.table())).setTime(time.getAsLong());
    }
    asked.question = question.setId(++nextId).build();
    asked.accept = accept;
    asked.firstSentNanos = parts.loop().nanoTime();
    open.put(nextId, asked);
    send(asked);
    return asked.question.getId();
  }

  public void cancel(long id) {
    open.remove(id);
  }

  public void answered(String node, Answer answer) {
    Open asked = open.get(answer.getId());
    if (asked == null) {
      return;
    }
    String named = answer.hasDeclined() ? answer.getDeclined().getNode() : node;
    if (!named.isEmpty()) {
      leaders.put(asked.group, named);
    }
    if (!answer.hasDeclined()) {
      noteSpeed(asked);
    }
    if (!answer.hasDeclined() && asked.accept.test(answer)) {
      open.remove(answer.getId());
    } else if (node.equals(asked.sentTo)) {
      // Two replicas may each name the other, so only a first redirect is followed at once.
      boolean isFirstRedirect = !asked.wasAnswered && !named.isEmpty() && !named.equals(node);
      asked.wasAnswered = true;
      if (named.isEmpty()) {
        passOver(asked);
      }
      asked.sentTo = "";
      asked.resendNanos = parts.loop().nanoTime() + RESEND_SOON_NANOS;
      if (isFirstRedirect) {
        send(asked);
      }
    }
  }

  public void tick() {
    long nowNanos = parts.loop().nanoTime();
    for (Open asked : open.values()) {
      if (nowNanos - asked.resendNanos >= 0) {
        asked.timeouts += asked.sentTo.isEmpty() ? 0 : 1;
        passOver(asked);
        send(asked);
      }
    }
  }

  /** Many questions may have gone to one silent node, and only the first moves on from it. */
  private void passOver(Open asked) {
    List<String> members = groups.membersOf(asked.group);
    if (!members.isEmpty() && asked.sentTo.equals(leaders.get(asked.group))) {
      leaders.put(asked.group, members.get((members.indexOf(asked.sentTo) + 1) % members.size()));
    }
  }

  private void send(Open asked) {
    List<String> members = groups.membersOf(asked.group);
    asked.sentTo = "";
    asked.resendNanos = parts.loop().nanoTime() + RESEND_SOON_NANOS;
    // Asking for a name's home changes nothing, so new names need not wait for a backup's hold.
    if (members.isEmpty() || !(maySend.getAsBoolean() || asked.question.hasConfirmMap())) {
      return;
    }
    String node = leaders.computeIfAbsent(asked.group, _ -> members.getFirst());
    Address replica = Address.replica(node, asked.group);
    if (parts.outbox().hasRoomFor(replica, asked.question.getSerializedSize())) {
      asked.sentTo = node;
      asked.resendNanos =
          parts.loop().nanoTime()
              + RESEND_NANOS
              + (transferNanos(asked) << Math.min(asked.timeouts, MOST_DOUBLINGS));
      parts.outbox().send(replica, asked.question);
    }
  }
}
