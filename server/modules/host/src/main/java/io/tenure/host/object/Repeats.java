package io.tenure.host.object;

import io.tenure.host.calls.KeptAnswers;
import io.tenure.host.idempotency.CallRecords;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.idempotency.KeyCheck;
import io.tenure.host.idempotency.KeyLookup;
import io.tenure.host.idempotency.StoredKeys;
import io.tenure.host.idempotency.StrangersKeys;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.EarlierHome;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Answers the calls of one object whose keys have been used, and asks storage where that is in
 * doubt.
 */
public record Repeats(Activation activation, Tenancy tenancy, KeyCheck keys) {
  /**
   * How a call is answered because of its key, or null if it is to run.
   *
   * @throws TurnState.NotLoaded if a kept answer has to be fetched first
   */
  public Start answerTo(Request request, Turn turn) {
    FoundKey seen = check(request);
    if (seen == null) {
      return Start.AWAIT_KEY;
    }
    if (seen.getExpired() && mayIgnoreExpiry(request)) {
      request.releaseLookupPermit();
      return null;
    } else if (seen.getExpired() && KeptAnswers.areKeptFor(request.call)) {
      // A load would wait for the very room that the key's lookup holds.
      request.releaseLookupPermit();
      seen = KeptAnswers.find(turn, request.call);
    }
    KeyRecord first = seen.getRecord();
    if (seen.getExpired() && request.call.hasOrder()) {
      // If the key clock is later set back, a resend must not apply behind the socket's next call.
      return Start.recorded(repeat(request, seen), request, activation);
    } else if (!KeyCheck.isAnswerTo(request, seen)) {
      request.takeOver(first);
      return keys.oldKeys() == null
          ? null
          : new OldKeyCheck(this, keys.oldKeys()).answerTo(request);
    }
    if (StrangersKeys.mayHaveAnotherSender(first, request.call)) {
      return Start.answer(StrangersKeys.answerToAnotherSender(first));
    }
    KeptAnswers.addIfMissing(turn, request.call, first);
    return new Start.Answer(
        repeat(request, seen), CallRecords.renumbered(request, first, activation.wallMillis()));
  }

  /** The age of a key does not show that it was used, so it counts only if it may have been. */
  private static boolean mayIgnoreExpiry(Request request) {
    return !request.isKeyed()
        && request.keyMillis() != Keys.NO_TIME
        && (request.isReadOnly()
            || !request.call.getOrigin().getTransaction().getFollowsPlainCalls());
  }

  private FoundKey check(Request request) {
    FoundKey found = keys.check(request, tenancy.recentKeys, tenancy.keyClock().getHorizonMillis());
    return found != null && !found.hasRecord() && isStale(request)
        ? FoundKey.newBuilder().setExpired(true).build()
        : found;
  }

  /** Whether a client's UUIDv7 is older than the window, by the stores' wall clocks and by ours. */
  private boolean isStale(Request request) {
    KeyClock clock = tenancy.keyClock();
    return request.keyMillis() != Keys.NO_TIME
        && request.keyMillis() < clock.getStaleBeforeMillis()
        && !request.call.hasOrigin()
        && request.keyMillis() < activation.wallMillis() - clock.getWindowMillis();
  }

  /** A time that a fresh key may safely carry. */
  private long shardMillis() {
    KeyClock clock = tenancy.keyClock();
    return Math.max(clock.getNowMillis(), clock.getStaleBeforeMillis() + clock.getWindowMillis());
  }

  /** Results may be large, so a call that is not yet first is looked up only if there is room. */
  public void lookUpIfNeeded(Request request, boolean isFirst) {
    if (keys.oldKeys() != null) {
      new OldKeyCheck(this, keys.oldKeys()).askIfNeeded(request);
    }
    if (!request.needsKeyCheck()
        || !keys.mayBeStored(request)
        || keys.hasFreshLookup(request)
        || check(request) != null) {
      return;
    }
    StoredKeys stored = request.beginLookup();
    int mostBytes = keys.largestResultBytes();
    boolean needsPermit = mostBytes > Keys.TINY_RESULT_BYTES && stored.permit == null;
    if (needsPermit && !isFirst) {
      stored.permit = tenancy.loads.tryToReadAhead(mostBytes);
      if (stored.permit == null) {
        return;
      }
      needsPermit = false;
    }
    long batch = tenancy.lastAppliedBatch();
    stored.own = null;
    stored.rival = null;
    stored.twin = null;
    stored.askedAtBatch = batch;
    BooleanSupplier isWanted = () -> !request.isAnswered() && stored.askedAtBatch == batch;
    if (needsPermit) {
      tenancy.loads.queue.submit(
          mostBytes,
          isWanted,
          permit -> {
            stored.permit = permit;
            lookUpKey(request, isWanted);
          });
    } else {
      lookUpKey(request, isWanted);
    }
  }

