// The value of FRANGE PACKED.

import type { CommitIndex } from "./indexes.js";
import { readIndex, type Result } from "./results.js";

export interface Row {
  key: string;
  value: Buffer;
  version: CommitIndex;
}

/** Exactly the rows that a part of a range had at asOf. */
export interface Page extends Omit<Result, "value" | "version"> {
  rows: Row[];
  /** Null on the last page. */
  nextCursor: string | null;
}

// The number of rows precedes their headers: the lengths of the key and the value, and the version.
const [countBytes, valueLengthOffset, versionOffset, headerBytes] = [4, 4, 8, 16];

export function decodePage({ value, asOf, ageMs, ttlMs, isDegraded }: Result): Page {
  const packed = value as Buffer;
  const headers = new DataView(packed.buffer, packed.byteOffset, packed.length);
  const headersEnd = countBytes + headerBytes * headers.getUint32(0, true);
  const rows: Row[] = [];
  let offset = headersEnd;
  for (let header = countBytes; header < headersEnd; header += headerBytes) {
    const valueOffset = offset + headers.getUint32(header, true);
    const key = packed.toString("utf8", offset, valueOffset);
    offset = valueOffset + headers.getUint32(header + valueLengthOffset, true);
    rows.push({
      key, value: packed.subarray(valueOffset, offset), version: readIndex(headers, header + versionOffset),
    });
  }
  return { rows, nextCursor: packed.toString("latin1", offset) || null, asOf, ageMs, ttlMs, isDegraded };
}
