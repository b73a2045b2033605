/**
 * A version, an as-of or a floor. From 2^53, where a number would be rounded, it is a bigint at run time.
 * Comparisons, String() and the parameters of this package accept both.
 */
export type CommitIndex = number;

/** It is a string under the ioredis option stringNumbers, and a Buffer from 2^53 under TEXTINDEXES. */
export type IndexReply = number | string | Buffer;

export const indexLimit = 2n ** 63n;

/** Refuses a number from 2^53, which may have been rounded. */
export function parseIndex(index: IndexReply | bigint): bigint {
  const text = String(index);
  if (!/^\d+$/.test(text) || BigInt(text) >= indexLimit || (typeof index === "number" && !Number.isSafeInteger(index))) {
    throw new RangeError(`index=${text.slice(0, 80)} is not an integer below 2^63, or is a number from 2^53`);
  }
  return BigInt(text);
}

export function exportIndex(index: bigint): CommitIndex {
  return index <= Number.MAX_SAFE_INTEGER ? Number(index) : (index as unknown as CommitIndex);
}

/** Returns 0 for no indexes. */
export function findHighestIndex(indexes: (bigint | undefined)[]): bigint {
  return indexes.reduce<bigint>((highest, index = 0n) => (index > highest ? index : highest), 0n);
}
