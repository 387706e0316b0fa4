package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One turn's events, for one lane's room. All lanes share the list. {@code EventsFields} in
 * calls.proto explains the fields.
 *
 * <p>Its record on a link has the subscription, the first number, the flags and the count of
 * events, as little-endian. Then come each event after its length, and the rare fields as protobuf.
 */
public final class Events extends FlatMessage {
  private static final int FIXED_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
  private static final int FOLLOWS_DELETION = 1;

  /** Roughly what an event takes in memory beside its JSON. */
  private static final int EVENT_OVERHEAD_BYTES = 64;

  private static final EventsFields NO_RARE_FIELDS = EventsFields.getDefaultInstance();
  private static final Events EMPTY = of(0, List.of(), false);

  private final long subscription;
  private final long first;
  private final boolean followsDeletion;
  private final List<ByteString> data;
  private final int dataCount;
  private final int dataBytes;
  private final EventsFields rare;

  private Events(
      long subscription,
      long first,
      boolean followsDeletion,
      List<ByteString> data,
      int dataBytes,
      EventsFields rare) {
    this.subscription = subscription;
    this.first = first;
    this.followsDeletion = followsDeletion;
    this.data = data;
    this.dataCount = data.size();
    this.dataBytes = dataBytes;
    this.rare = rare;
  }

  /** They are for no subscription yet. */
  public static Events of(long first, List<ByteString> data, boolean followsDeletion) {
    return new Events(0, first, followsDeletion, List.copyOf(data), bytesOf(data), NO_RARE_FIELDS);
  }

  public static Events of(EventsFields.Builder all) {
    List<ByteString> data = List.copyOf(all.getDataList());
    EventsFields rare =
        all.clone().clearSubscription().clearFirst().clearFollowsDeletion().clearData().build();
    return new Events(
        all.getSubscription(),
        all.getFirst(),
        all.getFollowsDeletion(),
        data,
        bytesOf(data),
        rare.equals(NO_RARE_FIELDS) ? NO_RARE_FIELDS : rare);
  }

  private static int bytesOf(List<ByteString> data) {
    int bytes = 0;
    for (int i = 0; i < data.size(); i++) {
      bytes += data.get(i).size();
    }
    return bytes;
  }

  public static Events getDefaultInstance() {
    return EMPTY;
  }

  public Events forSubscription(long id) {
    return new Events(id, first, followsDeletion, data, dataBytes, rare);
  }

  /** Reads and checks a record from another node, which is all that remains of the buffer. */
  public static Events readRecord(ByteBuffer record) throws IOException {
    var reader = new RecordReader(record, FIXED_BYTES);
    ByteBuffer in = reader.in;
    long subscription = in.getLong();
    long first = in.getLong();
    boolean followsDeletion = (in.getInt() & FOLLOWS_DELETION) != 0;
    long count = FieldCount.checked(Integer.toUnsignedLong(in.getInt()));
    List<ByteString> data = new ArrayList<>(1);
    while (data.size() < count) {
      RecordReader.require(in.remaining() >= Integer.BYTES, "it lacks an event");
      data.add(reader.payload(in.getInt()));
    }
    var rare = (EventsFields) reader.rare(NO_RARE_FIELDS);
    return new Events(subscription, first, followsDeletion, data, bytesOf(data), rare);
  }

  @Override
  public void writeRecord(CodedOutputStream out) throws IOException {
    out.writeFixed64NoTag(subscription);
    out.writeFixed64NoTag(first);
    out.writeFixed32NoTag(followsDeletion ? FOLLOWS_DELETION : 0);
    out.writeFixed32NoTag(dataCount);
    for (int i = 0; i < dataCount; i++) {
      out.writeFixed32NoTag(data.get(i).size());
      out.writeRawBytes(data.get(i));
    }
    if (!isPlain()) {
      rare.writeTo(out);
    }
  }

  @Override
  public int recordBytes() {
    return FIXED_BYTES
        + dataCount * Integer.BYTES
        + dataBytes
        + (isPlain() ? 0 : rare.getSerializedSize());
  }

  @Override
  public int heapBytes() {
    return OVERHEAD_BYTES + dataCount * EVENT_OVERHEAD_BYTES + dataBytes;
  }

  @Override
  public EventsFields rareOrNull() {
    return isPlain() ? null : rare;
  }

  /** Whether it is known to have no rare field. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isPlain() {
    return rare == NO_RARE_FIELDS;
  }

  @Override
  public EventsFields fields() {
    return rare.toBuilder()
        .setSubscription(subscription)
        .setFirst(first)
        .setFollowsDeletion(followsDeletion)
        .clearData()
        .addAllData(data)
        .build();
  }

  @Override
  public Events getDefaultInstanceForType() {
    return EMPTY;
  }

  @Override
  public Builder newBuilderForType() {
    return EMPTY.toBuilder();
  }

  @Override
  public Builder toBuilder() {
    return new Builder(this);
  }

  public long getSubscription() {
    return subscription;
  }

  public long getFirst() {
    return first;
  }

  public boolean getFollowsDeletion() {
    return followsDeletion;
  }

  /** Nobody may change it. */
  public List<ByteString> getDataList() {
    return data;
  }

  public int getDataCount() {
    return dataCount;
  }

  public ByteString getData(int index) {
    return data.get(index);
  }

  public List<DirectMessage> getDirectList() {
    return rare.getDirectList();
  }

  public int getDirectCount() {
    return rare.getDirectCount();
  }

  public boolean hasCloses() {
    return rare.hasCloses();
  }

  public SavedCloses getCloses() {
    return rare.getCloses();
  }

  public long getMessageNumber() {
    return rare.getMessageNumber();
  }

  /** It is only for what treats events as protobuf. Other code makes them with {@code of}. */
  public static final class Builder extends FlatMessage.Builder<Builder> {
    private Events events;

    private Builder(Events events) {
      this.events = events;
    }

    @Override
    public Events build() {
      return events;
    }

    @Override
    public Events getDefaultInstanceForType() {
      return EMPTY;
    }

    @Override
    public Builder clone() {
      return new Builder(events);
    }

    @Override
    Builder load(Message.Builder fields) {
      events = of((EventsFields.Builder) fields);
      return this;
    }
  }
}
