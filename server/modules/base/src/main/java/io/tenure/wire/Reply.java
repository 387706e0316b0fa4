package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A host's answer to one attempt at a call. {@code ReplyFields} in calls.proto explains the fields.
 *
 * <p>Its record on a link has the numbers in the order in which they are declared here, as
 * little-endian. Then come the length of the value, the value, and the rare fields as protobuf.
 */
public final class Reply extends FlatMessage {
  private static final int FIXED_BYTES = 3 * Long.BYTES + 6 * Integer.BYTES;

  private static final int SUBSCRIBED = 1 << 0;
  private static final int WANTS_IDS = 1 << 1;
  private static final int HAS_SENT_TO_SOCKETS = 1 << 2;
  private static final int ADMITS_SOCKETS = 1 << 3;
  private static final int HAS_NO_SOCKET_HOOKS = 1 << 4;
  private static final int HAS_RANDOM_ID = 1 << 5;
  private static final int HOST_IS_STOPPING = 1 << 6;
  private static final int MAY_HAVE_CHANGED_OTHERS = 1 << 7;
  private static final int IS_REPEAT = 1 << 8;
  private static final int IS_READ_ONLY = 1 << 9;
  private static final int KNOWS_TIME = 1 << 10;
  private static final int HAS_OUTLIVED_KEY = 1 << 11;
  private static final int HOST_IS_LATE = 1 << 12;

  private static final ReplyFields NO_RARE_FIELDS = ReplyFields.getDefaultInstance();
  private static final Reply EMPTY = newBuilder().build();

  private final long id;
  private final long tenancy;
  private final long epoch;
  private final int statusValue;
  private final int objectPressure;
  private final int hostPressure;
  private final int home;
  private final int flags;
  private final ByteString value;
  private final ReplyFields rare;

  private Reply(Builder from, ReplyFields rare) {
    id = from.id;
    tenancy = from.tenancy;
    epoch = from.epoch;
    statusValue = from.statusValue;
    objectPressure = from.objectPressure;
    hostPressure = from.hostPressure;
    home = from.home;
    flags = from.flags;
    value = from.value;
    this.rare = rare;
  }

  public static Builder newBuilder() {
    return new Builder();
  }

  public static Reply getDefaultInstance() {
    return EMPTY;
  }

  static Reply of(ReplyFields fields) {
    return newBuilder().load(fields.toBuilder()).build();
  }

  /** Reads and checks a record from another node, which is all that remains of the buffer. */
  public static Reply readRecord(ByteBuffer record) throws IOException {
    var reader = new RecordReader(record, FIXED_BYTES);
    ByteBuffer in = reader.in;
    var from = new Builder();
    from.id = in.getLong();
    from.tenancy = in.getLong();
    from.epoch = in.getLong();
    from.statusValue = in.getInt();
    from.objectPressure = in.getInt();
    from.hostPressure = in.getInt();
    from.home = in.getInt();
    from.flags = in.getInt();
    from.value = reader.payload(in.getInt());
    return new Reply(from, (ReplyFields) reader.rare(NO_RARE_FIELDS));
  }

  @Override
  public void writeRecord(CodedOutputStream out) throws IOException {
    out.writeFixed64NoTag(id);
    out.writeFixed64NoTag(tenancy);
    out.writeFixed64NoTag(epoch);
    out.writeFixed32NoTag(statusValue);
    out.writeFixed32NoTag(objectPressure);
    out.writeFixed32NoTag(hostPressure);
    out.writeFixed32NoTag(home);
    out.writeFixed32NoTag(flags);
    out.writeFixed32NoTag(value.size());
    out.writeRawBytes(value);
    if (!isPlain()) {
      rare.writeTo(out);
    }
  }

  @Override
  public int recordBytes() {
    return FIXED_BYTES + value.size() + (isPlain() ? 0 : rare.getSerializedSize());
  }

  @Override
  public int heapBytes() {
    return OVERHEAD_BYTES + value.size();
  }

  @Override
  public ReplyFields rareOrNull() {
    return isPlain() ? null : rare;
  }

