// The age of a pushed watermark, dated from a request of this process (docs/build/protocols.md).

import type { CommitIndex } from "./indexes.js";

/** The clock of a cache at the arrival of a request. measureMs returns the time since that was sent. */
export interface ClockReading {
  clockId: string;
  clockMs: number;
  measureMs: () => number;
  roundTripMs?: number;
}

const clockRoundingMs = 2;

/** Returns how long the cache's clock has certainly stood still between two readings. Its ages omit that time. */
export function measureFreezeMs(earlier: ClockReading, later: ClockReading, maxDrift: number): number {
  if (earlier === later) return 0;
  const elapsedMs = earlier.measureMs() - later.measureMs() - (earlier.roundTripMs ?? 0);
  const countedMs = later.clockMs - earlier.clockMs + clockRoundingMs;
  return Math.max(0, elapsedMs / (1 + maxDrift) - countedMs / (1 - maxDrift));
}

export interface WatermarkFields {
  status: string;
  as_of: CommitIndex;
  age_ms: number;
  ttl_ms: number;
  held_ms: number;
  max_stale_ms?: number;
}

export interface Label {
  ageMs: number;
  ttlMs: number;
  isDegraded: boolean;
}

export class Watermark {
  readonly asOf: CommitIndex;
  /** Zero unless the cache has labeled it fresh. */
  readonly budgetMs: number;
  #maxStaleMs: number;
  readonly #measureAgeMs: () => number;

  /** fields are those of an event that has just arrived on stream. readings are oldest first. */
  constructor(fields: WatermarkFields, stream: ClockReading, readings: ClockReading[], maxDrift: number) {
    const writtenAtMs = stream.clockMs + fields.held_ms;
    const usable = readings.filter(({ clockId, clockMs }) => clockId === stream.clockId && clockMs <= writtenAtMs);
    const origin = usable.at(-1) ?? stream;
    const earlier = usable.filter(({ clockMs }) => clockMs <= writtenAtMs - fields.age_ms).at(-1) ?? usable.at(0);
    const ageMs = fields.age_ms + measureFreezeMs(earlier ?? origin, origin, maxDrift);
    const heldMs = Math.min(writtenAtMs - origin.clockMs, origin.measureMs());
    this.asOf = fields.as_of;
    this.budgetMs = fields.status === "fresh" ? fields.age_ms + fields.ttl_ms : 0;
    this.#maxStaleMs = fields.max_stale_ms ?? 0;
    this.#measureAgeMs = () => Math.ceil(origin.measureMs() / (1 - maxDrift) - heldMs / (1 + maxDrift) + ageMs);
  }

  forbidDegrading(): void {
    this.#maxStaleMs = 0;
  }

  /** Returns undefined if the state is now refused. */
  measureLabel(): Label | undefined {
    const ageMs = this.#measureAgeMs();
    if (ageMs > Math.max(this.budgetMs, this.#maxStaleMs)) return undefined;
    return { ageMs, ttlMs: Math.max(0, this.budgetMs - ageMs), isDegraded: ageMs > this.budgetMs };
  }

  /** Returns the time after which label no longer holds. */
  computeLifetimeMs(label: Label): number {
    return label.isDegraded ? this.#maxStaleMs - label.ageMs : label.ttlMs;
  }
}
