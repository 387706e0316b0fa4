import type { Json } from "./types.js";

const CODE = /^[\w.-]{1,64}$/;

/**
 * Throw this to refuse a call. The turn is rolled back, and the caller gets status 409 with the
 * reason. Any other error counts as a bug: it is logged, and the caller gets 500 without its message.
 */
export class Rejected extends Error {
  override readonly name = "Rejected";
  /** Lets the caller's program tell one refusal from another. */
  readonly code: string | undefined;
  /** At most 64 KiB. */
  readonly data: Json | undefined;

  constructor(reason: string);
  constructor(code: string, reason: string, data?: Json);
  constructor(first: string, reason?: string, data?: Json) {
    super(reason ?? first);
    if (reason !== undefined && !CODE.test(first)) {
      throw new TypeError(`the code comes first, and is one word: ${first}`);
    }
    this.code = reason === undefined ? undefined : first;
    this.data = data;
  }
}

/**
 * A call to another object has no result, and was not rejected. The code is `object_failed`,
 * `bad_request`, `unknown_type`, `unknown_method`, `cycle` or `timeout`. The call has changed
 * nothing, unless it was made independently and has timed out.
 */
export class CallFailed extends Error {
  override readonly name = "CallFailed";

  constructor(
    readonly code: string,
    detail: string,
  ) {
    super(detail);
  }
}

const SQLITE_CONSTRAINT = 19;

/** A statement has failed. The turn's other statements are unaffected, so it may catch this. */
export class SqlError extends Error {
  override readonly name = "SqlError";

  constructor(
    /** SQLite's extended result code. */
    readonly code: number,
    message: string,
    /** What was wrong, such as "UNIQUE constraint failed: users.email". */
    readonly reason: string,
  ) {
    super(message);
  }

  /** Whether it broke a constraint, such as UNIQUE, NOT NULL, CHECK or a foreign key. */
  get isConstraintViolation(): boolean {
    return (this.code & 0xff) === SQLITE_CONSTRAINT;
  }
}

/** Object code has broken one of Tenure's rules. The message is fit to show a client. */
export class Violation extends Error {
  override readonly name = "Violation";
}

/** Another version of the code has stored what this one cannot read. */
export class OtherVersion extends Violation {}
