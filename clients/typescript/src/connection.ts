// One socket, which all callers share. It takes tickets, so no reply waits for a slower one before it.

import { type Socket, connect, isIP } from "node:net";
import { type ConnectionOptions, connect as connectTls } from "node:tls";
import { Stopwatch } from "./attempts.js";
import { NoAnswer, Overloaded, errorFor } from "./errors.js";
import { type Progress, TICK_MS } from "./monitor.js";
import { Parser, encode } from "./resp.js";
import { withRevocationLists } from "./revocations.js";
import { type Reply, infoField } from "./wire.js";

/** All sockets without TLS read into this buffer. A stream's `data` event would allocate 64 KiB for each read. */
const READ_BUFFER = Buffer.allocUnsafeSlow(64 << 10);

/** Commands are joined only up to about this size, since there is a limit to the length of a string. */
const PIECE_SIZE = 1 << 20;

/** A retry that has waited this long for the handshake, as through a freeze, might outlive its ONCE key. */
const HANDSHAKE_MS = 20_000;

/** A follower takes a connection's writes for only 45 s after its last lease, so no proxy can hold one for long. */
const RENEW_LEASE_MS = 15_000;

/** A firewall, or a freeze of the process, may have ended a connection that has been idle for this long. */
const IDLE_MS = 1000;

/**
 * Such a connection is replaced if its next command gets no reply in this many ticks, and two round trips. Ticks are
 * counted, so that a client that was itself stalled gives up nothing.
 */
const TICKS_IN_DOUBT = 5;

export const SOCKET_TIMEOUT_MS = 6000;

/** The options have the same names as in ioredis. */
export interface SocketOptions {
  username?: string;
  password?: string;
  tls?: ConnectionOptions;
  /** Names the connections in `SLOWLOG` and `CLIENT LIST`. */
  connectionName?: string;
  /** In milliseconds: 2,000 by default. */
  connectTimeout?: number;
  /** In milliseconds: 6,000 by default, since a follower answers within five seconds. */
  socketTimeout?: number;
}

/** The connection that an answer came from. Any other may give older answers, even to the same follower. */
export type Origin = { readonly address: string };

/** A command's reply or error, and its origin. */
export type Outcome = { error?: Error; reply: Reply; origin: Origin };

/** Takes the follower that is late with a read, and returns the follower to hedge at, if any. */
export type ChooseSecond = (late: string) => string | undefined;

/** A command, which may be sent on several connections. The first answer wins, or else the last error. */
export interface Call {
  readonly command: string | Buffer;
  readonly hasItems: boolean;
  /** How many replies come before the one that counts: those to MULTI and to a block's writes. */
  readonly acknowledgments: number;
  readonly chooseSecond?: ChooseSecond;
  settle: (outcome: Outcome) => void;
  /** For a call that was settled before its attempt ended. */
  onLateEnd?: () => void;
  attempts: number;
  isSettled: boolean;
  wasSent: boolean;
}

export type Attempt = {
  call: Call;
  sentAt: number;
  isHedged: boolean;
  acknowledged: number;
  openTickets: number;
  reply: Reply;
};

export function split(address: string): { host: string; port: number } {
  // Errors quote addresses, so none may have a password in it.
  if (address.includes("@")) throw new TypeError("expected an address without a login; use `password`");
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host) throw new TypeError(`expected an address such as 'localhost:7379', not '${address}'`);
  return { host, port: Number(port) };
}

export class Connection {
  isClosed = false;
  #socket: Socket;
  /** The same socket, or the one below TLS. */
  readonly #tcp: Socket;
  readonly #opened = new Stopwatch();
  #leased?: Stopwatch;
  #awaitsLease = false;
  readonly #timeout: number;
  #timer?: NodeJS.Timeout;
  /** No command leaves until the handshake is answered, so any that fail before then were not sent. */
  #handshakeRepliesLeft: number;
  /** This is the wall clock's time, which goes on while the machine is suspended. */
  #usedAt = Date.now();
  #greetedAt = 0;
  #roundTripMs = 0;
  #doubt?: NodeJS.Timeout;
  #unsent: Attempt[] = [];
  #waiting: Attempt[] = [];
  /** Each ticket has its item's position in the reply, unless it replaces the whole reply. */
  readonly #tickets = new Map<number, { attempt: Attempt; place?: number }>();

