export { Client } from "./client.js";
export * from "./errors.js";
export type { ReadOptions, Result, Session, Transaction } from "./session.js";
