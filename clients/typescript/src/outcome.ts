// The errors of FCOMMIT under the option JSONERRORS.

/** What is known of a failed attempt. */
export interface Outcome {
  message: string;
  /** An index at which the versions of a conflict were current. */
  conflictAsOf?: bigint;
  /** This attempt wrote nothing. Another with its ID may have. */
  isAttemptRefused?: boolean;
  /** Set if the cache has refused the attempt's expiry. */
  cacheTime?: { clockId: string; milliseconds: number };
}

interface OutcomeFields {
  error: string;
  cause?: string;
  attempt_refused?: boolean;
  cache_time?: string;
  as_of?: string;
}

/** Returns an Outcome that promises nothing unless error is a cache's reply with fields. */
export function parseOutcome(error: unknown): Outcome {
  const message = error instanceof Error ? error.message : String(error);
  const [code] = message.split(" ", 1);
  if (code !== "CONFLICT" && code !== "UNKNOWN") return { message };
  let fields: OutcomeFields;
  try {
    fields = JSON.parse(message.slice(code.length)) as OutcomeFields;
  } catch {
    return { message };
  }
  const outcome: Outcome = { message: `${code} ${fields.error}`, isAttemptRefused: fields.attempt_refused };
  if (code === "CONFLICT") outcome.conflictAsOf = BigInt(fields.as_of ?? 0);
  if (fields.attempt_refused && fields.cause === "expired" && fields.cache_time) {
    const [clockId, milliseconds] = fields.cache_time.split(":");
    outcome.cacheTime = { clockId, milliseconds: Number(milliseconds) };
  }
  return outcome;
}
