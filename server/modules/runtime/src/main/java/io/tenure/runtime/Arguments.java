package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.spi.ReusedParser;
import io.tenure.runtime.binding.ArgumentText;
import io.tenure.runtime.outgoing.Report;
import io.tenure.runtime.values.ByteSpan;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A call's named arguments: a JSON object, or nothing at all.
 *
 * @param fromQuery whether they came from a URL's query, where every value is a string that still
 *     has to be read as its parameter's type
 * @param caller is asked only if the object's code wants to know, since that parses the claims
 * @param socket the id of the socket that made the call, or 0
 * @param callingObject the "type/name" of the object that made the call, or empty
 * @param isResultRead whether that object waits for the result, as it does not for a message's
 * @param report takes the place of the JSON for a hook that hears of a message or an effect, and is
 *     otherwise null
 * @param strings the names of those from a query that the client means as strings
 * @param reading what to make of JSON that does not quite fit
 */
public record Arguments(
    ByteString json,
    boolean fromQuery,
    Supplier<Optional<Caller>> caller,
    long socket,
    String callingObject,
    boolean isResultRead,
    Report report,
    List<String> strings,
    Reading reading) {
  /** Those of every timer's turn, and of no other. */
  public static final Arguments OF_TIMER = new Arguments(ByteString.EMPTY, /* fromQuery= */ false);

  /** Another object's jar may be older or newer than this one, so its arguments get more leeway. */
  public enum Reading {
    /** Every member of a record is required, unless it is an {@code Optional}. */
    STRICT,

    /** The same, but it takes all that an object writes: getters' results, and "NaN". */
    AS_WRITTEN,

    /** The same, but a member that has been added may be absent, as in a stored value. */
    AS_STORED,

    /** The same, and a turn that only another jar could run is put off instead of failing. */
    AS_STORED_OR_LATER,
    /** They are no JSON, but a raw socket's message. */
    RAW,
    /**
     * The same from a token that may only read. Its turn may use sockets, and write nothing else.
     */
    RAW_FROM_READER;

    public boolean isRaw() {
      return this == RAW || this == RAW_FROM_READER;
    }
  }

  public Arguments(
      ByteString json,
      boolean fromQuery,
      Supplier<Optional<Caller>> caller,
      long socket,
      String callingObject) {
    this(json, fromQuery, caller, socket, callingObject, /* isResultRead= */ false);
  }

  public Arguments(
      ByteString json,
      boolean fromQuery,
      Supplier<Optional<Caller>> caller,
      long socket,
      String callingObject,
      boolean isResultRead) {
    this(
        json,
        fromQuery,
        caller,
        socket,
        callingObject,
        isResultRead,
        null,
        List.of(),
        callingObject.isEmpty() ? Reading.STRICT : Reading.AS_WRITTEN);
  }

  public Arguments(Report report) {
    this(
        ByteString.EMPTY,
        false,
        Optional::empty,
        0,
        "",
        /* isResultRead= */ false,
        report,
        List.of(),
        Reading.STRICT);
  }

  public Arguments(
      ByteString json, boolean fromQuery, Supplier<Optional<Caller>> caller, long socket) {
    this(json, fromQuery, caller, socket, "");
  }

  public Arguments(ByteString json, boolean fromQuery) {
    this(json, fromQuery, Optional::empty, 0);
  }

  /** Whoever reads arguments needs the same limits, or would take sound ones for malformed. */
  public static ReusedParser parserOf(ByteString json) {

    var text = new ByteSpan(ArgumentText.withoutByteOrderMark(json));
    return ReusedParser.of(text.array(), text.start(), text.end());
  }
}
