// The OpenTelemetry span of a read. The types are structural, so that the package needs no @opentelemetry/api.

import { InvalidError, StaleError } from "./errors.js";
import type { Result } from "./results.js";

type Attributes = Record<string, string | number | string[]>;

interface Span {
  isRecording(): boolean;
  setAttributes(attributes: Attributes): unknown;
  setStatus(status: { code: number; message?: string }): unknown;
  end(): void;
}

/** The part of OpenTelemetry's Tracer that a Client uses. */
export interface Tracer {
  startActiveSpan<Value>(
    name: string,
    options: { kind: number; attributes: Attributes },
    run: (span: Span) => Value,
  ): Value;
}

/** Returns the results of a reply, with their ages at the time of each call. */
export type AgeCheck = () => (Result | StaleError)[];

// SpanKind.CLIENT and SpanStatusCode.ERROR of @opentelemetry/api.
const [spanKindClient, statusCodeError] = [2, 2];

export function checkTracer(tracer: Tracer): void {
  if (typeof tracer.startActiveSpan !== "function") {
    throw new InvalidError("tracer has no startActiveSpan, expected an OpenTelemetry Tracer");
  }
}

/** Runs read in a span. Its end can take time, so the caller checks the ages afterwards. */
export function traceRead(
  tracer: Tracer,
  commandName: string,
  paths: string[],
  keyCount: number,
  read: () => Promise<AgeCheck>,
): Promise<AgeCheck> {
  const operation = commandName === "FRANGE" ? "range" : "read";
  const attributes = {
    "db.system.name": "freshpath",
    "db.operation.name": operation,
    "freshpath.paths": paths,
    "freshpath.key_count": keyCount,
  };
  return tracer.startActiveSpan(`freshpath ${operation}`, { kind: spanKindClient, attributes }, async (span) => {
    try {
      const checkAges = await read();
      if (span.isRecording()) describeResults(span, checkAges());
      return checkAges;
    } catch (error) {
      span.setStatus({ code: statusCodeError, message: String(error) });
      throw error;
    } finally {
      span.end();
    }
  });
}

function describeResults(span: Span, results: (Result | StaleError)[]): void {
  const answers = results.filter((result): result is Result => !(result instanceof StaleError));
  const refusal = results.find((result) => result instanceof StaleError);
  span.setAttributes({
    "freshpath.status": refusal ? "refused" : answers.some((answer) => answer.isDegraded) ? "degraded" : "fresh",
    "freshpath.age_ms": answers.reduce((highest, answer) => Math.max(highest, answer.ageMs), 0),
  });
  if (refusal) {
    span.setAttributes({ "freshpath.refusal_code": refusal.code });
    span.setStatus({ code: statusCodeError, message: refusal.code });
  }
}
