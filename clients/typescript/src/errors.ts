/** An error as an edge reports it (RFC 9457). It describes one attempt, not the whole call. */
export interface Problem {
  code: string;
  detail: string;
  retryable: boolean;
  applied: "no" | "unknown";
  /** The HTTP status. It is absent if no edge answered. */
  status?: number;
  /** What the object said of its refusal, if the code is `rejected` and it gave a code of its own. */
  rejection?: { code: string; data: unknown };
  [member: string]: unknown;
}

/** A call that did not succeed. It is always one of the two subclasses. */
export abstract class TenureError extends Error {
  /** The edge's code, such as `rejected`, or one of the client's: `unreachable`, `aborted`. */
  readonly code: string;

  constructor(
    /** What went wrong with the last attempt. */
    readonly problem: Problem,
    message: string,
  ) {
    super(message);
    this.code = problem.code;
  }
}

/** The call had no effect, and never will have. */
export class RefusedError extends TenureError {
  override readonly name = "RefusedError";

  constructor(problem: Problem) {
    super(problem, `${problem.code}: ${problem.detail}`);
  }
}

/** The call may have been applied, or may yet be. Repeat it with `key` to find out safely. */
export class OutcomeUnknownError extends TenureError {
  override readonly name = "OutcomeUnknownError";

  constructor(
    problem: Problem,
    readonly key: string,
    wasEachAttemptRefused = false,
  ) {
    const cause = `${problem.code}: ${problem.detail}`;
    super(
      problem,
      wasEachAttemptRefused
        ? `${cause} (the call may have been applied only if a proxy or the browser sent it twice)`
        : `the call may have been applied (${cause})`,
    );
  }
}
