package io.tenure.bench.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tenure.bench.check.Payloads;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.Site;
import io.tenure.bench.scenario.WrongAnswers;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;

/** Sends each post of a script when it is due, over HTTP, on a virtual thread of its own. */
final class Poster implements AutoCloseable {
  private final Site site;
  private final Errands errands;
  private final String room;
  private final WrongAnswers wrong;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Poster(Site site, Errands errands, String room, WrongAnswers wrong) {
    this.site = site;
    this.errands = errands;
    this.room = room;
    this.wrong = wrong;
  }

  /** Gives a new room its history, from the first so many regions in turn. */
  void fill(Payloads payloads, int posts, int regions) {
    for (int ordinal = 1; ordinal <= posts; ordinal++) {
      if (post(payloads, ordinal, (ordinal - 1) % regions) != ordinal) {
        throw new WrongAnswer("post %d to a new room got another seq".formatted(ordinal));
      }
    }
  }

  /** Returns its seq. */
  private int post(Payloads payloads, int ordinal, int region) {
    ByteBuf text = Unpooled.buffer();
    payloads.write(Script.OBJECT, ordinal, text);
    String arguments = "{\"author\":\"bench\",\"text\":\"" + text.toString(UTF_8) + "\"}";
    // The last edge first, since the first is the one that may be killed.
    List<URI> edges = site.edges().get(region);
    return errands.write(edges.reversed(), room + "/post", arguments).required("seq").intValue();
  }

  void play(Script script, IntPredicate isOwn) {
    for (int ordinal = script.settings.history() + 1; ordinal <= script.lastOrdinal; ordinal++) {
      int own = ordinal;
      if (isOwn.test(own)) {
        threads.execute(() -> postWhenDue(script, own));
      }
    }
  }

  private void postWhenDue(Script script, int ordinal) {
    try {
      Thread.sleep(Duration.ofNanos(script.ledger.dueNanos(ordinal) - System.nanoTime()));
      int knownSeq = script.ledger.highestSeq();
      int seq = post(script.payloads, ordinal, script.ledger.writerRegion(ordinal));
      script.ledger.acknowledged(ordinal, seq, knownSeq);
    } catch (WrongAnswer | IllegalStateException e) {
      wrong.add("post %d: %s".formatted(ordinal, e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits for the last answer. */
  @Override
  public void close() {
    threads.close();
  }
}
