// Blocks and batches, which collect writes for their session to send.

import type { Limits } from "./deadline.js";
import { InvalidCommand, type LianaError } from "./errors.js";
import { type Int, exact } from "./values.js";
import { type PendingWrite, type Write, type WriteResult, Writes, check } from "./writes.js";

/** Up to 1,000 writes, on any shards, of which all take effect or none. Nothing is sent until `commit`. */
export class Block extends Writes<"collects"> {
  readonly #writes: PendingWrite[] = [];

  constructor(
    private readonly run: (writes: PendingWrite[], options: Write) => Promise<WriteResult[]>,
    private readonly isIsolated: boolean,
  ) {
    super();
  }

  /** The block fails with `Conflict` unless the object, after the block's earlier writes, is as `exists` says. */
  checkObject(id: Int, { exists }: { exists: boolean }): void {
    this.submit({}, () => check("OBJ.CHECK", id, [exists ? "EXISTS" : "ABSENT"]));
  }

  /** The block fails with `Conflict` unless the object is at this version. An absent object is at 0. */
  checkVersion(id: Int, version: Int): void {
    this.submit({}, () => check("OBJ.CHECK", id, ["VERSION", exact(version)]));
  }

  /** The block fails with `Conflict` unless the link, after the block's earlier writes, is as `exists` says. */
  checkLink(id1: Int, type: string, id2: Int, { exists }: { exists: boolean }): void {
    this.submit({}, () => check("LINK.CHECK", id1, [type, exact(id2), exists ? "EXISTS" : "ABSENT"]));
  }

  /** Gives each write's result, in order. An error speaks of the whole block. */
  commit(options: Write = {}): Promise<WriteResult[]> {
    // The writes stay, so that the caller can commit them again after an UnknownOutcome.
    return this.run([...this.#writes], options);
  }

  protected submit(limits: Limits, make: () => PendingWrite): void {
    refuse(limits);
    const write = make();
    if (write.once !== undefined)
      throw new InvalidCommand("a block has one key for all of its writes; pass `once` to `commit`");
    if (this.isIsolated && this.#writes.length === 0) write.words.push("ISOLATED");
    this.#writes.push(write);
  }
}

/** Writes that succeed or fail each by itself, in any order. Nothing is sent until `send`. */
export class Batch extends Writes<"collects"> {
  readonly #writes: PendingWrite[] = [];

  constructor(
    private readonly run: (writes: PendingWrite[], limits?: Limits) => Promise<(WriteResult | LianaError)[]>,
  ) {
    super();
  }

  /** Gives each write's result or error, in order. Look at them: a failed write rejects nothing. */
  send(limits?: Limits): Promise<(WriteResult | LianaError)[]> {
    return this.run(this.#writes.splice(0), limits);
  }

  protected submit(limits: Limits, make: () => PendingWrite): void {
    refuse(limits);
    this.#writes.push(make());
  }
}

function refuse({ timeoutMs, signal }: Limits): void {
  if (timeoutMs !== undefined || signal)
    throw new InvalidCommand(
      "these writes are sent together; pass `timeoutMs` or `signal` to `commit` or `send`",
    );
}
