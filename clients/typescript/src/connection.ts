import type { Cluster, Redis } from "ioredis";

import { ConflictError, FreshpathError, InvalidError, UnauthorizedError } from "./errors.js";

const refreshIntervalMs = 2000;
// Limits the refreshes that keys of unknown tables cause.
const minRefreshIntervalMs = 100;
const errorClasses = new Map([
  ["ERR", InvalidError],
  ["NOAUTH", UnauthorizedError],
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

/** An ioredis client with the cluster's description. */
export class Connection {
  #known?: { description: Description; fetchedAt: number };
  #refresh?: Promise<Description>;

  constructor(private readonly redis: Redis | Cluster) {}

  async callCommand(name: string, commandArguments: Argument[]): Promise<unknown> {
    try {
      return await this.redis.callBuffer(name, commandArguments);
    } catch (error) {
      const message = error instanceof Error ? error.message : "";
      const errorClass = errorClasses.get(message.split(" ", 1)[0]);
      throw errorClass ? new errorClass(message, { cause: error }) : error;
    }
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
