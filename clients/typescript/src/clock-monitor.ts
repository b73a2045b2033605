// Detects that the clock of a cache has stood still between two replies (journal/client-clock-monitor.md).

const roundingMs = 2;
/** A time daemon can slew performance.now by this fraction. A cache's clock ignores slewing. */
const maxSlew = 0.1;
const referenceIntervalMs = 100;
const maxFreezeCount = 8;
const maxClockCount = 4096;

/** detectedAtMs is on the cache's clock. */
export interface Freeze { detectedAtMs: number; lostMs: number }

/** A reading that the cache took between the local times sentAtMs and receivedAtMs. */
interface Reference { clockMs: number; sentAtMs: number; receivedAtMs: number; freezes: readonly Freeze[] }

/** Adds one freeze to its successor: the one that raises the ages that reach back to that by the least factor. */
function mergeFreezes(freezes: readonly Freeze[], clockMs: number): Freeze[] {
  const costs = freezes.slice(1).map((later, index) => freezes[index].lostMs / Math.max(1, clockMs - later.detectedAtMs));
  const index = costs.indexOf(Math.min(...costs));
  const merged = { ...freezes[index + 1], lostMs: freezes[index].lostMs + freezes[index + 1].lostMs };
  return [...freezes.slice(0, index), merged, ...freezes.slice(index + 2)];
}

export class ClockMonitor {
  readonly #references = new Map<number, Reference>();

  /** Returns the known freezes of clockId, oldest first. sentAtMs is in terms of performance.now. */
  observeReading(clockId: number, clockMs: number, sentAtMs: number, maxDrift: number): readonly Freeze[] {
    const previous = this.#references.get(clockId);
    if (!previous) {
      if (this.#references.size >= maxClockCount) this.#references.delete(this.#references.keys().next().value ?? 0);
      this.#references.set(clockId, { clockMs, sentAtMs, receivedAtMs: performance.now(), freezes: [] });
      return [];
    }
    const localMs = sentAtMs - previous.receivedAtMs;
    const cacheMs = clockMs - previous.clockMs;
    const maxLocalMs = Math.max(0, (cacheMs + roundingMs) * (1 + maxSlew) * (1 + maxDrift) / (1 - maxDrift));
    let { freezes } = previous;
    if (localMs <= maxLocalMs && localMs < referenceIntervalMs) return freezes;
    const receivedAtMs = performance.now();
    if (localMs > maxLocalMs) {
      const countedMs = Math.min(cacheMs, cacheMs / (1 + maxDrift)) - roundingMs;
      freezes = [...freezes, { detectedAtMs: clockMs, lostMs: (receivedAtMs - previous.sentAtMs) / (1 - maxDrift) - countedMs }];
      if (freezes.length > maxFreezeCount) freezes = mergeFreezes(freezes, clockMs);
    } else if (receivedAtMs - previous.receivedAtMs > maxLocalMs) {
      // The reply is late, possibly by a freeze while the request was open. As a reference it would hide that.
      return freezes;
    }
    this.#references.set(clockId, { clockMs, sentAtMs, receivedAtMs, freezes });
    return freezes;
  }
}
