export { Client, type ClientOptions } from "./client.js";
export {
  Aborted,
  Conflict,
  InvalidCommand,
  InvalidToken,
  LianaError,
  NoAuth,
  NoPermission,
  Overloaded,
  TimedOut,
  Trimmed,
  Unavailable,
  UnknownOutcome,
  WrongPassword,
} from "./errors.js";
export { keyId } from "./keys.js";
export { type Ids, type MergedLink, type Source, type Step, each } from "./plans.js";
export * as query from "./query.js";
export type { Query } from "./query.js";
export type { Batch, Block } from "./collectors.js";
export { SCAN_END } from "./scans.js";
export type { ScanOptions, ScanPage, ScannedLink, ScannedObject } from "./scans.js";
export type { Limits } from "./deadline.js";
export type { Changes, ChangesOptions } from "./feed.js";
export type { Answers, ReadOptions, Session } from "./session.js";
export type { Expiring, NewLink, ObjectWrite, Placement, Write, WriteResult } from "./writes.js";
export type {
  Added,
  Change,
  Changed,
  Cleared,
  Count,
  Data,
  GraphObject,
  Incremented,
  Int,
  Link,
  Links,
  Location,
  Node,
  Put,
  Recent,
} from "./values.js";