  /** Whether it is known to have no rare field. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isPlain() {
    return rare == NO_RARE_FIELDS;
  }

  @Override
  public ReplyFields fields() {
    return rare.toBuilder()
        .setId(id)
        .setTenancy(tenancy)
        .setEpoch(epoch)
        .setStatusValue(statusValue)
        .setObjectPressure(objectPressure)
        .setHostPressure(hostPressure)
        .setHome(home)
        .setSubscribed(getSubscribed())
        .setWantsIds(getWantsIds())
        .setHasSentToSockets(getHasSentToSockets())
        .setAdmitsSockets(getAdmitsSockets())
        .setHasNoSocketHooks(getHasNoSocketHooks())
        .setHasRandomId(getHasRandomId())
        .setHostIsStopping(getHostIsStopping())
        .setMayHaveChangedOthers(getMayHaveChangedOthers())
        .setIsRepeat(getIsRepeat())
        .setIsReadOnly(getIsReadOnly())
        .setKnowsTime(getKnowsTime())
        .setHasOutlivedKey(getHasOutlivedKey())
        .setHostIsLate(getHostIsLate())
        .setValue(value)
        .build();
  }

  @Override
  public Reply getDefaultInstanceForType() {
    return EMPTY;
  }

  @Override
  public Builder newBuilderForType() {
    return new Builder();
  }

  @Override
  public Builder toBuilder() {
    return new Builder().copy(this);
  }

  private static Status statusOf(int number) {
    Status known = Status.forNumber(number);
    return known != null ? known : Status.UNRECOGNIZED;
  }

  public Status getStatus() {
    return statusOf(statusValue);
  }

  public ByteString getValue() {
    return value;
  }

  public long getId() {
    return id;
  }

  public long getTenancy() {
    return tenancy;
  }

  public long getEpoch() {
    return epoch;
  }

  public int getStatusValue() {
    return statusValue;
  }

  public int getObjectPressure() {
    return objectPressure;
  }

  public int getHostPressure() {
    return hostPressure;
  }

  public int getHome() {
    return home;
  }

  public boolean getSubscribed() {
    return (flags & SUBSCRIBED) != 0;
  }

  public boolean getWantsIds() {
    return (flags & WANTS_IDS) != 0;
  }

  public boolean getHasSentToSockets() {
    return (flags & HAS_SENT_TO_SOCKETS) != 0;
  }

  public boolean getAdmitsSockets() {
    return (flags & ADMITS_SOCKETS) != 0;
  }

  public boolean getHasNoSocketHooks() {
    return (flags & HAS_NO_SOCKET_HOOKS) != 0;
  }

  public boolean getHasRandomId() {
    return (flags & HAS_RANDOM_ID) != 0;
  }

  public boolean getHostIsStopping() {
    return (flags & HOST_IS_STOPPING) != 0;
  }

  public boolean getMayHaveChangedOthers() {
    return (flags & MAY_HAVE_CHANGED_OTHERS) != 0;
  }

  public boolean getIsRepeat() {
    return (flags & IS_REPEAT) != 0;
  }

  public boolean getIsReadOnly() {
    return (flags & IS_READ_ONLY) != 0;
  }

  public boolean getKnowsTime() {
    return (flags & KNOWS_TIME) != 0;
  }

  public boolean getHasOutlivedKey() {
    return (flags & HAS_OUTLIVED_KEY) != 0;
  }

  public boolean getHostIsLate() {
    return (flags & HOST_IS_LATE) != 0;
  }

  public String getHolder() {
    return rare.getHolder();
  }

  public long getLastEvent() {
    return rare.getLastEvent();
  }

  public long getLastDeletedEvent() {
    return rare.getLastDeletedEvent();
  }

  public SavedCloses getCloses() {
    return rare.getCloses();
  }

  public boolean hasCloses() {
    return rare.hasCloses();
  }

  public long getWallMillis() {
    return rare.getWallMillis();
  }

  public List<String> getReadOnlyMethodsList() {
    return rare.getReadOnlyMethodsList();
  }

  public long getKeyClockMillis() {
    return rare.getKeyClockMillis();
  }

  public int getMovedTo() {
    return rare.getMovedTo();
  }

  public List<Long> getFirstClockReadingsList() {
    return rare.getFirstClockReadingsList();
  }

  public int getFirstClockReadingsCount() {
    return rare.getFirstClockReadingsCount();
  }

  public CallProgress getProgress() {
    return rare.getProgress();
  }

  public boolean hasProgress() {
    return rare.hasProgress();
  }

  public TransactionState getTransactionState() {
    return rare.getTransactionState();
  }

  public long getTime() {
    return rare.getTime();
  }

  public long getAgeClockMillis() {
    return rare.getAgeClockMillis();
  }

  public String getRefusalOfNames() {
    return rare.getRefusalOfNames();
  }

  public boolean getMayHaveAppliedNamedCall() {
    return rare.getMayHaveAppliedNamedCall();
  }

  /** It is as small as a reply until a rare field is set. */
  public static final class Builder extends FlatMessage.Builder<Builder> {
    private long id;
    private long tenancy;
    private long epoch;
    private int statusValue;
    private int objectPressure;
    private int hostPressure;
    private int home;
    private int flags;
    private ByteString value = ByteString.EMPTY;
    private ReplyFields.Builder rare;