  constructor(
    readonly origin: Origin,
    { connectTimeout = 2000, socketTimeout = SOCKET_TIMEOUT_MS, ...options }: SocketOptions,
    private readonly progress: Progress,
    /** The region that the follower must be in. An address can move, and a ONCE key is good in one region only. */
    private readonly region: string | undefined,
    private readonly needsLease: boolean,
    /** Takes the calls that are still awaited, if the connection turns out to have died while it was idle. */
    private readonly resend: (calls: Call[]) => void,
  ) {
    const { username, password, tls, connectionName } = options;
    const { host, port } = split(origin.address);
    const login = password ? [["AUTH", ...(username ? [username] : []), password]] : [];
    const name = connectionName ? ["SETNAME", connectionName] : [];
    const handshake = [
      ...login,
      ["HELLO", "3", ...name],
      ["CLIENT", "TICKETS"],
      ["CLIENT", "ABSENCES"],
      ["CLIENT", "UNORDERED"],
      ...(region ? [["INFO"]] : []),
    ];
    const servername = isIP(host) ? undefined : host;
    this.#timeout = socketTimeout;
    this.#handshakeRepliesLeft = handshake.length;
    const take = this.#reader();
    // Answers refer to the bytes that they were parsed from, so those need memory of their own.
    const callback = (length: number) => take(Buffer.from(READ_BUFFER.subarray(0, length)));
    this.#tcp = connect({ host, port, onread: tls ? undefined : { buffer: READ_BUFFER, callback } });
    this.#socket = this.#tcp.setNoDelay();
    this.#listen(connectTimeout);
    // Node cannot go on to a name's second address once TLS has wrapped the socket.
    this.#tcp.once("connect", () => {
      try {
        if (tls) {
          const socket = this.#tcp.setTimeout(0);
          this.#socket = connectTls({ host, servername, ...withRevocationLists(tls), socket }).on(
            "data",
            take,
          );
          this.#listen(connectTimeout);
        }
        this.#greetedAt = performance.now();
        this.#socket.write(handshake.map(encode).join(""));
      } catch (error) {
        this.close(error as Error, error as Error);
      }
    });
  }

  send(call: Call): void {
    if (this.#waiting.length === 0 && this.#unsent.length === 0) this.#doubtIfIdle();
    call.attempts++;
    this.progress.sent++;
    // A tick comes after the promises that are ready have run, so all of their commands share a packet.
    if (this.#unsent.push(newAttempt(call, performance.now())) === 1) process.nextTick(() => this.#flush());
    this.#timer ??= setTimeout(() => this.#checkDeadline(), this.#timeout);
  }

  /** The attempts that have no answer yet, oldest first. */
  attempts(): Set<Attempt> {
    return new Set([
      ...[...this.#tickets.values()].map(({ attempt }) => attempt),
      ...this.#waiting,
      ...this.#unsent,
    ]);
  }

  close(cause: Error, refusal?: Error): void {
    for (const attempt of this.#hangUp())
      this.#finish(attempt, refusal ?? new NoAnswer(this.origin.address, cause, attempt.call.wasSent));
  }

  #doubtIfIdle(): void {
    const now = Date.now();
    if (Math.abs(now - this.#usedAt) >= IDLE_MS && !this.#tickets.size && !this.#handshakeRepliesLeft) {
      // A write waits for a new lease, so it is not sent on a dead connection, to an unknown end.
      this.#leased = undefined;
      this.#awaitSignOfLife(TICKS_IN_DOUBT + Math.floor((2 * this.#roundTripMs) / TICK_MS));
    }
    this.#usedAt = now;
  }

  #awaitSignOfLife(ticks: number): void {
    if (ticks > 0) this.#doubt = setTimeout(() => this.#awaitSignOfLife(ticks - 1), TICK_MS);
    else this.#giveUp();
  }

  #giveUp(): void {
    const calls = [...this.#hangUp()].map(({ call }) => call);
    for (const call of calls) {
      call.attempts--;
      call.onLateEnd?.();
    }
    this.progress.finished += calls.length;
    this.resend(calls.filter((call) => !call.isSettled));
  }

  #lose(cause: Error): void {
    if (this.#doubt) this.#giveUp();
    else this.close(cause);
  }

  /** Returns the attempts that had no answer. */
  #hangUp(): Iterable<Attempt> {
    if (this.isClosed) return [];
    this.isClosed = true;
    // A reset makes the kernel drop what it has not delivered. It could otherwise deliver a write after a long
    // partition, when the write's ONCE key has expired.
    if (this.#handshakeRepliesLeft === 0 && this.#tcp.readyState === "open") this.#tcp.resetAndDestroy();
    this.#socket.destroy();
    clearTimeout(this.#timer);
    this.#doubt = void clearTimeout(this.#doubt);
    this.progress.replied += this.#waiting.length + this.#unsent.length;
    const attempts = this.attempts();
    [this.#waiting, this.#unsent] = [[], []];
    this.#tickets.clear();
    return attempts;
  }

  /** Returns the function that takes each read's bytes. */
  #reader(): (chunk: Buffer) => boolean {
    const parser = new Parser((reply, isPush) => {
      if (this.isClosed) return;
      if (this.#handshakeRepliesLeft > 0) this.#takeHandshake(reply);
      else if (isPush) this.#takePush(reply[1], reply[2]);
      else if (this.#waiting.length > 0) this.#takeReply(reply);
      else this.#takeLease();
    });
    return (chunk) => {
      if (this.#doubt) this.#doubt = void clearTimeout(this.#doubt);
      try {
        parser.feed(chunk);
      } catch (error) {
        this.close(error as Error);
      }
      return true;
    };
  }

  #listen(connectTimeout: number): void {
    this.#socket.setTimeout(connectTimeout);
    this.#socket.on("timeout", () => this.close(new Error("it took too long to connect")));
    this.#socket.on("error", (error) => this.#lose(error));
    this.#socket.on("close", () => this.#lose(new Error("it closed the connection")));
  }

  #takeHandshake(reply: Reply): void {
    // An older follower refuses the last two options. It then says nil for an absent object, and orders all sessions' writes.
    const mayFail = [1, 2].includes(this.#handshakeRepliesLeft - (this.region ? 1 : 0));
    if (reply instanceof Error && !mayFail) return this.close(reply, errorFor(reply.message));
    if (this.#opened.elapsedMs() > HANDSHAKE_MS) return this.close(new Error("it took too long to connect"));
    if (this.region && this.#handshakeRepliesLeft === 1 && infoField(reply, "region") !== this.region)
      return this.close(new Error(`it is no longer in the region '${this.region}'`));
    this.#roundTripMs ||= performance.now() - this.#greetedAt;
    if (--this.#handshakeRepliesLeft > 0) return;
    this.#socket.setTimeout(0);
    this.#flush();
  }

  #takeReply(reply: Reply): void {
    const attempt = this.#waiting[0]!;
    if (attempt.acknowledged < attempt.call.acknowledgments) {
      attempt.acknowledged++;
      if (reply instanceof Error) attempt.reply ??= reply;
      return;
    }
    this.#waiting.shift();
    // The error of a block's bad command says more than the EXECABORT that follows it.
    if (attempt.reply && reply instanceof Error) reply = attempt.reply;
    attempt.reply = reply;
    this.progress.replied++;
    if (typeof reply === "number") {
      this.#tickets.set(reply, { attempt });
      attempt.openTickets++;
    } else if (attempt.call.hasItems && Array.isArray(reply)) {
      for (let place = 0; place < reply.length; place++) {
        if (typeof reply[place] !== "number") continue;
        this.#tickets.set(reply[place], { attempt, place });
        attempt.openTickets++;
      }
    }
    if (attempt.openTickets === 0) this.#finish(attempt, errorIn(reply));
  }

  #takePush(ticket: number, answer: Reply): void {
    const { attempt, place } = this.#tickets.get(ticket)!;
    this.#tickets.delete(ticket);
    if (place === undefined) attempt.reply = answer;
    else attempt.reply[place] = answer;
    if (--attempt.openTickets === 0) this.#finish(attempt, errorIn(attempt.reply));
  }

  #finish({ call, reply }: Attempt, error: Error | undefined): void {
    call.attempts--;
    this.progress.finished++;
    if (error instanceof Overloaded) this.progress.overloaded++;
    if (call.isSettled) return call.onLateEnd?.();
    if (error && call.attempts > 0) return;
    call.isSettled = true;
    call.settle({ error, reply, origin: this.origin });
  }

  #flush(): void {
    if (this.#handshakeRepliesLeft > 0 || this.#awaitsLease || this.isClosed || this.#unsent.length === 0)
      return;
    if (this.needsLease && (this.#leased?.elapsedMs() ?? Infinity) > RENEW_LEASE_MS)
      return this.#renewLease();
    const commands: (string | Buffer)[] = [];
    for (const attempt of this.#unsent) {
      if (attempt.call.isSettled) {
        // Nobody awaits it, and its caller may have been told that it was never sent.
        this.progress.replied++;
        this.#finish(attempt, undefined);
      } else {
        attempt.call.wasSent = true;
        this.#waiting.push(attempt);
        commands.push(attempt.call.command);
      }
    }
    this.#unsent = [];
    let [start, size] = [0, 0];
    commands.forEach((command, at) => {
      if ((size += command.length) < PIECE_SIZE && at < commands.length - 1) return;
      this.#write(commands.slice(start, at + 1));
      [start, size] = [at + 1, 0];
    });
  }

  /** Nothing is sent until the reply, so the follower knows how old the later writes can be. */
  #renewLease(): void {
    this.#leased = new Stopwatch();
    this.#awaitsLease = true;
    this.#socket.write(encode(["CLIENT", "LEASE"]));
  }

  /** An older follower replies with an error, and takes writes without a lease. */
  #takeLease(): void {
    if (!this.#awaitsLease) return this.close(new Error("it replied to no command"));
    this.#awaitsLease = false;
    if (this.#leased!.elapsedMs() > HANDSHAKE_MS)
      this.close(new Error("it took too long to renew the lease"));
    this.#flush();
  }

  #write(commands: (string | Buffer)[]): void {
    const isText = commands.every((command) => typeof command === "string");
    this.#socket.write(isText ? commands.join("") : Buffer.concat(commands.map((it) => Buffer.from(it))));
  }

  #checkDeadline(): void {
    const [oldest] = this.attempts();
    const left = oldest && oldest.sentAt + this.#timeout - performance.now();
    this.#timer = left !== undefined && left > 0 ? setTimeout(() => this.#checkDeadline(), left) : undefined;
    if (oldest && !this.#timer) this.close(new Error(`it was silent for ${this.#timeout} ms`));
  }
}

function newAttempt(call: Call, sentAt: number): Attempt {
  return { call, sentAt, isHedged: false, acknowledged: 0, openTickets: 0, reply: null };
}

/** Finds an error in a reply. READ and PLAN put the error of a single item among the other items' answers. */
function errorIn(reply: Reply): Error | undefined {
  for (let part of Array.isArray(reply) ? reply : [reply]) {
    // A plan's step that reads each of many ids gives pairs of an id and an answer.
    if (Array.isArray(part) && Array.isArray(part[0]))
      part = part.find((pair) => pair?.[1] instanceof Error)?.[1];
    if (part instanceof Error) return errorFor(part.message);
  }
  return undefined;
}
