package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.payload.ServerSentEvents;
import io.tenure.payload.ServerSentEvents.EventId;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.StreamCalls.Piece;
import io.tenure.payload.StreamCalls.Sequel;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebHeader;
import io.tenure.wire.Call;
import io.tenure.wire.SocketIds;
import java.util.ArrayList;
import java.util.List;

/** Gathers a streamed body, as an edge and its client would. */
record LocalStreams(TenureExtension test, LocalClient client, String object) {
  ByteString bodyOf(WebAnswer answer, WebCall request) {
    return answer.hasStreamedEffect()
        ? writtenBy(answer.getStreamedEffect())
        : eventsAfter(answer.getEventsAfter(), request);
  }

  /** The stream has no end, so this is what it has at once. */
  private ByteString eventsAfter(long number, WebCall request) {
    EventId after =
        request.getHeadersList().stream()
            .filter(header -> header.getName().equals("last-event-id"))
            .map(WebHeader::getValue)
            .flatMap(id -> EventId.in(id).stream())
            .findFirst()
            .orElse(EventId.of(number, 0));
    List<ByteString> parts = new ArrayList<>(List.of(ServerSentEvents.start(after)));
    List<ByteString> events = client.events();
    for (long seq = after.number() + 1; seq <= events.size(); seq++) {
      parts.add(ServerSentEvents.event(EventId.of(seq, 0), events.get((int) seq - 1)));
    }
    return ByteString.copyFrom(parts);
  }

  private ByteString writtenBy(String effectKey) {
    long seat = client.takeSeat();
    Call.Builder credit =
        Call.newBuilder()
            .setObject(object)
            .setMethod(StreamCalls.READ)
            .setArguments(new StreamCalls.Credit(effectKey, seat, Long.MAX_VALUE).encode());
    LocalCluster cluster = test.cluster();
    var _ = cluster.call(credit);
    Runnable stopRenewing = cluster.repeat(credit, StreamCalls.RENEWAL);
    try {
      test.settle();
    } finally {
      stopRenewing.run();
    }
    List<Piece> pieces = client.messagesTo(SocketIds.format(seat)).stream().map(Piece::in).toList();
    if (pieces.isEmpty() || pieces.getLast().sequel() != Sequel.END) {
      throw new ObjectFailedException("the response was broken off, because its effect has failed");
    }
    return ByteString.copyFrom(pieces.stream().map(Piece::bytes).toList());
  }
}
