// Keeps two connections to each follower, and hedges the reads that wait for a late follower.

import { type Call, type ChooseSecond, Connection, type Outcome, type SocketOptions } from "./connection.js";
import type { Deadline } from "./deadline.js";
import { InvalidCommand } from "./errors.js";
import { Monitor, Progress, TICK_MS } from "./monitor.js";
import { encode, sizeOf } from "./resp.js";
import { Timeouts } from "./timeouts.js";
import type { Word } from "./wire.js";

/**
 * A flood of writes can make a follower stop reading a connection, so reads have their own connection. Reads that
 * may cross regions use the connection for writes, and are not hedged. A seed may be in any region, so the connection
 * that asks it for the followers carries nothing else.
 */
export type ConnectionKind = "read" | "write" | "seed";

/** The commands that go just before another, and are only acknowledged: MULTI and a block's writes. */
export type Queued = readonly (readonly Word[])[];

/** A follower hangs up on a longer command, which would leave every write on the connection without an outcome. */
const MAX_COMMAND_BYTES = 16 << 20;

export class Connections {
  readonly monitor = new Monitor();
  readonly #byKind = {
    read: new Map<string, Connection>(),
    write: new Map<string, Connection>(),
    seed: new Map<string, Connection>(),
  };
  readonly #timeouts = new Timeouts();
  #region?: string;
  #nextTick?: NodeJS.Timeout;
  #closed = false;

  constructor(private readonly options: SocketOptions) {}

  send(
    address: string,
    kind: ConnectionKind,
    words: readonly Word[],
    chooseSecond?: ChooseSecond,
    queued?: Queued,
    region?: string,
    deadline?: Deadline,
  ): Promise<Outcome> {
    const timed = deadline && this.#timeouts.addedTo(words, queued, deadline.at);
    if (!timed) return this.#send(address, kind, words, chooseSecond, queued, region, deadline);
    return this.#send(address, kind, timed[0], chooseSecond, timed[1], region, deadline).then((outcome) =>
      this.#timeouts.noteRefusal(outcome.error)
        ? this.#send(address, kind, words, chooseSecond, queued, region, deadline)
        : outcome,
    );
  }

  #send(
    address: string,
    kind: ConnectionKind,
    words: readonly Word[],
    chooseSecond?: ChooseSecond,
    queued?: Queued,
    region?: string,
    deadline?: Deadline,
  ): Promise<Outcome> {
    if (this.#closed) throw new InvalidCommand("the client is closed");
    if (sizeOf(queued ? [...queued.flat(), ...words] : words) > MAX_COMMAND_BYTES)
      throw new InvalidCommand("the command is over 16 MiB");
    // A block is one piece, so no other command can come inside it, and no write can go without its MULTI.
    const command = queued
      ? Buffer.concat([...queued, words].map((it) => Buffer.from(encode(it))))
      : encode(words);
    const hasItems = words[0] === "READ";
    if (deadline?.hasPassed)
      return Promise.resolve({ error: deadline.error(false), reply: null, origin: { address } });
    if (chooseSecond && !this.#nextTick) this.#scheduleTick();
    return new Promise((settle) => {
      const acknowledgments = queued?.length ?? 0;
      const call: Call = {
        command,
        hasItems,
        acknowledgments,
        chooseSecond,
        settle,
        attempts: 0,
        isSettled: false,
        wasSent: false,
      };
      this.#connection(address, kind, region).send(call);
      const forget = deadline?.listen(() => this.#cutShort(call, address, kind, deadline));
      if (forget) call.settle = (outcome) => (forget(), settle(outcome));
    });
  }

  close(): void {
    this.#closed = true;
    for (const connection of Object.values(this.#byKind).flatMap((all) => [...all.values()]))
      connection.close(new Error("the client was closed"));
  }

  #cutShort(call: Call, address: string, kind: ConnectionKind, deadline: Deadline): void {
    call.isSettled = true;
    if (call.wasSent) deadline.stragglers.push(new Promise((ended) => (call.onLateEnd = ended)));
    call.settle({ error: deadline.error(call.wasSent), reply: null, origin: { address } });
    // Callers that always leave early would never learn that a follower has stalled. A ping shows it.
    const { sent, replied } = this.monitor.progress(address);
    if (kind !== "write" || this.#closed || replied < sent) return;
    void this.send(address, "read", ["PING"]);
    if (!this.#nextTick) this.#scheduleTick();
  }

  #connection(address: string, kind: ConnectionKind, region?: string): Connection {
    this.#region ??= region;
    let connection = this.#byKind[kind].get(address);
    if (!connection || connection.isClosed) {
      const progress = kind === "read" ? this.monitor.progress(address) : new Progress();
      connection = new Connection(
        { address },
        this.options,
        progress,
        kind === "seed" ? undefined : this.#region,
        kind === "write",
        (calls) => calls.forEach((call) => this.#connection(address, kind).send(call)),
      );
      this.#byKind[kind].set(address, connection);
    }
    return connection;
  }

  #scheduleTick(): void {
    this.#nextTick = setTimeout(() => this.#tick(), TICK_MS).unref();
  }

  #tick(): void {
    if (this.#closed) return;
    this.monitor.tick();
    for (const [address, follower] of this.monitor.followers) {
      if (follower.hedge) this.#hedgeReadsAt(address);
      if (follower.ping) void this.send(address, "read", ["PING"]);
    }
    if (this.monitor.isIdle()) this.#nextTick = undefined;
    else this.#scheduleTick();
  }

  #hedgeReadsAt(address: string): void {
    for (const attempt of this.#byKind.read.get(address)?.attempts() ?? []) {
      const second = !attempt.isHedged && !attempt.call.isSettled && attempt.call.chooseSecond?.(address);
      if (!second) continue;
      attempt.isHedged = true;
      this.#connection(second, "read").send(attempt.call);
    }
  }
}
