// The sockets, which are ioredis's.

import { Redis, type RedisOptions, ReplyError } from "ioredis";
import { InvalidCommand, type LianaError, NoAnswer, errorFor } from "./errors.js";
import type { Reply, Word } from "./wire.js";

/**
 * A connection answers in order, so plain reads share theirs with nothing that may wait on another region:
 * neither writes, nor reads that carry a token or ask for freshness.
 */
export type Lane = "read" | "wait" | "write";
export type DriverOptions = Pick<
  RedisOptions,
  "username" | "password" | "tls" | "connectTimeout" | "socketTimeout" | "keepAlive" | "family"
>;

const CONNECTIONS_PER_LANE = 8;
// A follower answers within five seconds, whatever has failed behind it.
const DEFAULTS = { socketTimeout: 6000, connectTimeout: 2000 };
const FIXED = {
  // Without this, integers above 2^53 would be rounded.
  stringNumbers: true,
  protocol: 2,
  // Trying again is the caller's business, which must know whether a write was sent.
  retryStrategy: null,
  enableOfflineQueue: false,
  lazyConnect: true,
  enableReadyCheck: false,
} as const;

export function split(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host) throw new TypeError(`expected an address such as 'localhost:7379', not '${address}'`);
  return { host, port: Number(port) };
}

class Connection {
  inFlight = 0;
  readonly #redis: Redis;
  readonly #ready: Promise<void>;
  /** Why the socket closed. ioredis tells the commands only that it did. */
  #failure?: Error;

  constructor(
    private readonly address: string,
    options: DriverOptions,
  ) {
    this.#redis = new Redis({ ...DEFAULTS, ...options, ...FIXED, ...split(address) });
    this.#redis.on("error", (error) => (this.#failure ??= error));
    this.#ready = this.#redis.connect();
  }

  get open(): boolean {
    return !this.#failure && this.#redis.status !== "end" && this.#redis.status !== "close";
  }

  async send([command, ...words]: readonly Word[]): Promise<Reply> {
    let sent = false;
    this.inFlight++;
    try {
      await this.#ready;
      sent = true;
      return await this.#redis.callBuffer(
        String(command),
        words.map((word) => (typeof word === "bigint" ? String(word) : word)),
      );
    } catch (error) {
      throw this.#explain(error as Error, sent);
    } finally {
      this.inFlight--;
    }
  }

  close(): void {
    if (this.#redis.status !== "end") this.#redis.disconnect();
  }

  #explain(error: Error, sent: boolean): LianaError {
    if (error instanceof ReplyError) return errorFor(error.message);
    const cause = this.#failure ?? error;
    // A refused password ends the handshake.
    return !sent && cause instanceof ReplyError
      ? errorFor(cause.message)
      : new NoAnswer(this.address, cause, sent);
  }
}

export class Connections {
  readonly #lanes = new Map<string, Connection[]>();
  #closed = false;

  constructor(private readonly options: DriverOptions) {}

  /** Takes an idle connection, or opens one, or else joins the shortest queue. */
  send(address: string, lane: Lane, words: readonly Word[]): Promise<Reply> {
    if (this.#closed) throw new InvalidCommand("the client is closed");
    const key = `${lane} ${address}`;
    const pool = this.#lanes.get(key)?.filter((connection) => connection.open) ?? [];
    this.#lanes.set(key, pool);
    if (pool.length < CONNECTIONS_PER_LANE && pool.every((connection) => connection.inFlight > 0)) {
      pool.push(new Connection(address, this.options));
    }
    return pool.reduce((best, next) => (next.inFlight < best.inFlight ? next : best)).send(words);
  }

  close(): void {
    this.#closed = true;
    for (const connection of [...this.#lanes.values()].flat()) connection.close();
  }
}
