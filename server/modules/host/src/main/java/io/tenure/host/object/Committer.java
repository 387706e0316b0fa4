package io.tenure.host.object;

import io.tenure.host.calls.KeptAnswers;
import io.tenure.host.commit.CommitStream;
import io.tenure.host.idempotency.Fingerprints;
import io.tenure.host.idempotency.StrangersKeys;
import io.tenure.host.idempotency.UsualSpelling;
import io.tenure.host.rooms.RawSockets;
import io.tenure.host.turn.ClosedSockets;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.Call;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Commit;
import io.tenure.wire.Events;
import io.tenure.wire.KeyDraft;
import io.tenure.wire.Keys;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.List;

/**
 * The last part of a {@link TurnRunner}'s work: it sends a turn's commit, and has its output wait
 * for that.
 */
record Committer(Tenancy tenancy) {
  /** Enough for a usual name, a key, and the headers of a commit. */
  private static final int FIXED_BYTES = 192;

  /**
   * Commits the turn, with the key's record unless that is null, and returns what it will send out.
   */
  Response commit(
      Activation activation, Request request, Turn turn, KeyDraft record, Reply.Builder reply) {
    turn.numberSilentDeletion();
    if (record != null && request.hasRandomId() && mayBeAForgedRetry(request, turn, record)) {
      // It had to draw that sender's ids, in case it was a retry that is signed afresh.
      StrangersKeys.leaveOnlyTheStatus(reply);
    }
    Events events = null;
    // Edges would end a swept room's editors. One that lacks a dropped event hears so from storage.
    boolean tellsOfDrop = turn.dropsEvents() && !turn.isSweep();
    if ((!turn.events().isEmpty() || tellsOfDrop) && !activation.subscribers().isEmpty()) {
      long first = turn.lastEvent() - turn.events().size() + 1;
      events = Events.of(first, turn.events(), tellsOfDrop);
    }
    RawSockets raw = activation.rawSocketsOrNull();
    List<SocketOutput> direct =
        raw == null
            ? turn.socketOutputs()
            : raw.committing(
                turn,
                request.work instanceof Work.Raw(var own) ? own : null,
                record != null,
                reply);
    int commitBytes = save(activation, request, turn, record);
    if (raw != null) {
      raw.committed();
    }
    reply.setTenancy(tenancy.id()).setEpoch(activation.epoch());
    if (request.call.getOrigin().hasAge()) {
      reply.setAgeClockMillis(tenancy.shared.messaging().ageClock.nowMillis());
    }
    return new Response(
        request,
        reply,
        tenancy,
        events,
        direct,
        ClosedSockets.madeBy(turn),
        activation.subscribers(),
        commitBytes);
  }

  /** Hands the response to the output gate. */
  void send(Activation activation, Response response) {
    // A later batch that is applied proves, without any clock, that the lease was still ours.
    // A write has such a batch already, and its events must not fall behind those of the next.
    boolean confirms =
        response.request().call.getQuorum()
            && !leavesStep(response)
            && response.events() == null
            && response.direct().isEmpty();
    tenancy.hold(confirms ? tenancy.nextBatch() : activation.live().lastBatch(), response);
  }

  /** A vote or a check confirms a step before anything comes of its answer. */
  private boolean leavesStep(Response response) {
    return response.request().work instanceof Work.Step
        && !response.request().isReadOnly()
        && response.reply().getStatus() == Status.OK;
  }

  /** Sends the commit unless it is empty, and returns its size or 0. The record may be null. */
  int save(Activation activation, Request request, Turn turn, KeyDraft ordinary) {
    boolean isAsUsual = ordinary == null || (request.isOrdinary() && request.usualSpelling == null);
    KeyDraft record = isAsUsual ? ordinary : recordToStore(request, turn, ordinary);
    if (record == null && !turn.needsCommit()) {
      return 0;
    }
    LiveObject live = activation.live();
    int expectedBytes =
        turn.expectedCommitBytes() + FIXED_BYTES + (record == null ? 0 : record.value().size());
    Commit.Builder next =
        live.begin(tenancy.stream.beginCommit(activation.object, turn.clearCount(), expectedBytes));
    turn.addTo(next);
    CommitStream.Added added =
        tenancy.stream.endCommit(record == null ? next : next.setKey(record));
    Commit commit = added.commit();
    committed(activation, request, commit, added.batch(), turn);
    if (record != null) {
      tenancy.recentKeys.add(live.keys, commit.key(), added.batch(), tenancy.passNanos());
    }
    if (request.trace() != null) {
      request.trace().committing(commit.sequence(), added.batch(), commit.size());
    }
    return commit.size();
  }

  /** Null if the turn is to leave no record. */
  private KeyDraft recordToStore(Request request, Turn turn, KeyDraft ordinary) {
    Call call = request.call;
    KeyDraft record = ordinary;
    if (call.getIsKeyGuessable()) {
      if (mayBeAForgedRetry(request, turn, ordinary)) {
        // A stranger must not end the half-done turn of the key's real sender.
        return null;
      }
      record = KeyDraft.of(StrangersKeys.recordOf(call, ordinary.toRecord(), turn));
    } else if (Fingerprints.hasRawBody(call)) {
      record.rest().setJsonFingerprint(Fingerprints.asJson(request));
    }
    if (KeptAnswers.areKeptFor(call)) {
      KeptAnswers.addTo(turn, call, record.toRecord());
    }
    // A token that may only read must not be able to fill the stores with the records of keys.
    // So its turn has one only if somebody could tell that it had run twice.
    if (call.getCaller().getReadOnly()
        && turn.socketOutputs().isEmpty()
        && !record.mayHaveChangedOthers()
        && !turn.needsCommit()) {
      return null;
    }
    Call keys = UsualSpelling.keysOf(request);
    if (request.usualSpelling != null) {
      record.setKey(keys.getKey());
    }
    addMarker(request, keys.getMarkerKey(), record);
    return record;
  }

  /** Whether the turn has changed nothing, under a key that another sender has left half done. */
  private static boolean mayBeAForgedRetry(Request request, Turn turn, KeyDraft ordinary) {
    return request.call.getIsKeyGuessable()
        && request.earlierAttempt().getMayHaveChangedOthers()
        && (request.calls() == null || !request.calls().hasAppliedCalls())
        && !StrangersKeys.hasApplied(ordinary.toRecord(), turn)
        && !StrangersKeys.isOfFirstSender(request);
  }

  /** The key must never be used without its marker, so the record names that. */
  private static void addMarker(Request request, String marker, KeyDraft record) {
    Status status = record.status();
    // Under the key's other form, a retry of a half-done HTTP request would draw other ids.
    boolean isHalfDone =
        record.mayHaveChangedOthers() && request.call.getMethod().equals(Methods.WEB_WRITE);
    if (!marker.isEmpty()
        && (!Keys.leavesKeyFree(status) || isHalfDone)
        && status != Status.KEY_EXPIRED) {
      record
          .rest()
          .setMarkerKey(marker)
          .setTokenMarkerKey(CallerKeys.tokenMarker(request.call, request.call.getKey()));
    }
  }

  private void committed(
      Activation activation, Request request, Commit commit, long batch, Turn turn) {
    assert !activation.isPrepared() || request.call.getMethod().equals(Methods.PREPARE)
        : "no commit may come between a promise and its verdict";
    tenancy.shared.commits().increment();
    activation.committing(request, commit, batch);
    activation.live().committed(commit, batch, turn);
  }
}
