// The value of FRANGE PACKED.

import { isUtf8 } from "node:buffer";

import type { CommitIndex } from "./indexes.js";
import { readIndex, type Result } from "./results.js";

export interface Row {
  /** If the key is not UTF-8, each of its bytes above 0x7f is a lone surrogate from U+DC80. No call takes such a key. */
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

/** Returns distinct strings for distinct keys. */
export function decodeKey(bytes: Buffer, start = 0, end = bytes.length): string {
  const text = bytes.toString("utf8", start, end);
  if (!text.includes("\ufffd") || isUtf8(bytes.subarray(start, end))) return text;
  return Array.from(bytes.subarray(start, end), (byte) => String.fromCharCode(byte < 0x80 ? byte : 0xdc00 + byte)).join("");
}

export function decodePage({ value, asOf, ageMs, ttlMs, isDegraded }: Result): Page {
  const packed = value as Buffer;
  const headers = new DataView(packed.buffer, packed.byteOffset, packed.length);
  const headersEnd = countBytes + headerBytes * headers.getUint32(0, true);
  const rows: Row[] = [];
  let offset = headersEnd;
  for (let header = countBytes; header < headersEnd; header += headerBytes) {
    const valueOffset = offset + headers.getUint32(header, true);
    const key = decodeKey(packed, offset, valueOffset);
    offset = valueOffset + headers.getUint32(header + valueLengthOffset, true);
    rows.push({
      key, value: packed.subarray(valueOffset, offset), version: readIndex(headers, header + versionOffset),
    });
  }
  return { rows, nextCursor: packed.toString("latin1", offset) || null, asOf, ageMs, ttlMs, isDegraded };
}
