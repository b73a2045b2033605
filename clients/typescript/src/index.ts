export { Client } from "./client.js";
export * from "./errors.js";
export type { CookieOptions } from "./cookies.js";
export type { CommitIndex } from "./indexes.js";
export type { CookieSession, RangeOptions, ReadOptions, Session, Transaction, WatchOptions } from "./session.js";
export type { HttpOptions } from "./event-stream.js";
export type { State } from "./watch.js";
export type { Page, Row } from "./pages.js";
export type { Result } from "./results.js";
