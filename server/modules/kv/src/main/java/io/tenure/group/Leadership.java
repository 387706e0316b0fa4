package io.tenure.group;

import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.Outbox;
import io.tenure.wire.Question;

/** What a replica knows of who leads its group, and how it says so to those who ask. */
public final class Leadership {

  private final String node;
  private final Outbox outbox;
  private final Watchers watchers;
  private Leader leader;
  private boolean leads;

  public Leadership(Machine.Parts parts) {
    this.node = parts.node();
    this.outbox = parts.outbox();
    this.watchers = new Watchers(parts.loop());
    this.leader = Leader.newBuilder().setGroup(parts.group()).build();
  }

  public void changed(String newLeader, long term) {
    leads = newLeader.equals(node);
    leader = leader.toBuilder().setNode(newLeader).setTerm(term).setIsServing(leads).build();
    if (!newLeader.isEmpty()) {
      watchers.all().forEach(this::tell);
    }
  }

  /** This replica may have been deposed without knowing. Only a commit proves that it has not. */
  public boolean leads() {
    return leads;
  }

  /** Whether this replica runs in that node's process. */
  public boolean isOn(String other) {
    return node.equals(other);
  }

  public long term() {
    return leader.getTerm();
  }

  /** Says who leads now, and again if that changes in the next moments. */
  public void keepInformed(Address asker) {
    watchers.add(asker);
    tell(asker);
  }

  public void tell(Address asker) {
    outbox.send(asker, leader);
  }

  /** Any thread may call this. */
  public void answer(Address asker, long question, Answer.Builder answer) {
    outbox.send(asker, answer.setId(question).build());
  }

  public void decline(Address asker, Question question) {
    answer(asker, question.getId(), Answer.newBuilder().setDeclined(leader));
  }
}
