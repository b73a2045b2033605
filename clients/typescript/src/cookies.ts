// The signed session cookies of the Go client.

import { createHash, createHmac, timingSafeEqual } from "node:crypto";

import type { Description } from "./connection.js";
import { InvalidError } from "./errors.js";
import { allPaths, assignmentPrefix, pathWritePrefix, raiseFloor, writeFloorPrefix, type Floors } from "./floors.js";
import { findHighestIndex } from "./indexes.js";
import { encodeVarint, Reader } from "./token.js";

const valuePrefix = "3.";
const signatureBytes = 16;
// Keeps a cookie well below the 4,096 bytes above which a browser drops it.
const maxFloorCount = 100;
// Keeps the header of a response within the 4 KiB that nginx buffers. Later responses expire the rest.
const maxExpiredCount = 16;

export interface CookieOptions {
  /** The first signs the cookie, and any verifies it. */
  secrets: readonly string[];
  /** Starts the name of each cookie. The default is freshpath_session. */
  name?: string;
  /** Shares the session among the subdomains of a site. */
  domain?: string;
  /** The default is true, which needs HTTPS. */
  isSecure?: boolean;
}

function signPayload(key: Buffer, payload: Buffer): Buffer {
  return createHmac("sha256", key).update(valuePrefix).update(payload).digest().subarray(0, signatureBytes);
}

/** Returns the paths version, the highest floor, and each floor's code and distance to the highest. */
function encodeFloors({ floor_names: { paths_version: pathsVersion, codes } }: Description, floors: Floors): Buffer {
  const coded = new Map<number, bigint>();
  for (const [name, index] of floors) {
    if (index === 0n || name.startsWith(assignmentPrefix)) continue;
    const isKnown = Object.hasOwn(codes, name);
    const isMerged = name.startsWith(writeFloorPrefix) && (!isKnown || floors.size > maxFloorCount);
    const code = codes[isMerged ? writeFloorPrefix + pathWritePrefix : isKnown ? name : allPaths];
    coded.set(code, findHighestIndex([coded.get(code), index]));
  }
  if (coded.size === 0) return Buffer.alloc(0);
  const highest = findHighestIndex([...coded.values()]);
  const pairs = [...coded].sort(([a], [b]) => a - b).flatMap(([code, index]) => [code, highest - index]);
  return Buffer.from([pathsVersion, highest, ...pairs].flatMap(encodeVarint));
}

/** Converts between floors and the cookies of one request and its response. */
export class CookieCodec {
  readonly #keys: Buffer[];
  readonly #prefix: string;
  readonly #attributes: string;
  readonly #received: [name: string, value: string][];

  constructor(
    private readonly description: Description,
    cookies: Readonly<Record<string, string | undefined>>,
    { secrets, name = "freshpath_session", domain, isSecure = true }: CookieOptions,
  ) {
    if (secrets.length === 0 || !secrets.every(Boolean)) throw new InvalidError("secrets must be a list of at least one secret, and none may be empty");
    this.#keys = secrets.map((secret) => createHmac("sha256", secret).update(`freshpath cookie ${description.cluster_id}`).digest());
    this.#prefix = `${name}.`;
    this.#attributes = `Path=/; HttpOnly; SameSite=Lax${domain ? `; Domain=${domain}` : ""}${isSecure ? "; Secure" : ""}`;
    this.#received = Object.entries(cookies).flatMap(([key, value]) => (key.startsWith(this.#prefix) ? [[key, String(value)]] : []));
  }

  /** Returns the highest floors of the cookies that one of the secrets has signed. */
  decodeFloors(): Floors {
    const [floors, { paths_version: pathsVersion, codes }] = [new Map<string, bigint>(), this.description.floor_names];
    for (const [, value] of this.#received) {
      const content = Buffer.from(value.slice(valuePrefix.length), "base64url");
      const [signature, payload] = [content.subarray(0, signatureBytes), content.subarray(signatureBytes)];
      if (payload.length === 0 || !this.#keys.some((key) => timingSafeEqual(signature, signPayload(key, payload)))) continue;
      const reader = new Reader(payload);
      const [isOwnAssignment, highest] = [Number(reader.readVarint()) === pathsVersion, reader.readVarint()];
      if (!isOwnAssignment) raiseFloor(floors, allPaths, highest);
      while (isOwnAssignment && !reader.isAtEnd()) {
        const [code, index] = [Number(reader.readVarint()), highest - reader.readVarint()];
        const names = Object.keys(codes).filter((name) => codes[name] === code);
        for (const name of names.length > 0 ? names : [allPaths]) raiseFloor(floors, name, index);
      }
    }
    return floors;
  }

  /** Returns Set-Cookie values that replace the received cookies by one with floors, which follow description. */
  listHeaders(description: Description, floors: Floors): string[] {
    const payload = encodeFloors(description, floors);
    const name = this.#prefix + createHash("sha256").update(payload).digest("hex").slice(0, 12);
    const value = valuePrefix + Buffer.concat([signPayload(this.#keys[0], payload), payload]).toString("base64url");
    // A response that expires a cookie always sets one that covers it, so no order of responses loses a floor.
    const isUnchanged = this.#received.length === 1 && this.#received[0].join("=") === `${name}=${value}`;
    const headers = payload.length > 0 && !isUnchanged ? [`${name}=${value}`] : [];
    // A name that no server can have set must not go into a header.
    const others = this.#received.filter(([other]) => other !== name && /^[0-9a-z]+$/i.test(other.slice(this.#prefix.length)));
    headers.push(...others.slice(0, maxExpiredCount).map(([other]) => `${other}=; Max-Age=0`));
    return headers.map((header) => `${header}; ${this.#attributes}`);
  }
}
