package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TenureExtensionTest {
  private static final List<String> sentMail = new ArrayList<>();

  /** Static, so that the tests also show that each leaves nothing to the next. */
  @RegisterExtension
  static final TenureExtension tenure = new TenureExtension().config("greeting", "hello");

  public static final class Seat extends DurableObject {
    public record Booking(String guest, Instant at) {}

    private final Cell<Booking> booking = cell("booking", Booking.class);
    private final DurableMap<String> notes = map("notes", String.class);
    private int forgetfulCount;

    /** It has the mistake that the extension is meant to expose: it sends mail within the turn. */
    public Booking book(String guest) {
      notes.put("asked by " + guest, "");
      emit(guest);
      if (booking.get() != null) {
        throw new Rejected("taken");
      }
      sentMail.add(guest);
      booking.set(new Booking(guest, now()));
      return booking.get();
    }

    public void note(String key, Optional<String> text) {
      text.ifPresentOrElse(value -> notes.put(key, value), () -> notes.remove(key));
    }

    public void removeAndFail(String key) {
      notes.remove(key);
      throw new IllegalStateException();
    }

    @ReadOnly
    public Map<String, String> notes() {
      return notes.all();
    }

    public int countInAPlainField() {
      return ++forgetfulCount;
    }

    @ReadOnly
    public String setting(String name) {
      return name() + " " + config(name) + " " + config("absent", "fallback");
    }

    @ReadOnly
    public void cheat() {
      booking.set(null);
    }
  }

  public static final class Lounge extends DurableObject {
    @Override
    protected void onPresence(Presence change) {
      emit(change);
    }
  }

  private final TestObject<Seat> seat = tenure.object(Seat.class, "12A");

  @BeforeEach
  void emptyTheMail() {
    sentMail.clear();
  }

  @Test
  void turnIsRunTwice_itsStateChangesOnceButTheOutsideWorldTwice() {
    seat.call(Seat::book, "ada");

    assertThat(seat.events(String.class)).containsExactly("ada");
    assertThat(sentMail).containsExactly("ada", "ada");
  }

  @Test
  void turnThrows_itsWritesDeletionsAndEventsAreRolledBack() {
    seat.call(Seat::book, "ada");

    assertThatThrownBy(() -> seat.call(Seat::book, "bob"))
        .isInstanceOf(Rejected.class)
        .hasMessage("taken");
    assertThatThrownBy(() -> seat.call(Seat::removeAndFail, "asked by ada"))
        .isInstanceOf(ObjectFailedException.class);

    assertThat(seat.call(Seat::notes)).containsOnlyKeys("asked by ada");
    assertThat(seat.events(String.class)).containsExactly("ada");
  }

  @Test
  void stateIsInAPlainField_itIsLostAtEachTurnOrWithSingleRunsAtACrash() {
    seat.call(Seat::countInAPlainField);
    assertThat(seat.call(Seat::countInAPlainField)).isOne();

    tenure.runsPerTurn(1);
    assertThat(seat.call(Seat::countInAPlainField)).isEqualTo(2);
    seat.crashOwner();
    assertThat(seat.call(Seat::countInAPlainField)).isOne();
  }

  @Test
  void ownerCrashesBeforeTheCommit_theCallIsRetriedAndAppliedOnce() {
    tenure.runsPerTurn(1);

    Seat.Booking booking = seat.crashOwnerDuring(() -> seat.call(Seat::book, "ada"));

    assertThat(booking.guest()).isEqualTo("ada");
    assertThat(sentMail).containsExactly("ada", "ada");
    assertThat(seat.events(String.class)).containsExactly("ada");
  }

  @Test
  void frozenOwnerWakes_itActsOnStaleStateButCommitsNothing() {
    tenure.runsPerTurn(1);
    var frozen = seat.freezeOwnerDuring(() -> seat.call(Seat::book, "ada"));
    seat.call(Seat::book, "bob");

    assertThatThrownBy(frozen::thaw).isInstanceOf(Rejected.class);

    assertThat(sentMail).containsExactly("bob", "ada");
    assertThat(seat.events(String.class)).containsExactly("bob");
  }

  @RepeatedTest(2)
  void clockAndConfigurationAreChanged_objectsSeeThatUntilTheTestEnds() {
    assertThat(seat.call(Seat::setting, "greeting")).isEqualTo("12A hello fallback");
    tenure.config("greeting", "hi").advance(Duration.ofDays(1));

    assertThat(seat.call(Seat::book, "ada").at()).isEqualTo("2030-01-02T00:00:00Z");
    assertThat(seat.call(Seat::setting, "greeting")).isEqualTo("12A hi fallback");
    assertThatThrownBy(() -> seat.call(Seat::setting, "other")).hasMessageContaining("'other'");
  }

  @Test
  void callBreaksARuleOfTheCluster_itFailsHereToo() {
    assertThatThrownBy(() -> seat.call(Seat::cheat)).hasMessageContaining("may not write");
    assertThatThrownBy(() -> seat.call("book", Map.of("guest", 5)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> seat.call("steal", Map.of())).hasMessageContaining("no method");
    assertThatThrownBy(() -> seat.call((Seat s) -> s.notes())).hasMessageContaining("lambda");
  }

  @Test
  void objectsHaveOtherNames_theirStateIsTheirOwn() {
    seat.call(Seat::note, "meal", Optional.of("fish"));

    assertThat(tenure.object(Seat.class, "12B").call(Seat::notes)).isEmpty();
    assertThat(tenure.object(Seat.class, "12A").call("notes", Map.of()))
        .isEqualTo(Json.parse("{\"meal\": \"fish\"}"));
  }

  @Test
  void ownerCrashesWithASocketOpen_theNextIsToldToForgetAndThenHearsOfItAgain() {
    TestObject<Lounge> lounge = tenure.object(Lounge.class, "main");
    String id = lounge.connect();
    lounge.crashOwner();
    lounge.disconnect(id);

    var first = new Presence(true, List.of(), List.of(), 0);
    var joined = new Presence(false, List.of(id), List.of(), 1);
    var left = new Presence(false, List.of(), List.of(id), 0);
    assertThat(lounge.events(Presence.class)).containsExactly(first, joined, first, joined, left);
  }
}
