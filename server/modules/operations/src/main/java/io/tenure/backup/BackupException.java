package io.tenure.backup;

/** Why a backup or a restore cannot go on. Its message is for the operator. */
public final class BackupException extends Exception {
  private final boolean isWorthRestarting;
  private boolean isOutsideHistory;

  public BackupException(String message) {
    this(message, false);
  }

  private BackupException(String message, boolean isWorthRestarting) {
    super(message);
    this.isWorthRestarting = isWorthRestarting;
  }

  static BackupException damaged(String file, String why) {
    return new BackupException("the backup is damaged: %s %s".formatted(file, why));
  }

  /** The cluster has changed in a way that spoils this backup, but would not spoil a new one. */
  static BackupException overtaken(String why) {
    return new BackupException(why, true);
  }

  /** An archive lacks the time that was asked for. */
  public static BackupException outsideHistory(String why) {
    var failure = new BackupException(why);
    failure.isOutsideHistory = true;
    return failure;
  }

  public boolean isOutsideHistory() {
    return isOutsideHistory;
  }

  boolean isWorthRestarting() {
    return isWorthRestarting;
  }
}
