import type { CommitIndex } from "./indexes.js";

/** The base of this package's errors. */
export class FreshpathError extends Error {
  override name = this.constructor.name;
}

/** The kind of a refusal. Programs act on it, and never on the message. */
export type RefusalCode =
  | "unavailable"
  | "budget_exceeded"
  | "floor_not_reached"
  | "no_snapshot"
  | "invalid_floor"
  | "no_token"
  | "overloaded"
  | "deadline_exceeded"
  | "row_failed"
  | "too_large";

/** A key could not be answered within its budget and the session's floor. */
export class StaleError extends FreshpathError {
  constructor(
    message: string,
    readonly code: RefusalCode,
  ) {
    super(message);
  }
}

/** A version in ifVersions is not current, as of the commit index asOf. Nothing was written. */
export class ConflictError extends FreshpathError {
  readonly asOf: CommitIndex;

  constructor(message?: string, options: ErrorOptions & { asOf?: CommitIndex } = {}) {
    super(message, options);
    this.asOf = options.asOf ?? 0;
  }
}

/**
 * The transaction may or may not commit, though never after a later one. Commit it again with requestId within
 * a minute. A repeat that is no longer safe rejects with RepeatExpiredError.
 */
export class UnknownOutcomeError extends FreshpathError {
  constructor(
    readonly requestId: string,
    cause: unknown,
  ) {
    super(`the outcome of requestId=${requestId} is unknown: ${String(cause)}`, { cause });
  }
}

/** The source may have forgotten requestId, so no repeat is sent. Read the keys to learn the outcome. */
export class RepeatExpiredError extends UnknownOutcomeError {}

/** The request or the session token is malformed. Nothing was written. */
export class InvalidError extends FreshpathError {}

/** The credential is missing, revoked or insufficient. */
export class UnauthorizedError extends FreshpathError {}

/** The session belongs to another cluster, such as the one before a restore. */
export class ForeignSessionError extends FreshpathError {}
