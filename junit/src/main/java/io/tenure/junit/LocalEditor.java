package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.host.reply.Replies;
import io.tenure.payload.YjsCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.yjs.JoinedPages;
import io.tenure.yjs.Messages;
import io.tenure.yjs.UpdateSplitter;
import io.tenure.yjs.Yjs;
import java.util.Map;
import java.util.UUID;

/** Makes the calls that an edge makes for an editor of a Yjs room. */
record LocalEditor(LocalClient client) {
  /** An edit that is not saved closes its socket. */
  Reply send(String socket, byte[] update) {
    Reply reply = client.callOn(socket, () -> upload(ByteString.copyFrom(update)));
    if (reply.getStatus() != Status.OK && client.isOpen(socket)) {
      client.disconnect(socket);
    }
    return reply;
  }

  private Reply upload(ByteString update) {
    if (update.isEmpty() || !UpdateSplitter.isNeededFor(update)) {
      Reply reply = call("edit", Map.of("update", update.toByteArray()));
      boolean mayBeNoEdit =
          reply.getStatus() == Status.REJECTED
              && !update.isEmpty()
              && !Messages.insertsAnything(update);
      return mayBeNoEdit
          ? call("restore", Map.of("update", update.toByteArray(), "isEdit", true))
          : reply;
    }
    var parts = new UpdateSplitter(update);
    String id = UUID.randomUUID().toString();
    int count = 0;
    while (parts.hasNext()) {
      ByteString part = parts.next();
      Reply reply =
          part.size() > Yjs.MAX_PART_BYTES || parts.lacksAValue()
              ? Replies.error(Status.BAD_REQUEST, "one value is at most 750 KiB").build()
              : call("stage", Map.of("id", id, "index", count++, "part", part.toByteArray()));
      if (reply.getStatus() != Status.OK) {
        return reply;
      }
    }
    return call("commit", Map.of("id", id, "parts", count, "isEdit", true));
  }

  /** As one update. */
  byte[] document() {
    var joined = new JoinedPages();
    Yjs.Page page = pageFrom(0);
    for (; page.next() != null; page = pageFrom(page.next())) {
      joined.add(ByteString.copyFrom(page.update()));
    }
    return joined.finish(ByteString.copyFrom(page.update())).toByteArray();
  }

  private Yjs.Page pageFrom(long chunk) {
    Reply reply = call("since", Map.of("state", new byte[] {0}, "chunk", chunk));
    if (reply.getStatus() != Status.OK) {
      throw new ObjectFailedException(reply.getValue().toStringUtf8());
    }
    return JsonMapping.VALUES.readValue(reply.getValue().toByteArray(), Yjs.Page.class);
  }

  private Reply call(String method, Map<String, ?> arguments) {
    return client.run(YjsCalls.of(method), LocalClient.jsonOf(arguments));
  }
}
