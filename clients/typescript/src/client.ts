import type { Cluster, Redis } from "ioredis";

import { Connection } from "./connection.js";
import { checkClusterId, Session } from "./session.js";
import { decodeToken } from "./token.js";

/** A cluster, reached through an ioredis client, which the caller closes. A process needs only one. */
export class Client {
  readonly #connection: Connection;

  constructor(redis: Redis | Cluster) {
    this.#connection = new Connection(redis);
  }

  /** Returns a session that has seen nothing. */
  async createSession(): Promise<Session> {
    const description = await this.#connection.loadDescription();
    return new Session(this.#connection, { clusterId: description.cluster_id, floors: new Map() });
  }

  /** Returns the session of a token from any client of this cluster, or a new one for no token. */
  async resumeSession(token: string | undefined): Promise<Session> {
    if (!token) return this.createSession();
    const state = decodeToken(token);
    checkClusterId(state, await this.#connection.loadDescription());
    return new Session(this.#connection, state);
  }
}
