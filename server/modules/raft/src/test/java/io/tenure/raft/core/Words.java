package io.tenure.raft.core;

import static java.util.stream.Collectors.joining;

import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.List;
import java.util.Locale;

/** How transcripts show things. An entry is its index, a slash and its term. */
final class Words {
  private static final int MOST_SHOWN_BYTES = 16;

  private Words() {}

  static String of(List<Entry> entries) {
    return entries.stream().map(Words::of).collect(joining(", "));
  }

  private static String of(Entry entry) {
    int bytes = entry.data().size();
    String data = bytes > MOST_SHOWN_BYTES ? bytes / 1024 + " KiB" : entry.data().toStringUtf8();
    return entry.index() + "/" + entry.term() + " " + (entry.namesVoters() ? entry.voters() : data);
  }

  static String of(Call call) {
    Calls.Checked checked = Calls.check(call);
    String at = checked.previous().index() + "/" + checked.previous().term();
    String what =
        switch (call.getKind()) {
          case APPEND ->
              checked.entries().isEmpty()
                  ? (call.getHasEntries() ? "check at " : "probe at ") + at
                  : "append " + of(checked.entries());
          case HEARTBEAT -> "heartbeat at " + at + ", committed " + call.getCommittedIndex();
          case STAND_NOW -> call.hasPrevious() ? "stand now if you have " + at : "stand now";
          default -> nameOf(call.getKind()) + " for " + at;
        };
    return "term " + call.getTerm() + ", " + what + (call.getFromPartialVoter() ? ", partial" : "");
  }

  static String of(Reply reply) {
    boolean isYes = reply.getVerdict() == Reply.Verdict.YES;
    String end = "";
    if (reply.hasLogEnd() && Raft.isAboutTheLog(reply.getKind())) {
      end = (isYes ? ", saved " : ", try ") + reply.getLogEnd().getIndex();
    }
    return "term %d, %s to %s%s"
        .formatted(reply.getTerm(), nameOf(reply.getVerdict()), nameOf(reply.getKind()), end);
  }

  private static String nameOf(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
