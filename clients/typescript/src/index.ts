export { Client, type ClientOptions } from "./client.js";
export {
  Conflict,
  InvalidCommand,
  InvalidToken,
  LianaError,
  NoAuth,
  NoPermission,
  Overloaded,
  Unavailable,
  UnknownOutcome,
  WrongPassword,
} from "./errors.js";
export * as query from "./query.js";
export type { Query } from "./query.js";
export type { Answers, ReadOptions, ObjectWrite, Session, Write } from "./session.js";
export type {
  Added,
  Changed,
  Count,
  Data,
  GraphObject,
  Int,
  Link,
  Links,
  Location,
  Node,
  Put,
} from "./values.js";
