package io.tenure.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.group.Scans;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Hashes;
import io.tenure.wire.Lease;
import io.tenure.wire.ListNames;
import io.tenure.wire.Names;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The names of a shard's objects, in order, for listing them. Leases cannot serve for that: they
 * outlive their objects, and some are claimed in a shard that never becomes the name's home.
 *
 * <p>A transaction is acknowledged before its callees apply their commits, which may create or
 * delete them. So the objects that are prepared have an index too, and a listing waits for those.
 */
public record NameIndex(Table table) {
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final byte[] NO_VALUE = {0};

  /** Sorts after any text, because UTF-8 never has this byte. */
  private static final ByteString AFTER_TEXT = ByteString.copyFrom(new byte[] {(byte) 0xff});

  /** An object is listed from its first write or event until it is deleted. */
  public void update(Commit commit, OpenLease lease) {
    if (lease.hasLastingRows) {
      updatePrepared(commit, lease);
    }
    if (lease.isListed && !commit.deletesObject()) {
      return;
    }
    boolean exists =
        writesState(commit)
            || (commit.eventCount() > 0 && !commit.deletesObject())
            || commit.rare().getEmitsAfterDeletion();
    if (exists != lease.isListed) {
      table.putIn(Rows.names(), lease.object().getBytes(UTF_8), exists ? NO_VALUE : null);
      lease.isListed = exists;
    }
  }

  private static boolean writesState(Commit commit) {
    for (Commit.Parts write = commit.parts(); write.nextWrite(); ) {
      if (write.hasValue() && !write.isLasting()) {
        return true;
      }
    }
    return false;
  }

  private void updatePrepared(Commit commit, OpenLease lease) {
    for (Entry write : commit.systemWrites()) {
      if (write.getKey().byteAt(0) == StateKeys.PREPARED) {
        lease.preparedSequence = write.hasValue() ? commit.sequence() : 0;
        putPrepared(lease.object(), lease.preparedSequence);
        return;
      }
    }
  }

  /** The row holds an id of the prepared commit. The sequence 0 deletes it. */
  private void putPrepared(String object, long sequence) {
    byte[] id = ByteBuffer.allocate(Long.BYTES).putLong(Hashes.of(object) + sequence).array();
    table.putIn(Rows.prepared(), object.getBytes(UTF_8), sequence == 0 ? null : id);
  }

  /** Lists an imported object if its lease says that it exists. */
  public void adopt(String object, Lease lease) {
    if (lease.getIsListed()) {
      table.putIn(Rows.names(), object.getBytes(UTF_8), NO_VALUE);
    }
    if (lease.getPreparedSequence() != 0) {
      putPrepared(object, lease.getPreparedSequence());
    }
  }

  /** The object has left the shard. */
  public void remove(String object, Lease lease) {
    if (lease.getIsListed()) {
      table.putIn(Rows.names(), object.getBytes(UTF_8), null);
    }
    if (lease.getPreparedSequence() != 0) {
      putPrepared(object, 0);
    }
  }

  /**
   * Reads a page, a slice at each call, on any thread. An edge takes a short page for the shard's
   * last, so there is no page until it is full or the names have ended.
   */
  public Scans.Sliced<Names> list(ListNames request, Predicate<String> isElsewhere) {
    byte[] prefix = request.getPrefixBytes().toByteArray();
    byte[] after = (request.getAfter() + '\0').getBytes(UTF_8);
    byte[] to = request.getPrefixBytes().concat(AFTER_TEXT).toByteArray();
    int limit = Math.min(request.getLimit(), MAX_PAGE_SIZE + 1);
    Names.Builder page = Names.newBuilder();
    return new Scans.Sliced<>() {
      private byte[] from = Arrays.compareUnsigned(prefix, after) > 0 ? prefix : after;

      // Null once the prepared commits have been read. They come first, so none is missed.
      private byte[] preparedFrom = request.getHasDeadLetters() ? null : from;

      @Override
      public Optional<Names> readSlice() {
        if (preparedFrom != null) {
          preparedFrom =
              table.scanSlice(
                  Rows.prepared(),
                  preparedFrom,
                  to,
                  /* downwards= */ false,
                  (name, id) -> {
                    if (!isElsewhere.test(new String(name, UTF_8))) {
                      page.addPreparedCommits(ByteBuffer.wrap(id).getLong());
                    }
                    return true;
                  });
          if (preparedFrom != null) {
            return Optional.empty();
          }
        }
        from =
            table.scanSlice(
                request.getHasDeadLetters() ? Rows.deadLetters() : Rows.names(),
                from,
                to,
                /* downwards= */ false,
                (name, _) -> {
                  String object = new String(name, UTF_8);
                  return isElsewhere.test(object)
                      || page.addObjects(object).getObjectsCount() < limit;
                });
        return from == null ? Optional.of(page.build()) : Optional.empty();
      }
    };
  }
}
