import type { Cluster, Redis } from "ioredis";

import { ConflictError, FreshpathError, InvalidError, UnauthorizedError } from "./errors.js";

const refreshIntervalMs = 2000;
// Limits the refreshes that keys of unknown tables cause.
const minRefreshIntervalMs = 100;
const cacheTimePattern = /^UNKNOWN .*cache_time=([0-9a-f]+):(\d+)/;
const errorClasses = new Map([
  ["ERR", InvalidError],
  ["NOAUTH", UnauthorizedError],
  ["NOPERM", UnauthorizedError],
  ["WRONGPASS", UnauthorizedError],
  ["CONFLICT", ConflictError],
]);

export type Argument = string | Buffer | number;

export interface Table {
  path: string;
  affected_paths: string[];
  max_stale_ms: number;
  /** Missing from a cache that predates the option WROTE. */
  is_view?: boolean;
}

/** The reply to FDESCRIBE. */
export interface Description {
  cluster_id: string;
  max_drift: number;
  accepts_expires?: boolean;
  tables: Record<string, Table>;
}

export function getTableName(key: string): string {
  return key.substring(0, key.indexOf(":"));
}

function findTable(description: Description, key: string): Table | undefined {
  const name = getTableName(key);
  return Object.hasOwn(description.tables, name) ? description.tables[name] : undefined;
}

export function getTable(description: Description, key: string): Table {
  const table = findTable(description, key);
  if (table === undefined) {
    const names = Object.keys(description.tables).join(", ");
    throw new InvalidError(`key=${JSON.stringify(key.slice(0, 80))} has no known table, expected table:rest with one of ${names}`);
  }
  return table;
}

/** Returns a function that measures the time since this call. The monotonic clock stops during a suspend, and the wall clock can step back. */
export function startStopwatch(): () => number {
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

/** The time of the cache that gets the commits, from before receivedAt. */
interface ClockSample {
  node: Redis | Cluster;
  clockId: string;
  milliseconds: number;
  receivedAt: number;
}

/** An ioredis client with the cluster's description. */
export class Connection {
  #known?: { description: Description; fetchedAt: number };
  #refresh?: Promise<Description>;
  #sample?: ClockSample;

  constructor(private readonly redis: Redis | Cluster) {}

  /** Sends one attempt, which a cache refuses once measureRemainingMs is below zero. */
  async callCommit(commandArguments: Argument[], measureRemainingMs: () => number): Promise<number> {
    const description = this.#known?.description;
    if (!description?.accepts_expires) return Number(await this.callCommand("FCOMMIT", commandArguments));
    let sample = this.#sample ?? { node: this.#selectNode(), clockId: "0", milliseconds: 0, receivedAt: 0 };
    for (let isSampleNew = false; ; isSampleNew = true) {
      const remainingMs = performance.now() - sample.receivedAt + measureRemainingMs();
      const expiryMs = Math.max(0, Math.floor(sample.milliseconds + remainingMs - 2 * description.max_drift * Math.abs(remainingMs)));
      try {
        return Number(await this.callCommand("FCOMMIT", ["EXPIRES", `${sample.clockId}:${expiryMs}`, ...commandArguments], sample.node));
      } catch (error) {
        const match = error instanceof Error && cacheTimePattern.exec(error.message);
        if (isSampleNew || !match) {
          if (!(error instanceof FreshpathError)) this.#sample = undefined;
          throw error;
        }
        sample = this.#sample = { node: sample.node, clockId: match[1], milliseconds: Number(match[2]), receivedAt: performance.now() };
      }
    }
  }

  #selectNode(): Redis | Cluster {
    const nodes = "nodes" in this.redis ? this.redis.nodes("master") : [];
    return nodes.at(Math.floor(Math.random() * nodes.length)) ?? this.redis;
  }

  async callCommand(name: string, commandArguments: Argument[], node = this.redis): Promise<unknown> {
    try {
      return await node.callBuffer(name, commandArguments);
    } catch (error) {
      const message = error instanceof Error ? error.message : "";
      const errorClass = errorClasses.get(message.split(" ", 1)[0]);
      throw errorClass ? new errorClass(message, { cause: error }) : error;
    }
  }

  /** Returns the tables of the last description. */
  getKnownTables(): Description["tables"] {
    return this.#known?.description.tables ?? {};
  }

  /** Returns a recent description, and a newer one if that lacks a table of keys. */
  async loadDescription(keys: readonly string[] = []): Promise<Description> {
    if (this.#known) {
      const { description, fetchedAt } = this.#known;
      const hasTables = keys.every((key) => findTable(description, key));
      if (performance.now() - fetchedAt < (hasTables ? refreshIntervalMs : minRefreshIntervalMs)) return description;
    }
    return (this.#refresh ??= this.#fetchDescription().finally(() => (this.#refresh = undefined)));
  }

  async #fetchDescription(): Promise<Description> {
    const description = JSON.parse(String(await this.callCommand("FDESCRIBE", []))) as Description;
    if (description.cluster_id === "") throw new FreshpathError("the cache has not joined its cluster yet");
    this.#known = { description, fetchedAt: performance.now() };
    return description;
  }
}