  private void lookUpKey(Request request, BooleanSupplier isWanted) {
    tenancy.shared.keyLookups().increment();
    find(request, request.call.getKey(), isWanted, found -> request.storedKeys().own = found);
    if (request.call.hasRivalKey()) {
      find(
          request,
          request.call.getRivalKey(),
          isWanted,
          found -> noteRival(request, isWanted, found));
    }
    if (!request.call.getTwinKey().isEmpty()) {
      find(
          request,
          request.call.getTwinKey(),
          isWanted,
          found -> noteTwin(request, isWanted, found));
    }
    if (request.usualSpelling != null) {
      request.usualSpelling.lookUp((key, note) -> find(request, key, isWanted, note));
    }
  }

  /** A rival whose record has expired does not count if it was an operator's: see CallerKeys. */
  private void noteRival(Request request, BooleanSupplier isWanted, FoundKey rival) {
    String marker =
        rival.getExpired() ? CallerKeys.operatorsMarker(request.call.getRivalKey()) : "";
    if (marker.isEmpty()) {
      request.storedKeys().rival = KeyLookup.withoutResult(rival);
    } else {
      find(
          request,
          marker,
          isWanted,
          found ->
              request.storedKeys().rival = isUsed(found) ? FoundKey.getDefaultInstance() : rival);
    }
  }

  /** A twin whose record has expired counts only if the request's own token has used it. */
  private void noteTwin(Request request, BooleanSupplier isWanted, FoundKey twin) {
    String marker =
        twin.getExpired() ? CallerKeys.tokenMarker(request.call, request.call.getTwinKey()) : "";
    if (marker.isEmpty()) {
      request.storedKeys().twin = KeyLookup.withoutResult(twin);
    } else {
      find(
          request,
          marker,
          isWanted,
          found ->
              request.storedKeys().twin = isUsed(found) ? twin : FoundKey.getDefaultInstance());
    }
  }

  private static boolean isUsed(FoundKey marker) {
    return marker.hasRecord() || marker.getExpired();
  }

  private void find(
      Request request, String key, BooleanSupplier isWanted, Consumer<FoundKey> note) {
    ask(
        Question.newBuilder().setFindKey(key),
        Keys.timeOf(key),
        isWanted,
        found -> {
          note.accept(found);
          if (!KeyLookup.needsRoom(request)) {
            // The turn may need a load, and would wait for the very room that this holds.
            request.releaseLookupPermit();
          }
          activation.advance();
        });
  }

  /** Asks each shard that may have the result of a key with this time. */
  void ask(
      Question.Builder question,
      long keyMillis,
      BooleanSupplier isWanted,
      Consumer<FoundKey> then) {
    Question asked = question.build();
    askOnce(
        question,
        keyMillis,
        isWanted,
        found -> {
          if (found.getIsWithdrawn() && keys.hasEarlierHomes()) {
            // The result may have been handed on since its new shard answered. It is there by now.
            askOnce(asked.toBuilder(), keyMillis, isWanted, then);
          } else {
            then.accept(found);
          }
        });
  }

  private void askOnce(
      Question.Builder question,
      long keyMillis,
      BooleanSupplier isWanted,
      Consumer<FoundKey> then) {
    List<EarlierHome> earlier = keys.earlierHomesOf(keyMillis, tenancy.shard());
    var lookup = new KeyLookup(1 + earlier.size(), then);
    tenancy.ask(question.setObject(activation.object), isWanted, lookup);
    for (EarlierHome home : earlier) {
      tenancy
          .shared
          .asker()
          .ask(home.getShard(), question.setMinIndex(home.getIndex()), isWanted, lookup);
    }
  }

  private Reply.Builder repeat(Request request, FoundKey seen) {
    KeyRecord first = seen.getRecord();
    if (seen.getExpired() || first.getStatus() == Status.KEY_EXPIRED) {
      String why =
          first.getValue().isEmpty()
              ? "the idempotency key is older than the key window"
              : first.getValue().toStringUtf8();
      return Replies.error(Status.KEY_EXPIRED, why)
          .setIsRepeat(request.call.hasOrigin())
          .setKeyClockMillis(shardMillis());
    }
    Status status = first.hasAnsweredStatus() ? first.getAnsweredStatus() : first.getStatus();
    Reply.Builder reply =
        Fingerprints.match(first, request)
            ? Reply.newBuilder().setStatus(status).setValue(first.getValue())
            : Replies.error(Status.KEY_REUSED, "the idempotency key was used for another call");
    return CallRecords.repeat(request, first, reply);
  }
}