    private Builder() {}

    @Override
    public Reply build() {
      return new Reply(this, rare == null ? NO_RARE_FIELDS : rare.build());
    }

    @Override
    public Reply getDefaultInstanceForType() {
      return EMPTY;
    }

    @Override
    public Builder clear() {
      return copy(EMPTY);
    }

    @Override
    public Builder clone() {
      return build().toBuilder();
    }

    private Builder copy(Reply from) {
      id = from.id;
      tenancy = from.tenancy;
      epoch = from.epoch;
      statusValue = from.statusValue;
      objectPressure = from.objectPressure;
      hostPressure = from.hostPressure;
      home = from.home;
      flags = from.flags;
      value = from.value;
      rare = from.isPlain() ? null : from.rare.toBuilder();
      return this;
    }

    @Override
    Builder load(Message.Builder fields) {
      var all = (ReplyFields.Builder) fields;
      id = all.getId();
      tenancy = all.getTenancy();
      epoch = all.getEpoch();
      statusValue = all.getStatusValue();
      objectPressure = all.getObjectPressure();
      hostPressure = all.getHostPressure();
      home = all.getHome();
      flag(SUBSCRIBED, all.getSubscribed());
      flag(WANTS_IDS, all.getWantsIds());
      flag(HAS_SENT_TO_SOCKETS, all.getHasSentToSockets());
      flag(ADMITS_SOCKETS, all.getAdmitsSockets());
      flag(HAS_NO_SOCKET_HOOKS, all.getHasNoSocketHooks());
      flag(HAS_RANDOM_ID, all.getHasRandomId());
      flag(HOST_IS_STOPPING, all.getHostIsStopping());
      flag(MAY_HAVE_CHANGED_OTHERS, all.getMayHaveChangedOthers());
      flag(IS_REPEAT, all.getIsRepeat());
      flag(IS_READ_ONLY, all.getIsReadOnly());
      flag(KNOWS_TIME, all.getKnowsTime());
      flag(HAS_OUTLIVED_KEY, all.getHasOutlivedKey());
      flag(HOST_IS_LATE, all.getHostIsLate());
      value = all.getValue();
      all.clearId()
          .clearTenancy()
          .clearEpoch()
          .clearStatus()
          .clearObjectPressure()
          .clearHostPressure()
          .clearHome()
          .clearSubscribed()
          .clearWantsIds()
          .clearHasSentToSockets()
          .clearAdmitsSockets()
          .clearHasNoSocketHooks()
          .clearHasRandomId()
          .clearHostIsStopping()
          .clearMayHaveChangedOthers()
          .clearIsRepeat()
          .clearIsReadOnly()
          .clearKnowsTime()
          .clearHasOutlivedKey()
          .clearHostIsLate()
          .clearValue();
      rare = all.build().equals(NO_RARE_FIELDS) ? null : all;
      return this;
    }

    private Builder flag(int bit, boolean isSet) {
      flags = isSet ? flags | bit : flags & ~bit;
      return this;
    }

    private ReplyFields.Builder rare() {
      if (rare == null) {
        rare = ReplyFields.newBuilder();
      }
      return rare;
    }

    public Status getStatus() {
      return statusOf(statusValue);
    }

    public Builder setStatus(Status status) {
      return setStatusValue(status.getNumber());
    }

    public ByteString getValue() {
      return value;
    }

    public Builder setValue(ByteString bytes) {
      value = bytes;
      return this;
    }

    public Builder clearValue() {
      return setValue(ByteString.EMPTY);
    }

    public long getEpoch() {
      return epoch;
    }

    public long getTenancy() {
      return tenancy;
    }

    public String getHolder() {
      return rare == null ? "" : rare.getHolder();
    }

