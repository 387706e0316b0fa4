package io.tenure.testkit.bank;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One request of a client, which may be sent many times under one key, and all its answers. */
public final class Transfer {
  /** The kind of turn that makes the calls. */
  enum Root {
    CLIENT,
    MESSAGE,
    ALARM,
    UNDELIVERED,
    EFFECT
  }

  /**
   * What one attempt was told.
   *
   * @param code "ok", or the code of the error
   * @param isFinal whether the answer is not retryable
   * @param json the result, or the data of the root's own rejection, or empty
   */
  public record Answer(
      long time, String code, boolean isFinal, boolean mayHaveApplied, String json) {
    boolean isOk() {
      return code.equals("ok");
    }
  }

  final Root root;
  final Step step;
  final long sentAt;
  final List<Answer> answers = new CopyOnWriteArrayList<>();
  private int attempts;

  Transfer(Root root, Step step, long sentAt) {
    this.root = root;
    this.step = step;
    this.sentAt = sentAt;
  }

  /** This is also the code with which the root rejects the transfer, if it is to. */
  public String id() {
    return step.id();
  }

  public String account() {
    return step.account();
  }

  public String method() {
    return root == Root.CLIENT ? step.kind().name().toLowerCase(Locale.ROOT) : "arrange";
  }

  public Map<String, ?> arguments() {
    return root == Root.CLIENT ? Map.of("step", step) : Map.of("root", root, "step", step);
  }

  public JsonNode body() {
    return JsonMapper.shared().valueToTree(arguments());
  }

  /** Call this before each attempt, since one that is never answered may have been applied. */
  public synchronized void attempted() {
    attempts++;
  }

  public void answered(Answer answer) {
    answers.add(answer);
  }

  synchronized boolean mayHaveApplied() {
    return answers.size() < attempts
        || answers.stream().anyMatch(answer -> answer.isOk() || answer.mayHaveApplied);
  }
}
