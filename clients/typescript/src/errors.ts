/** The base of this package's errors. */
export class FreshpathError extends Error {
  override name = this.constructor.name;
}

/** A key could not be answered within its budget and the session's floor. */
export class StaleError extends FreshpathError {}

/** A version in ifVersions is not current. Nothing was written. */
export class ConflictError extends FreshpathError {}

/** The transaction may or may not commit. Commit it again with requestId within a minute. */
export class UnknownOutcomeError extends FreshpathError {
  constructor(
    readonly requestId: string,
    cause: unknown,
  ) {
    super(`the outcome of requestId=${requestId} is unknown: ${String(cause)}`, { cause });
  }
}

/** The request or the session token is malformed. Nothing was written. */
export class InvalidError extends FreshpathError {}

/** The credential is missing, revoked or insufficient. */
export class UnauthorizedError extends FreshpathError {}

/** The session belongs to another cluster, such as the one before a restore. */
export class ForeignSessionError extends FreshpathError {}
