package io.tenure.runtime.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The code of a value's own class must not change it on its way to storage or to another object.
 */
@SuppressWarnings({"UnusedVariable", "serial", "NonApiType", "JavaUtilDate", "NullOptional"})
class ValuesWithCodeTest {
  static final class Login {
    private String password = "hash(secret)";

    public void setPassword(String plain) {
      password = "hash(" + plain + ")";
    }
  }

  static final class Card {
    private String number = "4111111111111111";

    public String getNumber() {
      return "****" + number.substring(number.length() - 4);
    }
  }

  record Comment(String html) {
    Comment {
      html = html.replace("&", "&amp;");
    }
  }

  enum Stage {
    QUEUED,
    RUNNING;

    @Override
    public String toString() {
      return "in progress";
    }
  }

  record Topic(HashSet<Comment> comments) {}

  record Stages(List<Stage> all) {}

  record Jobs(Queue<Integer> waiting) {}

  record Attachment(File file) {}

  static final class Profile {
    private String name;
    private List<String> tags;

    public String getName() {
      return name == null ? "" : name;
    }

    public List<String> getTags() {
      return tags == null ? List.of() : tags;
    }
  }

  record Session(String user, @JsonIgnore String secret) {}

  record Loose(Number count, Object any, Json json, Optional<String> note, Collection<Long> ids) {}

  record Shelf(HashSet<Profile> owners, HashMap<String, Profile> byName, Queue<Integer> line) {}

  record Times(Instant at, ZonedDateTime local, LocalDate day, Duration lasts, Date old) {}

  record Others(BigDecimal price, BigInteger large, UUID id, URI link, Locale locale, float part) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Percents(double[] values) {
    Percents {
      values = new double[] {values[0] / 100};
    }
  }

  static final class Blob {
    private byte[] data;

    public byte[] getData() {
      return data == null ? new byte[0] : data;
    }

    @Override
    @SuppressWarnings("EqualsUnsafeCast")
    public boolean equals(Object other) {
      return other != null && ((Blob) other).data == null;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  static List<Object> changed() {
    var attributes = new Attributes();
    attributes.put("title", "a & b");
    return List.of(
        attributes,
        new Percents(new double[] {50}),
        new Login(),
        new Card(),
        new Comment("a & b"),
        new Topic(new HashSet<>(Set.of(new Comment("a & b")))),
        new Stages(List.of(Stage.values())),
        new Jobs(new PriorityQueue<>(List.of(5, 1, 4, 2, 3))),
        new Attachment(new File(" notes ")));
  }

  @SuppressWarnings("NullOptional") // A user's value may have one.
  static List<Object> whole() {
    var named = new Profile();
    named.name = "ann";
    return List.of(
        new Blob(),
        new Comment("a and b"),
        new Profile(),
        new Session("ann", "secret"),
        new Loose(7L, Instant.EPOCH, null, null, Set.of(1L, 2L, 3L)),
        new Loose(new BigDecimal("1.5"), null, Json.parse("[1]"), Optional.of(""), null),
        new Shelf(
            new HashSet<>(List.of(named, new Profile(), new Profile())),
            new HashMap<>(Map.of("a", named, "b", new Profile())),
            new ArrayDeque<>(List.of(2, 1))),
        new Times(
            Instant.ofEpochSecond(1, 1),
            Instant.EPOCH.atZone(ZoneId.of("Europe/Paris")),
            LocalDate.EPOCH,
            Duration.ofNanos(1),
            new Date(1)),
        new Others(
            new BigDecimal("1.50"),
            BigInteger.TEN.pow(30),
            new UUID(1, 2),
            URI.create("a:b"),
            Locale.UK,
            0.1f));
  }

  @ParameterizedTest
  @MethodSource("changed")
  void valueWouldArriveChanged_itIsRefused(Object value) {
    assertThatThrownBy(() -> checkArrival(value)).isInstanceOf(UnfitValue.class);
  }

  @ParameterizedTest
  @MethodSource("whole")
  void valueArrivesAsItIsMeantTo_itIsSent(Object value) {
    assertThatCode(() -> SentValues.read(jsonOf(value), value.getClass()))
        .doesNotThrowAnyException();
    assertThatCode(() -> checkArrival(value)).doesNotThrowAnyException();
  }

  static class Attributes extends HashMap<String, String> {
    @Override
    public String put(String name, String text) {
      return super.put(name, text.replace("&", "&amp;"));
    }
  }

  static final class MoreAttributes extends Attributes {}

  static final class Credits extends TreeMap<String, Integer> {
    Credits() {
      super.put("house", 100);
    }

    @Override
    public Integer put(String name, Integer amount) {
      return super.put(name, getOrDefault(name, 0) + amount);
    }
  }

  static final class Shouts extends ArrayList<String> {
    @Override
    public boolean addAll(Collection<? extends String> texts) {
      return super.addAll(texts.stream().map(it -> it + "!").toList());
    }
  }

  static final class Doubled extends ArrayDeque<Integer> {
    @Override
    public void addLast(Integer number) {
      super.addLast(2 * number);
    }
  }

  static final class Names extends PriorityQueue<String> {
    @Override
    public boolean offer(String name) {
      return super.offer(name.intern());
    }
  }

  static final class Listeners extends CopyOnWriteArrayList<Integer> {}

  @Test
  void subclassChangesNothing_itIsStored() {
    var names = new Names();
    names.add("ann");

    assertThat((Names) storeAndRead(names)).containsExactly("ann");
  }

  /** To copy the list for each element would allocate 1.8 GB. */
  @Test
  void subclassCopiesItselfOnEveryWrite_itIsFilledAtOnce() {
    var listeners = new Listeners();
    listeners.addAll(IntStream.range(0, 30_000).boxed().toList());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(storeAndRead(listeners)).isEqualTo(listeners);

    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(300_000_000);
  }

  @Test
  void subclassChangesWhatItIsGiven_itComesBackAsItWasStored() {
    var attributes = new MoreAttributes();
    attributes.put("title", "a & b");
    var shouts = new Shouts();
    shouts.addAll(List.of("hey"));

    for (Object value : List.of(attributes, new Credits(), shouts)) {
      assertThat(storeAndRead(value)).isEqualTo(value).hasSameClassAs(value);
    }
  }

  @Test
  void theJdksOwnMethodCallsTheSubclass_itIsRefused() {
    var doubled = new Doubled();
    doubled.add(1);

    assertThatThrownBy(() -> storeAndRead(doubled)).isInstanceOf(UnfitValue.class);
  }

  private static Object storeAndRead(Object value) {
    var codec =
        new ValueCodec(new DeclaredTypes(value.getClass().getClassLoader()), value.getClass());
    return codec.decode(codec.encode(value, ValueCodec.FIRST_VERSION));
  }

  private static void checkArrival(Object value) {
    new SentValues().checkArrival(value, value.getClass(), () -> jsonOf(value));
  }

  private static ByteString jsonOf(Object value) {
    return ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(value));
  }
}
