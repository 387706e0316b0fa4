package io.tenure.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.tenure.wire.Address;
import io.tenure.wire.Formats;
import io.tenure.wire.LargeMessages;
import io.tenure.wire.ShardEntry;
import java.io.IOException;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Stamps each entry that a machine proposes with one of the {@link Formats}, and keeps the machine
 * from applying an entry whose format this build does not support.
 *
 * <p>The stamp is a protobuf field in front of the entry. It has the same number in the entries of
 * all three kinds of group, so a machine can read it there. Entries of the first format have none.
 */
public final class StampedMachine implements Machine {
  private static final int STAMP_TAG = ShardEntry.FORMAT_FIELD_NUMBER << 3;

  private final Machine machine;

  /** The highest in any entry applied so far. A new leader's map may be behind its log. */
  private int loggedFormat = Formats.FIRST;

  /**
   * Wraps each machine that the factory makes.
   *
   * @param mappedFormat the format in this node's copy of the cluster map
   */
  public static Factory around(Factory machines, IntSupplier mappedFormat) {
    return parts -> new StampedMachine(parts, machines, mappedFormat);
  }

  private StampedMachine(Parts parts, Factory machines, IntSupplier mappedFormat) {

    Log stamping =
        new Log() {
          @Override
          public void propose(ByteString entry) {
            parts.log().propose(LargeMessages.inOnePiece(stamp().toByteString().concat(entry)));
          }

          @Override
          public void propose(MessageLite entry) {
            parts.log().propose(LargeMessages.encode(stamp(), entry));
          }

          @Override
          public void letEntriesWaitForCompany() {
            parts.log().letEntriesWaitForCompany();
          }

          @Override
          public void keepScrubbed(long round) {
            parts.log().keepScrubbed(round);
          }

          @Override
          public void nameStandIn(String node) {
            parts.log().nameStandIn(node);
          }

          @Override
          public long messageWaitNanos() {
            return parts.log().messageWaitNanos();
          }

          private ShardEntry stamp() {
            int format = Math.max(loggedFormat, mappedFormat.getAsInt());
            return format == Formats.FIRST
                ? ShardEntry.getDefaultInstance()
                : ShardEntry.newBuilder().setFormat(format).build();
          }

          @Override
          public long lastArrivalNanos(long nowNanos) {
            return parts.log().lastArrivalNanos(nowNanos);
          }

          @Override
          public List<Long> peersWallMillis() {
            return parts.log().peersWallMillis();
          }
        };
    this.machine =
        machines.create(
            new Parts(
                parts.group(),
                parts.node(),
                parts.table(),
                stamping,
                parts.loop(),
                parts.outbox()));
  }

  private static int formatOf(ByteString entry) {
    try {
      CodedInputStream fields = entry.newCodedInput();
      return fields.readTag() == STAMP_TAG ? fields.readUInt32() : Formats.FIRST;
    } catch (IOException e) {
      throw new IllegalStateException("a log entry is unreadable", e);
    }
  }

  @Override
  public void apply(long index, ByteString entry) {
    int format = formatOf(entry);
    if (format > Formats.NEWEST) {
      throw new IllegalStateException(Formats.tooNew("log entry " + index, format));
    }
    loggedFormat = Math.max(loggedFormat, format);

    machine.apply(index, entry);
  }

  @Override
  public void leaderChanged(String leader, long term) {
    machine.leaderChanged(leader, term);
  }

  @Override
  public void receive(Address from, Message message) {
    machine.receive(from, message);
  }

  @Override
  public void linkLost(String node) {
    machine.linkLost(node);
  }
}
