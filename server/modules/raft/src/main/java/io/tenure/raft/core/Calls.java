package io.tenure.raft.core;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.CallOrBuilder;
import io.tenure.wire.RaftMessage.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of calls. In the body of an append, each entry has its data's length (4 bytes), its
 * kind (1) and its term (8), and then the data. Those are shared with the body, and not copied.
 */
public final class Calls {
  /** An append is no larger, unless it has only one entry. */
  static final int APPEND_BYTES = 64 << 10;

  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;
  private static final List<Entry.Kind> KINDS = List.of(Entry.Kind.values());

  /** So high that no group reaches it, and so low that adding to it cannot overflow. */
  private static final long MOST_NUMBER = 1L << 62;

  /**
   * A call that has been checked.
   *
   * @param entries empty unless it is an append
   */
  public record Checked(Call call, Position previous, List<Entry> entries) {
    /** Only of an offer of a checkpoint. */
    public Checkpoint offered() {
      return new Checkpoint(previous, Voters.parse(call.getBody()));
    }
  }

  private Calls() {}

  /**
   * Checks a call that came from a peer, once for all who will read it.
   *
   * @throws IllegalArgumentException if it is damaged, or no replica could have sent it
   */
  public static Checked check(Call call) {
    require(call.getChecksum() == checksumOf(call), "does not match its checksum");
    Position previous = Position.of(call.getPrevious());
    require(
        isWithin(call.getTerm(), 1, MOST_NUMBER)
            && isWithin(previous.term(), 0, call.getTerm())
            && isWithin(previous.index(), 0, MOST_NUMBER)
            && (previous.term() == 0) == (previous.index() == 0)
            && isWithin(call.getCommittedIndex(), 0, MOST_NUMBER),
        "has an impossible term or index");
    if (call.getKind() == Call.Kind.INSTALL_CHECKPOINT) {
      Voters.parse(call.getBody());
    }
    return new Checked(
        call, previous, call.getKind() == Call.Kind.APPEND ? entriesIn(call, previous) : List.of());
  }

  private static List<Entry> entriesIn(Call call, Position previous) {
    ByteString body = call.getBody();
    List<Entry> entries = new ArrayList<>();
    long leastTerm = Math.max(previous.term(), 1);
    for (int at = 0; at < body.size(); ) {
      require(body.size() - at >= HEADER_BYTES, "ends within an entry");
      long length = numberAt(body, at, Integer.BYTES);
      int kind = body.byteAt(at + Integer.BYTES);
      long term = numberAt(body, at + Integer.BYTES + 1, Long.BYTES);
      at += HEADER_BYTES;
      require(length <= body.size() - at, "ends within an entry");
      require(isWithin(kind, 0, KINDS.size() - 1L), "has an entry of an unknown kind");
      require(isWithin(term, leastTerm, call.getTerm()), "has an entry of an impossible term");
      ByteString data = body.substring(at, at + (int) length);
      var entry = new Entry(previous.index() + entries.size() + 1, term, KINDS.get(kind), data);
      if (entry.namesVoters()) {
        Voters.parse(data);
      }
      entries.add(entry);
      at += data.size();
      leastTerm = term;
    }
    return entries;
  }

  private static long numberAt(ByteString bytes, int offset, int length) {
    long number = 0;
    for (int i = length - 1; i >= 0; i--) {
      number = (number << Byte.SIZE) | Byte.toUnsignedInt(bytes.byteAt(offset + i));
    }
    return number;
  }

  static int bytesOf(Entry entry) {
    return HEADER_BYTES + entry.data().size();
  }

  static ByteString bodyOf(List<Entry> entries) {
    ByteBuffer headers = ByteBuffer.allocate(HEADER_BYTES * entries.size()).order(LITTLE_ENDIAN);
    List<ByteString> pieces = new ArrayList<>(2 * entries.size());
    for (Entry entry : entries) {
      int at = headers.position();
      headers.putInt(entry.data().size()).put((byte) KINDS.indexOf(entry.kind()));
      headers.putLong(entry.term());
      pieces.add(UnsafeByteOperations.unsafeWrap(headers.array(), at, HEADER_BYTES));
      pieces.add(entry.data());
    }
    return ByteString.copyFrom(pieces);
  }

  /** It covers all that decides what the receiver saves. */
  public static int checksumOf(CallOrBuilder call) {
    ByteBuffer fields = ByteBuffer.allocate(2 * Integer.BYTES + 4 * Long.BYTES + 1);
    fields.putInt(call.getKindValue()).putInt(call.getToReplica()).putLong(call.getTerm());
    fields.putLong(call.getPrevious().getTerm()).putLong(call.getPrevious().getIndex());
    fields.putLong(call.getCommittedIndex()).put((byte) (call.getFromPartialVoter() ? 1 : 0));
    return Checksums.of(fields.array(), call.getBody());
  }

  /** The answer of a replica that has not looked at the call. It promises nothing. */
  public static Reply.Builder notNow(Call call) {
    return replyTo(call, Reply.Verdict.NOT_NOW);
  }

  static Reply.Builder replyTo(Call call, Reply.Verdict verdict) {
    return Reply.newBuilder()
        .setId(call.getId())
        .setKindValue(call.getKindValue())
        .setVerdict(verdict);
  }

  /** Replies carry no checksum, but a term or an index that none can have is not believed. */
  static boolean isPossible(Reply reply) {
    return isWithin(reply.getTerm(), 0, MOST_NUMBER)
        && isWithin(reply.getLogEnd().getIndex(), 0, MOST_NUMBER);
  }

  private static boolean isWithin(long number, long least, long most) {
    return number >= least && number <= most;
  }

  private static void require(boolean isSound, String otherwise) {
    if (!isSound) {
      throw new IllegalArgumentException("the call " + otherwise);
    }
  }
}
