package io.tenure.yjs;

import java.util.function.Consumer;

/** Takes one client's structs in order, and joins those that were typed or deleted in one run. */
final class StructJoiner {
  private final Consumer<Struct> joined;
  private final StringBuilder text = new StringBuilder();

  /** The two ends of the run that has not been passed on yet. Both are null if there is none. */
  private Struct first;

  private Struct last;

  StructJoiner(Consumer<Struct> joined) {
    this.joined = joined;
  }

  void add(Struct struct) {
    if (last == null || !canJoin(struct.content()) || !struct.continues(last)) {
      flush();
      first = struct;
    }
    last = struct;
    if (struct.content() instanceof Content.Text(String typed)) {
      text.append(typed);
    }
  }

  /** Ends the present run, and passes it on. */
  void flush() {
    if (first != null) {
      joined.accept(first.end() == last.end() ? first : first.with(joinedContent()));
    }
    first = null;
    last = null;
    text.setLength(0);
  }

  private Content joinedContent() {
    return first.content() instanceof Content.Text
        ? new Content.Text(text.toString())
        : new Content.Absent(first.content().kind(), last.end() - first.start());
  }

  /** Values stay apart: the format does not always tell an array's elements from a map's. */
  private static boolean canJoin(Content content) {
    return content instanceof Content.Text || content instanceof Content.Absent;
  }
}