    public String getRefusalOfNames() {
      return rare == null ? "" : rare.getRefusalOfNames();
    }

    public boolean getMayHaveAppliedNamedCall() {
      return rare != null && rare.getMayHaveAppliedNamedCall();
    }

    public boolean getHasOutlivedKey() {
      return (flags & HAS_OUTLIVED_KEY) != 0;
    }

    public boolean getSubscribed() {
      return (flags & SUBSCRIBED) != 0;
    }

    public Builder setId(long value) {
      id = value;
      return this;
    }

    public Builder setTenancy(long value) {
      tenancy = value;
      return this;
    }

    public Builder setEpoch(long value) {
      epoch = value;
      return this;
    }

    public Builder setStatusValue(int value) {
      statusValue = value;
      return this;
    }

    public Builder setObjectPressure(int value) {
      objectPressure = value;
      return this;
    }

    public Builder setHostPressure(int value) {
      hostPressure = value;
      return this;
    }

    public Builder setHome(int value) {
      home = value;
      return this;
    }

    public Builder setSubscribed(boolean value) {
      return flag(SUBSCRIBED, value);
    }

    public Builder setWantsIds(boolean value) {
      return flag(WANTS_IDS, value);
    }

    public Builder setHasSentToSockets(boolean value) {
      return flag(HAS_SENT_TO_SOCKETS, value);
    }

    public Builder setAdmitsSockets(boolean value) {
      return flag(ADMITS_SOCKETS, value);
    }

    public Builder setHasNoSocketHooks(boolean value) {
      return flag(HAS_NO_SOCKET_HOOKS, value);
    }

    public Builder setHasRandomId(boolean value) {
      return flag(HAS_RANDOM_ID, value);
    }

    public Builder setHostIsStopping(boolean value) {
      return flag(HOST_IS_STOPPING, value);
    }

    public Builder setMayHaveChangedOthers(boolean value) {
      return flag(MAY_HAVE_CHANGED_OTHERS, value);
    }

    public Builder setIsRepeat(boolean value) {
      return flag(IS_REPEAT, value);
    }

    public Builder setIsReadOnly(boolean value) {
      return flag(IS_READ_ONLY, value);
    }

    public Builder setKnowsTime(boolean value) {
      return flag(KNOWS_TIME, value);
    }

    public Builder setHasOutlivedKey(boolean value) {
      return flag(HAS_OUTLIVED_KEY, value);
    }

    public Builder setHostIsLate(boolean value) {
      return flag(HOST_IS_LATE, value);
    }

    public Builder setHolder(String value) {
      rare().setHolder(value);
      return this;
    }

    public Builder setLastEvent(long value) {
      rare().setLastEvent(value);
      return this;
    }

    public Builder setLastDeletedEvent(long value) {
      rare().setLastDeletedEvent(value);
      return this;
    }

    public Builder setCloses(SavedCloses value) {
      rare().setCloses(value);
      return this;
    }

    public Builder setCloses(SavedCloses.Builder value) {
      rare().setCloses(value);
      return this;
    }

    public Builder setWallMillis(long value) {
      rare().setWallMillis(value);
      return this;
    }

    public Builder addAllReadOnlyMethods(Iterable<String> value) {
      rare().addAllReadOnlyMethods(value);
      return this;
    }

    public Builder setKeyClockMillis(long value) {
      rare().setKeyClockMillis(value);
      return this;
    }

    public Builder setMovedTo(int value) {
      rare().setMovedTo(value);
      return this;
    }

    public Builder addAllFirstClockReadings(Iterable<Long> value) {
      rare().addAllFirstClockReadings(value);
      return this;
    }

    public Builder setProgress(CallProgress value) {
      rare().setProgress(value);
      return this;
    }

    public Builder setProgress(CallProgress.Builder value) {
      rare().setProgress(value);
      return this;
    }

    public Builder setTransactionState(TransactionState value) {
      rare().setTransactionState(value);
      return this;
    }

    public Builder setTime(long value) {
      rare().setTime(value);
      return this;
    }

    public Builder setAgeClockMillis(long value) {
      rare().setAgeClockMillis(value);
      return this;
    }

    public Builder setMayHaveAppliedNamedCall(boolean value) {
      rare().setMayHaveAppliedNamedCall(value);
      return this;
    }

    public Builder setRefusalOfNames(String value) {
      rare().setRefusalOfNames(value);
      return this;
    }
  }
}
