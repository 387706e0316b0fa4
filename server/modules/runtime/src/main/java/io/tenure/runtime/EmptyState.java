package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The state of an object that does not exist, on which code is tried before it may run. */
public final class EmptyState implements TurnState {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(5);

  private final long startNanos = System.nanoTime();

  /** No watchdog stops SQL that computes for ever here, but that calls this now and then. */
  @Override
  public void saveAhead(Consumer<TurnState> writes) {
    if (System.nanoTime() - startNanos > TIME_LIMIT.toNanos()) {
      throw new Violation("it has taken longer than a turn may");
    }
    writes.accept(this);
  }

  @Override
  public ByteString get(ByteString key) {
    return null;
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    return List.of();
  }

  @Override
  public long lastEvent() {
    return 0;
  }

  @Override
  public CallJournal callJournal() {
    return new CallJournal();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    throw cannotWrite();
  }

  @Override
  public void delete(ByteString key) {
    throw cannotWrite();
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    throw cannotWrite();
  }

  @Override
  public void deleteObject() {
    throw cannotWrite();
  }

  @Override
  public void dropEvents() {
    throw cannotWrite();
  }

  @Override
  public long emit(ByteString json) {
    throw cannotWrite();
  }

  @Override
  public void send(SocketOutput output) {
    throw cannotWrite();
  }

  @Override
  public void post(Outgoing item) {
    throw cannotWrite();
  }

  static Violation cannotWrite() {
    return new Violation("a constructor may not write");
  }
}
