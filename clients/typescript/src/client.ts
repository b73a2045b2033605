import type { Cluster, Redis } from "ioredis";

import { callTimeoutMs, Connection, createDescribeTimeoutError, type Description } from "./connection.js";
import { CookieCodec, type CookieOptions } from "./cookies.js";
import { checkHttpOptions, type HttpOptions } from "./event-stream.js";
import { checkClusterId, CookieSession, Session } from "./session.js";
import { decodeToken } from "./token.js";
import { checkTracer, type Tracer } from "./tracing.js";

/** A cluster, reached through an ioredis client, which the caller closes. A process needs only one. */
export class Client {
  readonly #connection: Connection;

  /** Only watches need http. With an OpenTelemetry tracer, each read has a span. */
  constructor(redis: Redis | Cluster, { http, tracer }: { http?: HttpOptions; tracer?: Tracer } = {}) {
    if (http) checkHttpOptions(http);
    if (tracer) checkTracer(tracer);
    this.#connection = new Connection(redis, http, tracer);
  }

  /** Returns a session that has seen nothing. */
  async createSession(): Promise<Session> {
    const description = await this.#loadDescription();
    return new Session(this.#connection, description, { clusterId: description.cluster_id, floors: new Map() });
  }

  /** Returns the session of a token from any client of this cluster, or a new one for no token. */
  async resumeSession(token: string | undefined): Promise<Session> {
    if (!token) return this.createSession();
    const state = decodeToken(token);
    const description = await this.#loadDescription();
    checkClusterId(state, description);
    return new Session(this.#connection, description, state);
  }

  /**
   * Returns the session of a request's cookies. Unlike one stored token, they survive overlapping requests.
   * An altered cookie, or one of another cluster, is ignored.
   */
  async resumeCookies(cookies: Readonly<Record<string, string | undefined>>, options: CookieOptions): Promise<CookieSession> {
    const description = await this.#loadDescription();
    return new CookieSession(this.#connection, description, new CookieCodec(description, cookies, options));
  }

  async #loadDescription(): Promise<Description> {
    const description = await this.#connection.loadDescription([], callTimeoutMs);
    if (!description) throw createDescribeTimeoutError(callTimeoutMs);
    return description;
  }
}
