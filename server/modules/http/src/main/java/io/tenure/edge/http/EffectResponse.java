package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.StreamCalls.Piece;
import java.util.HexFormat;

/**
 * A response whose body an effect writes. The host may send only a little more than the client has
 * taken, so a slow client slows the effect. See {@link StreamCalls}.
 */
final class EffectResponse extends StreamedResponse {
  private static final int WINDOW_BYTES = 512 << 10;
  private static final int MOST_REFUSALS = 5;
  private static final int RETRY_MILLIS = 500;

  private static final ByteString GONE =
      ByteString.copyFromUtf8(
          "the request was applied, but its response was a stream, which cannot be had again");

  private final String effectKey;

  /** That of the owner which has answered the request, perhaps not at its first attempt. */
  private final long epoch;

  private final boolean wasResent;
  private long receivedBytes;
  private long takenBytes;

  /** 0 until it has its seat. */
  private long creditBytes;

  private boolean isAsking;
  private int refusals;
  private boolean hasHostFinished;

  EffectResponse(
      HttpConnection client,
      EncodedResponse head,
      boolean isHttp10,
      String effectKey,
      Result answer) {
    super(client, head, isHttp10);
    this.effectKey = effectKey;
    this.epoch = answer.epoch();
    this.wasResent = answer.wasResent();
  }

  @Override
  public void joined(long number) {
    channel.eventLoop().execute(this::giveCredit);
  }

  private void giveCredit() {
    if (!isAsking && !hasLeft()) {
      isAsking = true;
      creditBytes = takenBytes + WINDOW_BYTES;
      seat().call(StreamCalls.READ, creditUpTo(creditBytes), "", caller(), this::answered);
    }
  }

  private ByteString creditUpTo(long offset) {
    long seatId = HexFormat.fromHexDigitsToLong(seat().id());
    return new StreamCalls.Credit(effectKey, seatId, offset).encode();
  }

  private void answered(Result result) {
    isAsking = false;
    if (result.code() == Code.OK) {
      refusals = 0;
      begin();
      giveCreditIfDue();
    } else if (result.code().isRetryable() && ++refusals <= MOST_REFUSALS) {
      // The object is busy, or has another owner. A later attempt will show which.
      var _ = channel.eventLoop().schedule(this::giveCredit, RETRY_MILLIS, MILLISECONDS);
    } else if (result.code().isRetryable()) {
      refused(result);
    } else if (wasResent || result.epoch() != epoch) {
      // The stream has gone with an owner, and the client learns that as it would a moment later.
      begin();
      breakOff();
    } else {
      fail(new Result(Code.KEY_EXPIRED, GONE, "", 0, /* mayHaveApplied= */ true));
    }
  }

  @Override
  public void message(ByteString message) {
    Piece piece = Piece.in(message);
    if (piece.offset() != receivedBytes) {
      breakOff();
      return;
    }
    receivedBytes += piece.bytes().size();
    hasHostFinished = piece.sequel() != StreamCalls.Sequel.MORE;
    write(piece.bytes());
    switch (piece.sequel()) {
      case MORE -> {}
      case END -> end();
      case BREAK -> breakOff();
    }
  }

  @Override
  void sent(int bytes) {
    takenBytes += bytes;
    giveCreditIfDue();
  }

  private void giveCreditIfDue() {
    if (creditBytes - takenBytes <= WINDOW_BYTES - WINDOW_BYTES / 4) {
      channel.eventLoop().execute(this::giveCredit);
    }
  }

  @Override
  void tick() {
    if (creditBytes > 0) {
      giveCredit();
    }
  }

  @Override
  void leaving() {
    if (creditBytes > 0 && !hasHostFinished) {
      seat().call(StreamCalls.READ, creditUpTo(StreamCalls.NO_MORE), "", caller(), _ -> {});
    }
  }

  /** It is one request's answer, and gets as long to finish as any other. */
  @Override
  void drain() {}

  @Override
  public void refused(Result why) {
    fail(new Result(why.code(), why.value(), "", 0, /* mayHaveApplied= */ true));
  }

  /** No piece is sent twice, and the last one would have no next to show that it is missing. */
  @Override
  public void missedMessages() {
    if (creditBytes > 0) {
      stranded();
    }
  }

  @Override
  public void stranded() {
    refused(Result.refusal(Code.UNAVAILABLE, "this edge cannot reach the object"));
  }

  @Override
  public void event(Event event) {}

  @Override
  public void reset(long number) {}
}
