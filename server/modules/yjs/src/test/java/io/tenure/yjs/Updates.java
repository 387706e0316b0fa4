package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Makes and describes updates, for tests in other packages. */
public final class Updates {
  private Updates() {}

  /** The client appends so many letters to its own text, and deletes its first few. */
  public static ByteString typing(long client, long clock, int letters, int deleted) {
    var out = new UpdateWriter(Long.MAX_VALUE);
    if (letters > 0) {
      Struct.Id left = clock == 0 ? null : new Struct.Id(client, clock - 1);
      ByteString parent =
          clock == 0 ? new Encoder().number(1).string("t").finish() : ByteString.EMPTY;
      var text = new Content.Text("x".repeat(letters));
      out.add(new Struct(new Struct.Id(client, clock), left, null, parent, false, text));
    }
    if (deleted > 0) {
      out.add(new UpdateReader.Deletion(client, 0, deleted));
    }
    return out.finish().getFirst();
  }

  public static ByteString everyOtherDeleted(long client, int count) {
    var out = new UpdateWriter(Long.MAX_VALUE);
    for (long clock = 0; clock < 2L * count; clock += 2) {
      out.add(new UpdateReader.Deletion(client, clock, clock + 1));
    }
    return out.finish().getFirst();
  }

  /** Such as "7:0-10 -7:0-2". Structs are joined only if they follow each other in the update. */
  public static String describe(ByteString update) {
    List<long[]> runs = new ArrayList<>();
    var words = new ArrayList<String>();
    UpdateReader.read(
        update,
        struct -> {
          long client = struct.id().client();
          if (runs.isEmpty()
              || runs.getLast()[0] != client
              || runs.getLast()[2] != struct.start()) {
            runs.add(new long[] {client, struct.start(), 0});
          }
          runs.getLast()[2] = struct.end();
        },
        gone -> words.add("-%d:%d-%d".formatted(gone.client(), gone.start(), gone.end())));
    runs.reversed().forEach(run -> words.addFirst("%d:%d-%d".formatted(run[0], run[1], run[2])));
    return String.join(" ", words);
  }
}
