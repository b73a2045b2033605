// Requests to the HTTP interface of caches, and their server-sent events.

import { createHash } from "node:crypto";
import { once } from "node:events";
import * as http from "node:http";
import * as https from "node:https";
import { text } from "node:stream/consumers";
import type { ConnectionOptions } from "node:tls";

import { startStopwatch } from "./connection.js";
import {
  ForeignSessionError, InvalidError, StaleError, UnauthorizedError, type FreshpathError, type RefusalCode,
} from "./errors.js";
import type { ClockReading } from "./watermarks.js";

/** How watches reach the http_address of caches, or of a load balancer before them. */
export interface HttpOptions {
  /** Such as "http://127.0.0.1:7002". A watch starts at a random one. */
  urls: readonly string[];
  token?: string;
  /** For https URLs, such as { ca }. */
  tls?: Pick<ConnectionOptions, "ca" | "servername">;
}

export interface FailureFields {
  code: string;
  error: string;
  refusal_code?: RefusalCode;
}

// A cache answers every request within 3 s.
export const replyTimeoutMs = 3500;

export function checkHttpOptions({ urls, token = "" }: HttpOptions): void {
  if (!Array.isArray(urls) || urls.length === 0 ||
    !urls.every((url: string) => /^https?:\/\//.test(url) && URL.canParse(url))) {
    throw new InvalidError(`urls=${JSON.stringify(urls)}: expected at least one, each as http://HOST:PORT or https://`);
  }
  if (!/^[ -~]*$/.test(token)) throw new InvalidError("token is not one line of text");
}

/** Only a StaleError is worth another attempt. */
export function convertFailure({ code, error, refusal_code: refusalCode }: FailureFields): FreshpathError {
  const message = `${code} ${error}`;
  if (code === "NOAUTH" || code === "NOPERM") return new UnauthorizedError(message);
  return code === "ERR" ? new InvalidError(message) : new StaleError(message, refusalCode ?? "unavailable");
}

/** The reply of an earlier release has no hash. */
export function checkClusterHash(url: string, reply: http.IncomingMessage, clusterId: string): void {
  const hash = reply.headers["freshpath-cluster-hash"];
  if (hash === "unknown") throw new StaleError(`url=${url} has not joined a cluster`, "unavailable");
  if (hash !== undefined && hash !== createHash("sha256").update(`watch:${clusterId}`).digest("hex").slice(0, 16)) {
    throw new ForeignSessionError(`url=${url} belongs to another cluster than clusterId=${JSON.stringify(clusterId)}`);
  }
}

/** Returns the cache's clock and a successful reply, which the caller must destroy. Silence destroys it too. */
export async function sendRequest(
  { token, tls }: HttpOptions,
  url: string,
  signal: AbortSignal,
): Promise<[ClockReading, http.IncomingMessage]> {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const measureMs = startStopwatch();
  const options = { ...tls, headers, signal, agent: false, timeout: replyTimeoutMs };
  const request = (url.startsWith("https:") ? https : http).get(url, options);
  // The reply's stream reports a later error.
  request.on("error", () => undefined).on("timeout", () => request.destroy(new Error("the cache is silent")));
  const [reply] = (await once(request, "response")) as [http.IncomingMessage];
  const { "freshpath-clock-id": clockId, "freshpath-clock-ms": clockMs, "content-type": type } = reply.headers;
  if (type?.startsWith("application/json")) throw convertFailure(JSON.parse(await text(reply)) as FailureFields);
  if (typeof clockId !== "string") {
    reply.destroy();
    throw new Error(`the server is no cache with watches: status=${reply.statusCode}`);
  }
  return [{ clockId, clockMs: Number(clockMs), measureMs, roundTripMs: measureMs() }, reply];
}

/** An index from 2^53 becomes a bigint. No string has its pattern, because quotes in one are escaped. */
function parseData(data: string): unknown {
  const fields = JSON.parse(data) as Record<string, unknown>;
  for (const name of ["version", "as_of"]) {
    if ((fields[name] as number) > Number.MAX_SAFE_INTEGER) {
      fields[name] = BigInt(new RegExp(`"${name}":(\\d+)`).exec(data)![1]);
    }
  }
  return fields;
}

/** Yields the name and the data of each event that the next bytes complete. */
export async function* readEvents(reply: http.IncomingMessage): AsyncGenerator<[string, unknown][]> {
  let unparsed = "";
  for await (const received of reply.setEncoding("utf8") as AsyncIterable<string>) {
    unparsed += received;
    if (!received.includes("\n")) continue;
    const events = unparsed.split("\n\n");
    unparsed = events.pop()!;
    yield events.flatMap((event): [string, unknown][] => {
      const lines = event.split("\n");
      const [name, data] = ["event: ", "data: "]
        .map((start) => lines.find((line) => line.startsWith(start))?.slice(start.length));
      return name && data ? [[name, parseData(data)]] : [];
    });
  }
}
