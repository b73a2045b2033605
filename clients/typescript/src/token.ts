// The session token of the Go client: varints and length-prefixed strings in unpadded base64url.

import { InvalidError } from "./errors.js";

const tokenVersion = 1;
const maxTokenLength = 32 << 10;

export interface SessionState {
  clusterId: string;
  floors: Map<string, number>;
}

// The arithmetic avoids bit operators, which truncate to 32 bits.
function encodeVarint(value: number): number[] {
  return value < 0x80 ? [value] : [(value % 0x80) + 0x80, ...encodeVarint(Math.floor(value / 0x80))];
}

function encodeString(text: string): number[] {
  return [...encodeVarint(Buffer.byteLength(text)), ...Buffer.from(text)];
}

export function encodeToken({ clusterId, floors }: SessionState): string {
  const encodedFloors = [...floors].flatMap(([path, index]) => [...encodeString(path), ...encodeVarint(index)]);
  return Buffer.from([tokenVersion, ...encodeString(clusterId), ...encodeVarint(floors.size), ...encodedFloors]).toString("base64url");
}

export function decodeToken(token: string): SessionState {
  const requireValid = (isValid: boolean, reason: string): void => {
    if (!isValid) throw new InvalidError(`session token: ${reason}`);
  };
  requireValid(token.length <= maxTokenLength, `length=${token.length} exceeds the limit of ${maxTokenLength}`);
  requireValid(/^[\w-]*$/.test(token), "it is not base64url");
  const encoded = Buffer.from(token, "base64url");
  let offset = 0;
  const readBytes = (count: number): Buffer => {
    requireValid(offset + count <= encoded.length, "it is truncated");
    return encoded.subarray(offset, (offset += count));
  };
  const readVarint = (): number => {
    for (let value = 0, scale = 1; ; scale *= 0x80) {
      const [byte] = readBytes(1);
      value += (byte % 0x80) * scale;
      requireValid(Number.isSafeInteger(value), "a number exceeds 53 bits");
      if (byte < 0x80) return value;
    }
  };
  const readString = (): string => readBytes(readVarint()).toString();

  const version = readVarint();
  requireValid(version === tokenVersion, `version=${version}, expected ${tokenVersion}`);
  const state: SessionState = { clusterId: readString(), floors: new Map() };
  for (let count = readVarint(); count > 0; count--) {
    state.floors.set(readString(), readVarint());
  }
  requireValid(offset === encoded.length, "bytes follow its end");
  return state;
}
