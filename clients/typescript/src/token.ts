// The session token of the Go client: varints and length-prefixed strings in unpadded base64url.

import { InvalidError } from "./errors.js";
import { indexLimit } from "./indexes.js";

const tokenVersion = 1;
const maxTokenLength = 32 << 10;

export interface SessionState {
  clusterId: string;
  floors: Map<string, bigint>;
}

export function encodeVarint(value: number | bigint): number[] {
  return value < 0x80 ? [Number(value)] : [Number(BigInt(value) & 0x7fn) + 0x80, ...encodeVarint(BigInt(value) >> 7n)];
}

function encodeString(text: string): number[] {
  return [...encodeVarint(Buffer.byteLength(text)), ...Buffer.from(text)];
}

export function encodeToken({ clusterId, floors }: SessionState): string {
  const encodedFloors = [...floors].flatMap(([path, index]) => [...encodeString(path), ...encodeVarint(index)]);
  return Buffer.from([tokenVersion, ...encodeString(clusterId), ...encodeVarint(floors.size), ...encodedFloors]).toString("base64url");
}

function requireValid(isValid: boolean, reason: string): void {
  if (!isValid) throw new InvalidError(`session token: ${reason}`);
}

export class Reader {
  #offset = 0;

  constructor(private readonly encoded: Buffer) {}

  isAtEnd(): boolean {
    return this.#offset === this.encoded.length;
  }

  #readBytes(count: number): Buffer {
    requireValid(this.#offset + count <= this.encoded.length, "it is truncated");
    return this.encoded.subarray(this.#offset, (this.#offset += count));
  }

  readVarint(): bigint {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const [byte] = this.#readBytes(1);
      value += BigInt(byte % 0x80) << shift;
      requireValid(value < indexLimit, "a number exceeds 63 bits");
      if (byte < 0x80) return value;
    }
  }

  readString(): string {
    return this.#readBytes(Number(this.readVarint())).toString();
  }
}

export function decodeToken(token: string): SessionState {
  requireValid(token.length <= maxTokenLength, `length=${token.length} exceeds the limit of ${maxTokenLength}`);
  requireValid(/^[\w-]*$/.test(token), "it is not base64url");
  const reader = new Reader(Buffer.from(token, "base64url"));
  const version = Number(reader.readVarint());
  requireValid(version === tokenVersion, `version=${version}, expected ${tokenVersion}`);
  const state: SessionState = { clusterId: reader.readString(), floors: new Map() };
  for (let count = reader.readVarint(); count > 0; count--) {
    state.floors.set(reader.readString(), reader.readVarint());
  }
  requireValid(reader.isAtEnd(), "bytes follow its end");
  return state;
}
