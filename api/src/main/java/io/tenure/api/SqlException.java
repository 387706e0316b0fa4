package io.tenure.api;

/**
 * A statement has failed, or a value did not fit. The turn's other statements are unaffected, so it
 * may catch this and go on. Otherwise it is rolled back, and the caller gets status 500 with this
 * message, which names the statement but not the values that were bound to it.
 */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS = 500;
  private static final int SQLITE_CONSTRAINT = 19;

  private final String reason;
  private final String statement;
  private final int code;

  /** Only Tenure has a use for this. */
  public SqlException(String reason, String statement, int code) {
    super(reason + ", in: " + quoted(statement.strip()));
    this.reason = reason;
    this.statement = statement;
    this.code = code;
  }

  /** What was wrong, such as "UNIQUE constraint failed: users.email". */
  public String reason() {
    return reason;
  }

  /** The statement's text. */
  public String statement() {
    return statement;
  }

  /** SQLite's extended result code. */
  public int code() {
    return code;
  }

  /** Whether the statement broke a constraint, such as UNIQUE, NOT NULL, CHECK or a foreign key. */
  public boolean isConstraintViolation() {
    return (code & 0xff) == SQLITE_CONSTRAINT;
  }

  private static String quoted(String text) {
    return text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
  }
}
