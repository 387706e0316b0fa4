package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.flow.Limiter;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Leader;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Ping;
import io.tenure.wire.Question;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Roster;
import io.tenure.wire.WhoLeads;

final class Traffic {
  private Traffic() {}

  /**
   * Those urgent messages that only one name waits for, and of which there are many. They overtake
   * calls too, but to a distant peer they leave on the calls' beat, and share their packets.
   */
  static boolean isAboutAHome(Message message) {
    return message instanceof Question question
        ? question.hasFindHome()
            || question.hasCreateHome()
            || question.hasConfirmHome()
            || question.hasConfirmMap()
        : message instanceof Answer answer && answer.hasHome();
  }

  /**
   * What keeps leaders, tenancies and hosts from being taken for dead. It overtakes what passes
   * between edges and hosts, or a flood of calls would cause a failover. Each kind keeps its order.
   * A large answer is state, events or a result that some client wants, so it travels with the
   * calls.
   */
  static boolean isUrgent(Message message) {
    return message instanceof RaftMessage
        || message instanceof Batch
        || message instanceof BatchResult
        || message instanceof Question
        || (message instanceof Answer && message.getSerializedSize() <= Limiter.SMALL_BYTES)
        || message instanceof WhoLeads
        || message instanceof Leader
        || message instanceof Roster
        || message instanceof Reports
        || message instanceof ReportWanted
        || message instanceof MapOffered
        || message instanceof Ping;
  }
}
