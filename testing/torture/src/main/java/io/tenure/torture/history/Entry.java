package io.tenure.torture.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "entry")
@JsonSubTypes({
  @JsonSubTypes.Type(Entry.Start.class),
  @JsonSubTypes.Type(Entry.Call.class),
  @JsonSubTypes.Type(Entry.Frame.class),
  @JsonSubTypes.Type(Entry.Note.class),
  @JsonSubTypes.Type(Entry.Watch.class),
  @JsonSubTypes.Type(Entry.Cutoff.class),
  @JsonSubTypes.Type(Entry.Observation.class)
})
public sealed interface Entry {
  /** When it happened, or began. */
  long atMicros();

  /** What happened, for the timeline. */
  String describe();

  /** The time and the description. */
  default String line() {
    return seconds(atMicros()) + " " + describe();
  }

  static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.3f s", micros / 1e6);
  }

  /**
   * The first line.
   *
   * @param wallClock when recording began, to match it with the nodes' logs
   * @param keyWindowMicros how long the cluster is set to remember a key
   */
  record Start(long atMicros, String wallClock, long seed, long keyWindowMicros) implements Entry {
    @Override
    public String describe() {
      return "seed " + seed + " began at " + wallClock;
    }
  }

  /**
   * One attempt at a request, and its answer.
   *
   * @param socket the socket that carried it, or 0 for HTTP
   */
  record Call(
      long atMicros,
      long answeredMicros,
      String edge,
      int socket,
      Purpose purpose,
      Request request,
      Answer answer)
      implements Entry {
    /**
     * Why the call was made. Probes measure recovery; an audit is an object's last read; a reuse is
     * another call under a key that has its answer already.
     */
    public enum Purpose {
      LOAD,
      PROBE,
      AUDIT,
      KEY_REUSE
    }

    @Override
    public String describe() {
      String via = socket == 0 ? edge : edge + " socket " + socket;
      return "%s via %s -> %s at %s".formatted(request, via, answer, seconds(answeredMicros));
    }
  }

  /** Something that happened to a socket, other than a call. */
  record Frame(
      long atMicros, String edge, int socket, Name object, Kind kind, long seq, JsonNode data)
      implements Entry {
    /** What happened, and what {@code seq} then means. */
    public enum Kind {
      /** The client asked to connect, after {@code seq}, or -1 for from now on. */
      OPEN,
      HELLO,
      EVENT,
      RESET,
      /** The other side closed it, or it broke. */
      BROKEN,
      /** The client left, having waited for every event up to {@code seq}. */
      LEFT
    }

    public Frame {
      data = data == null ? Json.NULL : data;
    }

    @Override
    public String describe() {
      return "%s %s %d%s on %s socket %d"
          .formatted(object, kind, seq, data.isNull() ? "" : " " + data, edge, socket);
    }
  }

  /** Something that was done to the cluster. */
  record Note(long atMicros, String text) implements Entry {
    @Override
    public String describe() {
      return "** " + text;
    }
  }

  /**
   * A time in which probes through these edges are timed.
   *
   * @param promised whether P5 applies; otherwise waits are only reported
   */
  record Watch(long atMicros, long untilMicros, String fault, boolean promised, List<String> edges)
      implements Entry {
    /** Follows the fault's name if the time counts from when the restart gate let a majority in. */
    public static final String ONCE_LET_IN = ", once let in";

    @Override
    public String describe() {
      return "** %s: service %s through %s until %s"
          .formatted(fault, promised ? "promised" : "timed", edges, seconds(untilMicros));
    }
  }

  /** A time in which no byte passed between this edge's region and any other. */
  record Cutoff(long atMicros, long untilMicros, String edge) implements Entry {
    @Override
    public String describe() {
      return "** " + edge + " reaches no other region until " + seconds(untilMicros);
    }
  }

  /** Something that an operator would see, and that a promise says must hold. */
  record Observation(long atMicros, Promise promise, boolean held, String claim) implements Entry {
    @Override
    public String describe() {
      return (held ? "** held: " : "** DID NOT HOLD: ") + claim;
    }
  }
}
