package io.tenure.kv;

import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Files could not be read or written. Either they are damaged, or trying later may help. */
public final class DiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean damaged;

  private DiskException(String message, boolean damaged, Throwable cause) {
    super(message, cause);
    this.damaged = damaged;
  }

  public static DiskException damaged(String message) {
    return new DiskException(message, true, null);
  }

  /** The files are sound, but not for this version to touch. */
  public static DiskException unknownFormat(String what, long found, long known) {
    return new DiskException(
        "%s has format %d, and this version of Tenure knows only format %d"
            .formatted(what, found, known),
        false,
        null);
  }

  public static DiskException of(IOException cause) {
    return new DiskException(cause.toString(), false, cause);
  }

  public static DiskException of(RocksDBException cause) {
    Status.Code code = cause.getStatus() == null ? null : cause.getStatus().getCode();
    String message = String.valueOf(cause.getMessage());
    boolean fileIsMissing = code == Status.Code.NotFound || message.contains("No such file");
    return new DiskException(message, code == Status.Code.Corruption || fileIsMissing, cause);
  }

  /** Whether what is on disk is wrong, so that no retry can succeed. */
  public boolean isDamage() {
    return damaged;
  }
}
