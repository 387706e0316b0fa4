package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One attempt at a call, from an edge to a host. {@code CallFields} in calls.proto explains the
 * fields.
 *
 * <p>Its record on a link has the numbers in the order in which they are declared here, as
 * little-endian. Then come the places of method and key in the {@linkplain CallBody#text text}, the
 * lengths of text and arguments, those two, and the rare fields as protobuf.
 */
public final class Call extends FlatMessage {
  private static final int FIXED_BYTES = 6 * Long.BYTES + 8 * Integer.BYTES;

  private static final int HAS_ORDER = 1;
  private static final int MAY_BE_OVERTAKEN = 1 << 1;
  private static final int IS_ALONE = 1 << 2;
  private static final int FROM_QUERY = 1 << 3;
  private static final int EDGE_KEY = 1 << 4;
  private static final int IS_KEY_GUESSABLE = 1 << 5;
  private static final int IS_RIVAL_THE_MARKER = 1 << 6;
  private static final int QUORUM = 1 << 7;
  private static final int CHOSEN = 1 << 8;
  private static final int CONTESTS = 1 << 9;
  private static final int MAY_DECLINE = 1 << 10;
  private static final int IS_NEW_NAME = 1 << 11;
  private static final int GUESSED = 1 << 12;

  private static final CallFields NO_RARE_FIELDS = CallFields.getDefaultInstance();
  private static final Call EMPTY = newBuilder().build();

  private final long id;
  private final long sentNanos;
  private final long givenUpWallMillis;
  private final long socket;
  private final int shard;
  private final int timeLeftMillis;
  private final int clockId;
  private final int flags;
  private final long subscription;
  private final long number;
  private final CallBody body;

  /** The body's size, since the body has mostly left the processor's cache when the call ends. */
  private final int bodyBytes;

  private final CallFields rare;

  private Call(Builder from, CallBody body, CallFields rare) {
    id = from.id;
    sentNanos = from.sentNanos;
    givenUpWallMillis = from.givenUpWallMillis;
    socket = from.socket;
    shard = from.shard;
    timeLeftMillis = from.timeLeftMillis;
    clockId = from.clockId;
    flags = from.flags;
    subscription = from.subscription;
    number = from.number;
    this.body = body;
    this.bodyBytes = body.size();
    this.rare = rare;
  }

  public static Builder newBuilder() {
    return new Builder();
  }

  public static Call getDefaultInstance() {
    return EMPTY;
  }

  public static Call of(CallFields fields) {
    return newBuilder().load(fields.toBuilder()).build();
  }

  /** Reads and checks a record from another node, which is all that remains of the buffer. */
  public static Call readRecord(ByteBuffer record) throws IOException {
    var reader = new RecordReader(record, FIXED_BYTES);
    ByteBuffer in = reader.in;
    var from = new Builder();
    from.id = in.getLong();
    from.sentNanos = in.getLong();
    from.givenUpWallMillis = in.getLong();
    from.socket = in.getLong();
    from.shard = in.getInt();
    from.timeLeftMillis = in.getInt();
    from.clockId = in.getInt();
    from.flags = in.getInt();
    from.subscription = in.getLong();
    from.number = in.getLong();
    int methodAt = in.getInt();
    int keyAt = in.getInt();
    int textBytes = in.getInt();
    int argumentBytes = in.getInt();
    byte[] text = reader.bytes(textBytes);
    CallBody body = CallBody.checked(text, methodAt, keyAt, reader.payload(argumentBytes));
    var call = new Call(from, body, (CallFields) reader.rare(NO_RARE_FIELDS));
    RecordReader.require(
        call.hasOrder() ? !call.hasSubscribe() : (call.subscription | call.number) == 0,
        "its place in a subscription is unclear");
    return call;
  }

  @Override
  public void writeRecord(CodedOutputStream out) throws IOException {
    out.writeFixed64NoTag(id);
    out.writeFixed64NoTag(sentNanos);
    out.writeFixed64NoTag(givenUpWallMillis);
    out.writeFixed64NoTag(socket);
    out.writeFixed32NoTag(shard);
    out.writeFixed32NoTag(timeLeftMillis);
    out.writeFixed32NoTag(clockId);
    out.writeFixed32NoTag(flags);
    out.writeFixed64NoTag(subscription);
    out.writeFixed64NoTag(number);
    out.writeFixed32NoTag(body.methodAt());
    out.writeFixed32NoTag(body.keyAt());
    out.writeFixed32NoTag(body.text().length);
    out.writeFixed32NoTag(body.arguments().size());
    out.writeRawBytes(body.text());
    out.writeRawBytes(body.arguments());
    if (!isPlain()) {
      rare.writeTo(out);
    }
  }

  @Override
  public int recordBytes() {
    return FIXED_BYTES + bodyBytes + (isPlain() ? 0 : rare.getSerializedSize());
  }

  @Override
  public int heapBytes() {
    return OVERHEAD_BYTES + bodyBytes;
  }

  @Override
  public CallFields rareOrNull() {
    return isPlain() ? null : rare;
  }

  /** Whether it is known to have no rare field. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isPlain() {
    return rare == NO_RARE_FIELDS;
  }

  @Override
  public CallFields fields() {
    CallFields.Builder all =
        rare.toBuilder()
            .setId(id)
            .setSentNanos(sentNanos)
            .setGivenUpWallMillis(givenUpWallMillis)
            .setSocket(socket)
            .setShard(shard)
            .setTimeLeftMillis(timeLeftMillis)
            .setClockId(clockId)
            .setFromQuery(getFromQuery())
            .setEdgeKey(getEdgeKey())
            .setIsKeyGuessable(getIsKeyGuessable())
            .setIsRivalTheMarker(getIsRivalTheMarker())
            .setQuorum(getQuorum())
            .setChosen(getChosen())
            .setContests(getContests())
            .setMayDecline(getMayDecline())
            .setIsNewName(getIsNewName())
            .setGuessed(getGuessed())
            .setObject(getObject())
            .setMethod(getMethod())
            .setKey(getKey())
            .setArguments(getArguments());
    return (hasOrder() ? all.setOrder(getOrder()) : all.clearOrder()).build();
  }

  @Override
  public Call getDefaultInstanceForType() {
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

  public CallBody body() {
    return body;
  }

  public String getObject() {
    return body.object();
  }

  public String getMethod() {
    return body.method();
  }

  public String getKey() {
    return body.key();
  }

  public ByteString getArguments() {
    return body.arguments();
  }

  public boolean hasRivalKey() {
    return getIsRivalTheMarker() || !rare.getRivalKey().isEmpty();
  }

  /** It may have to be derived from the key, which takes a SHA-256. */
  public String getRivalKey() {
    return getIsRivalTheMarker() ? body.marker() : rare.getRivalKey();
  }

  public boolean hasOrder() {
    return (flags & HAS_ORDER) != 0;
  }

  /** That of its order, or 0. */
  public long subscription() {
    return subscription;
  }

  /** That of its order, or 0. */
  public long number() {
    return number;
  }

  public boolean mayBeOvertaken() {
    return (flags & MAY_BE_OVERTAKEN) != 0;
  }

  public boolean isAlone() {
    return (flags & IS_ALONE) != 0;
  }

  public Order getOrder() {
    return !hasOrder()
        ? Order.getDefaultInstance()
        : Order.newBuilder()
            .setSubscription(subscription)
            .setNumber(number)
            .setMayBeOvertaken(mayBeOvertaken())
            .setIsAlone(isAlone())
            .build();
  }

  public long getId() {
    return id;
  }

  public long getSentNanos() {
    return sentNanos;
  }

  public long getGivenUpWallMillis() {
    return givenUpWallMillis;
  }

  public long getSocket() {
    return socket;
  }

  public int getShard() {
    return shard;
  }

  public int getTimeLeftMillis() {
    return timeLeftMillis;
  }

  public int getClockId() {
    return clockId;
  }

  public boolean getFromQuery() {
    return (flags & FROM_QUERY) != 0;
  }

  public boolean getEdgeKey() {
    return (flags & EDGE_KEY) != 0;
  }

  public boolean getIsKeyGuessable() {
    return (flags & IS_KEY_GUESSABLE) != 0;
  }

  public boolean getIsRivalTheMarker() {
    return (flags & IS_RIVAL_THE_MARKER) != 0;
  }

  public boolean getQuorum() {
    return (flags & QUORUM) != 0;
  }

  public boolean getChosen() {
    return (flags & CHOSEN) != 0;
  }

  public boolean getContests() {
    return (flags & CONTESTS) != 0;
  }

  public boolean getMayDecline() {
    return (flags & MAY_DECLINE) != 0;
  }

  public boolean getIsNewName() {
    return (flags & IS_NEW_NAME) != 0;
  }

  public boolean getGuessed() {
    return (flags & GUESSED) != 0;
  }

  public List<String> getStringArgumentsList() {
    return rare.getStringArgumentsList();
  }

  public int getStringArgumentsCount() {
    return rare.getStringArgumentsCount();
  }

  public String getBytesArgument() {
    return rare.getBytesArgument();
  }

  public String getMarkerKey() {
    return rare.getMarkerKey();
  }

  public String getTwinKey() {
    return rare.getTwinKey();
  }

  public long getUnknownTokenHash() {
    return rare.getUnknownTokenHash();
  }

  public long getAcceptedTokenHash() {
    return rare.getAcceptedTokenHash();
  }

  public CallerInfo getCaller() {
    return rare.getCaller();
  }

  public boolean hasCaller() {
    return rare.hasCaller();
  }

  public ObjectOrigin getOrigin() {
    return rare.getOrigin();
  }

  public boolean hasOrigin() {
    return rare.hasOrigin();
  }

  public TraceContext getTrace() {
    return rare.getTrace();
  }

  public boolean hasTrace() {
    return rare.hasTrace();
  }

  public Subscribe getSubscribe() {
    return rare.getSubscribe();
  }

  public boolean hasSubscribe() {
    return rare.hasSubscribe();
  }

  /** One builder may make any number of calls, if it is cleared between them. */
  public static final class Builder extends FlatMessage.Builder<Builder> {
    private long id;
    private long sentNanos;
    private long givenUpWallMillis;
    private long socket;
    private int shard;
    private int timeLeftMillis;
    private int clockId;
    private int flags;
    private long subscription;
    private long number;
    private CallBody body = CallBody.EMPTY;

    /** Null unless a part of the body has been set by itself. It then has all four. */
    private CallFields.Builder parts;

    private CallFields.Builder rare;

    private Builder() {}

    @Override
    public Call build() {
      return new Call(this, body(), rare == null ? NO_RARE_FIELDS : rare.build());
    }

    @Override
    public Call getDefaultInstanceForType() {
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

    private Builder copy(Call from) {
      id = from.id;
      sentNanos = from.sentNanos;
      givenUpWallMillis = from.givenUpWallMillis;
      socket = from.socket;
      shard = from.shard;
      timeLeftMillis = from.timeLeftMillis;
      clockId = from.clockId;
      flags = from.flags;
      subscription = from.subscription;
      number = from.number;
      rare = from.isPlain() ? null : from.rare.toBuilder();
      return setBody(from.body);
    }

    @Override
    Builder load(Message.Builder fields) {
      var all = (CallFields.Builder) fields;
      id = all.getId();
      sentNanos = all.getSentNanos();
      givenUpWallMillis = all.getGivenUpWallMillis();
      socket = all.getSocket();
      shard = all.getShard();
      timeLeftMillis = all.getTimeLeftMillis();
      clockId = all.getClockId();
      flag(FROM_QUERY, all.getFromQuery());
      flag(EDGE_KEY, all.getEdgeKey());
      flag(IS_KEY_GUESSABLE, all.getIsKeyGuessable());
      flag(IS_RIVAL_THE_MARKER, all.getIsRivalTheMarker());
      flag(QUORUM, all.getQuorum());
      flag(CHOSEN, all.getChosen());
      flag(CONTESTS, all.getContests());
      flag(MAY_DECLINE, all.getMayDecline());
      flag(IS_NEW_NAME, all.getIsNewName());
      flag(GUESSED, all.getGuessed());
      setBody(CallBody.of(all.getObject(), all.getMethod(), all.getKey(), all.getArguments()));
      rare = null;
      if (all.hasOrder()) {
        setOrder(all.getOrder());
      } else {
        clearOrder();
      }
      all.clearId()
          .clearSentNanos()
          .clearGivenUpWallMillis()
          .clearSocket()
          .clearShard()
          .clearTimeLeftMillis()
          .clearClockId()
          .clearFromQuery()
          .clearEdgeKey()
          .clearIsKeyGuessable()
          .clearIsRivalTheMarker()
          .clearQuorum()
          .clearChosen()
          .clearContests()
          .clearMayDecline()
          .clearIsNewName()
          .clearGuessed()
          .clearObject()
          .clearMethod()
          .clearKey()
          .clearArguments()
          .clearOrder();
      rare = all.build().equals(NO_RARE_FIELDS) ? null : all;
      return this;
    }

    private Builder flag(int bit, boolean isSet) {
      flags = isSet ? flags | bit : flags & ~bit;
      return this;
    }

    private CallFields.Builder rare() {
      if (rare == null) {
        rare = CallFields.newBuilder();
      }
      return rare;
    }

    private CallFields.Builder parts() {
      if (parts == null) {
        parts =
            CallFields.newBuilder()
                .setObject(body.object())
                .setMethod(body.method())
                .setKey(body.key())
                .setArguments(body.arguments());
      }
      return parts;
    }

    public CallBody body() {
      if (parts != null) {
        setBody(
            CallBody.of(
                parts.getObject(), parts.getMethod(), parts.getKey(), parts.getArguments()));
      }
      return body;
    }

    public Builder setBody(CallBody value) {
      body = value;
      parts = null;
      return this;
    }

    public Builder setObject(String value) {
      parts().setObject(value);
      return this;
    }

    public Builder setMethod(String value) {
      parts().setMethod(value);
      return this;
    }

    public Builder setKey(String value) {
      if (parts == null && body.hasMethod()) {
        body = body.withKey(value);
      } else {
        parts().setKey(value);
      }
      return this;
    }

    public Builder setArguments(ByteString value) {
      parts().setArguments(value);
      return this;
    }

    public String getObject() {
      return body().object();
    }

    public String getMethod() {
      return body().method();
    }

    public String getKey() {
      return body().key();
    }

    public ByteString getArguments() {
      return body().arguments();
    }

    public String getRivalKey() {
      return build().getRivalKey();
    }

    public ObjectOrigin.Builder getOriginBuilder() {
      return rare().getOriginBuilder();
    }

    public CallerInfo.Builder getCallerBuilder() {
      return rare().getCallerBuilder();
    }

    public long getSentNanos() {
      return sentNanos;
    }

    public int getTimeLeftMillis() {
      return timeLeftMillis;
    }

    public Builder setOrder(
        long inSubscription, long numberInIt, boolean mayBeOvertaken, boolean isAlone) {
      if (rare != null) {
        rare.clearSubscribe();
      }
      subscription = inSubscription;
      number = numberInIt;
      return flag(HAS_ORDER, true).flag(MAY_BE_OVERTAKEN, mayBeOvertaken).flag(IS_ALONE, isAlone);
    }

    public Builder setOrder(OrderOrBuilder order) {
      return setOrder(
          order.getSubscription(),
          order.getNumber(),
          order.getMayBeOvertaken(),
          order.getIsAlone());
    }

    public Builder clearOrder() {
      subscription = 0;
      number = 0;
      return flag(HAS_ORDER | MAY_BE_OVERTAKEN | IS_ALONE, false);
    }

    public Builder setId(long value) {
      id = value;
      return this;
    }

    public Builder setSentNanos(long value) {
      sentNanos = value;
      return this;
    }

    public Builder setGivenUpWallMillis(long value) {
      givenUpWallMillis = value;
      return this;
    }

    public Builder setSocket(long value) {
      socket = value;
      return this;
    }

    public Builder setShard(int value) {
      shard = value;
      return this;
    }

    public Builder setTimeLeftMillis(int value) {
      timeLeftMillis = value;
      return this;
    }

    public Builder setClockId(int value) {
      clockId = value;
      return this;
    }

    public Builder setFromQuery(boolean value) {
      return flag(FROM_QUERY, value);
    }

    public Builder setEdgeKey(boolean value) {
      return flag(EDGE_KEY, value);
    }

    public Builder setIsKeyGuessable(boolean value) {
      return flag(IS_KEY_GUESSABLE, value);
    }

    public Builder setIsRivalTheMarker(boolean value) {
      return flag(IS_RIVAL_THE_MARKER, value);
    }

    public Builder setQuorum(boolean value) {
      return flag(QUORUM, value);
    }

    public Builder setChosen(boolean value) {
      return flag(CHOSEN, value);
    }

    public Builder setContests(boolean value) {
      return flag(CONTESTS, value);
    }

    public Builder setMayDecline(boolean value) {
      return flag(MAY_DECLINE, value);
    }

    public Builder setIsNewName(boolean value) {
      return flag(IS_NEW_NAME, value);
    }

    public Builder setGuessed(boolean value) {
      return flag(GUESSED, value);
    }

    public Builder addAllStringArguments(Iterable<String> value) {
      rare().addAllStringArguments(value);
      return this;
    }

    public Builder setBytesArgument(String value) {
      rare().setBytesArgument(value);
      return this;
    }

    public Builder setRivalKey(String value) {
      flags &= ~IS_RIVAL_THE_MARKER;
      rare().setRivalKey(value);
      return this;
    }

    public Builder clearRivalKey() {
      flags &= ~IS_RIVAL_THE_MARKER;
      rare().clearRivalKey();
      return this;
    }

    public Builder setMarkerKey(String value) {
      rare().setMarkerKey(value);
      return this;
    }

    public Builder clearMarkerKey() {
      rare().clearMarkerKey();
      return this;
    }

    public Builder setTwinKey(String value) {
      rare().setTwinKey(value);
      return this;
    }

    public Builder setUnknownTokenHash(long value) {
      rare().setUnknownTokenHash(value);
      return this;
    }

    public Builder setAcceptedTokenHash(long value) {
      rare().setAcceptedTokenHash(value);
      return this;
    }

    public Builder setCaller(CallerInfo value) {
      rare().setCaller(value);
      return this;
    }

    public Builder setCaller(CallerInfo.Builder value) {
      rare().setCaller(value);
      return this;
    }

    public Builder setOrigin(ObjectOrigin value) {
      rare().setOrigin(value);
      return this;
    }

    public Builder setOrigin(ObjectOrigin.Builder value) {
      rare().setOrigin(value);
      return this;
    }

    public Builder setTrace(TraceContext value) {
      rare().setTrace(value);
      return this;
    }

    public Builder setTrace(TraceContext.Builder value) {
      rare().setTrace(value);
      return this;
    }

    public Builder setSubscribe(Subscribe value) {
      clearOrder();
      rare().setSubscribe(value);
      return this;
    }

    public Builder setSubscribe(Subscribe.Builder value) {
      clearOrder();
      rare().setSubscribe(value);
      return this;
    }
  }
}
