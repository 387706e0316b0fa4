package io.tenure.backup.open;

import com.google.protobuf.ByteString;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.TypeFields;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * What a node's feed knows of the types that the hosts run. While no host answers, it goes by the
 * last answer, or throws {@link Unknown} if that lacks the type. Any thread may use it.
 */
final class RunningTypes implements Languages {
  private static final long KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  static final class Unknown extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unknown(Throwable cause) {
      super("no host has said which types it runs", cause);
    }
  }

  private final Supplier<CompletableFuture<Optional<ByteString>>> hosts;

  /** Empty until the cluster's format allows the question. */
  private volatile Optional<List<TypeFields>> types = Optional.empty();

  private volatile long askedNanos;

  RunningTypes(Supplier<CompletableFuture<Optional<ByteString>>> hosts) {
    this.hosts = hosts;
  }

  @Override
  public Optional<Language> of(String type) {
    refreshFor(type);
    List<Language> languages = languagesOf(type);
    return languages.size() == 1 ? Optional.of(languages.getFirst()) : Optional.empty();
  }

  /** Whether the hosts have said that they do not run it. */
  boolean lack(String type) {
    refreshFor(type);
    return types.isPresent() && languagesOf(type).isEmpty();
  }

  private List<Language> languagesOf(String type) {
    return types.orElse(List.of()).stream()
        .filter(it -> it.type().equals(type))
        .map(TypeFields::language)
        .distinct()
        .toList();
  }

  /**
   * A type that is missing may have been deployed a moment ago, so only that waits for the answer.
   */
  private void refreshFor(String type) {
    boolean isKnown = !languagesOf(type).isEmpty();
    if (isKnown && System.nanoTime() - askedNanos < KEPT_NANOS) {
      return;
    }
    askedNanos = System.nanoTime();
    CompletableFuture<?> taken =
        hosts.get().thenAcceptAsync(answer -> types = answer.map(ShapeBytes::typesIn));
    try {
      if (!isKnown) {
        taken.join();
      }
    } catch (CompletionException e) {
      throw new Unknown(e);
    }
  }
}
