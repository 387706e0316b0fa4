package io.tenure.store.shard.history;

import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.Question;

/** A shard leader's part in its archive: it dates the entries, and offers the {@code History}. */
public final class ArchiveDuties {
  private final Machine.Parts parts;
  private final Ledger ledger;
  private final ProposalBatcher batcher;
  private final HistorySink sink;
  private final HistoryClock clock;

  /** Null unless this replica leads, and the shard keeps its history. */
  private HistorySource source;

  /** Null whenever the source is. */
  private WritePace pace;

  private long term;

  public ArchiveDuties(
      Machine.Parts parts, Ledger ledger, ProposalBatcher batcher, HistorySink sink) {
    this.parts = parts;
    this.ledger = ledger;
    this.batcher = batcher;
    this.sink = sink;
    this.clock = new HistoryClock(sink);
    batcher.stamps = () -> sink.keeps(parts.group()) ? clock.stamp() : null;
  }

  /** To be called with every message, before anything is logged for it. */
  public void hear(Message message) {
    switch (message) {
      case Batch batch -> clock.hear(batch.getTime());
      case Question question -> clock.hear(question.getTime());
      case Answer answer -> clock.hear(answer.getTime());
      default -> {}
    }
  }

  public void leaderChanged(boolean leads, long term) {
    this.term = term;
    endSource();
    if (leads) {
      tick();
    }
  }

  /** Only the leader calls this. */
  public void tick() {
    if (!sink.keeps(parts.group())) {
      endSource();
      return;
    }
    long nowNanos = parts.loop().nanoTime();
    if (source == null) {
      source = new HistorySource(parts, ledger, batcher, clock, term);
      pace = new WritePace(sink.mostBytes(), ledger.history.state(), nowNanos);
    }
    pace.observe(ledger.history.state(), source.isFailing(), nowNanos);
    clock.compareWith(parts.log().peersWallMillis(), ledger.history.time());
    source.tick();
    sink.leads(source);
  }

  /** What each tenancy may send in a second, or 0 for any amount. */
  public long allowedBytesPerSecond() {
    return pace == null
        ? 0
        : pace.bytesPerSecond(ledger.history.state(), ledger.tenancies.alive().size());
  }

  /** Rows that arrive from other shards can wait for the archive better than clients can. */
  public boolean putsOff(Question question) {
    return (question.hasTransferPiece() || question.hasMovePiece()) && allowedBytesPerSecond() != 0;
  }

  /** The last round of purges of which the archive has nothing left. */
  public long purgedRound() {
    return sink.keeps(parts.group()) ? sink.purgedRound(parts.group()) : Long.MAX_VALUE;
  }

  private void endSource() {
    if (source != null) {
      source.end();
      source = null;
      pace = null;
    }
  }
}
