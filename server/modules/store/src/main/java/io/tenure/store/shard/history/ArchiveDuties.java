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

  /** Null unless this replica leads. */
  private HistorySource source;

  public ArchiveDuties(
      Machine.Parts parts, Ledger ledger, ProposalBatcher batcher, HistorySink sink) {
    this.parts = parts;
    this.ledger = ledger;
    this.batcher = batcher;
    this.sink = sink;
    this.clock = new HistoryClock(sink);
    batcher.stamps = clock::stamp;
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

  public void leaderChanged(boolean leads) {
    if (source != null) {
      source.end();
    }
    source = leads ? new HistorySource(parts, ledger, batcher, clock) : null;
    if (leads) {
      tick();
    }
  }

  /** Only the leader calls this. */
  public void tick() {
    clock.compareWith(parts.log().peersWallMillis(), ledger.history.time());
    source.tick();
    sink.leads(source);
  }
}
