export { Client } from "./client.js";
export * from "./errors.js";
export type { CookieOptions } from "./cookies.js";
export type { CommitIndex } from "./indexes.js";
export type { CookieSession, RangeOptions, ReadOptions, Session, Transaction } from "./session.js";
export type { Page, Row } from "./pages.js";
export type { Result } from "./results.js";
