package io.tenure.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.Optional;

/** One replica of the cluster map. While it leads, it hears reports and proposes the next map. */
public final class Coordinator implements Machine {
  private static final byte[] MAP_ROW = {'m'};
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long PROPOSE_AGAIN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

  private final Parts parts;
  private final Planner planner;
  private final ClusterMap firstMap;
  private final Leadership leadership;
  private Layout layout;
  private Census census;
  private long proposedVersion;
  private long proposedNanos;

  /** The first map is proposed only if the group turns out to have none. */
  public Coordinator(Parts parts, Policy policy, ClusterMap firstMap) {
    this.parts = parts;
    this.planner = new Planner(policy);
    this.firstMap = firstMap;
    this.leadership = new Leadership(parts);
    this.census = new Census(parts.loop().nanoTime());
    publish(Records.parse(ClusterMap.parser(), parts.table().get(MAP_ROW)));
    parts.loop().every(TICK, this::tick);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Question question when question.hasReport() && leadership.leads() ->
          leadership.answer(
              from, question.getId(), Answer.newBuilder().setReport(hear(question.getReport())));
      case Question question -> leadership.decline(from, question);
      case WhoLeads _ -> leadership.tell(from);
      default -> {}
    }
  }

  private ReportAnswer.Builder hear(Report report) {
    ReportAnswer.Builder answer = ReportAnswer.newBuilder();
    Optional<String> objection = census.objectionTo(report.getNode(), layout);
    if (objection.isPresent()) {
      return answer.setRefusal(objection.get());
    }
    census.note(report);
    return report.getMapVersion() < version() ? answer.setMap(layout.map()) : answer;
  }

  private void tick() {
    long nowNanos = parts.loop().nanoTime();
    if (nowNanos - census.nowNanos() > STALL_NANOS) {
      // The silence was our own.
      census = new Census(nowNanos);
    }
    census.advanceTo(nowNanos);
    boolean waiting = proposedVersion > version() && nowNanos - proposedNanos < PROPOSE_AGAIN_NANOS;
    if (!leadership.leads() || waiting) {
      return;
    }
    ClusterMap next = version() == 0 ? firstMap : planner.plan(layout.map(), census);
    if (!next.equals(layout.map())) {
      proposedVersion = version() + 1;
      proposedNanos = nowNanos;
      parts.log().propose(next.toBuilder().setVersion(proposedVersion).build().toByteString());
    }
  }

  @Override
  public void apply(long index, ByteString entry) {
    ClusterMap map = Records.parse(ClusterMap.parser(), entry);
    // Of two maps planned from the same one, the first counts.
    if (map.getVersion() == version() + 1) {
      parts.table().put(MAP_ROW, entry.toByteArray());
      publish(map);
    }
    parts.table().commit(index);
  }

  private void publish(ClusterMap map) {
    layout = new Layout(map);
    if (map.getVersion() > 0) {
      parts
          .outbox()
          .send(Address.member(parts.node()), MapOffered.newBuilder().setMap(map).build());
    }
  }

  @Override
  public void leaderChanged(String leader, long term) {
    leadership.changed(leader, term);
    census = new Census(parts.loop().nanoTime());
  }

  private long version() {
    return layout.map().getVersion();
  }
}
