import { Calls } from "./calls.js";
import { SOCKET_TIMEOUT_MS, type SocketOptions, split } from "./connection.js";
import { type ConnectionKind, Connections } from "./connections.js";
import { Deadline, type Limits } from "./deadline.js";
import { Changes, type ChangesOptions } from "./feed.js";
import { Region } from "./region.js";
import {
  type ScanOptions,
  type ScanPage,
  type ScannedLink,
  type ScannedObject,
  scanLinks,
  scanObjects,
} from "./scans.js";
import { Session } from "./session.js";
import { type Int, type Location, type Node, exact } from "./values.js";
import { type Reply, type Word, decodeNodes, option, text } from "./wire.js";

export interface ClientOptions extends SocketOptions {
  /** By default, the region of the first address to answer. */
  region?: string;
  /** A call stops trying again after this long: 10,000 by default. */
  retryForMs?: number;
}

/** The followers of one region. Make one for the whole process. */
export class Client {
  readonly #connections: Connections;
  readonly #calls: Calls;
  readonly #socketTimeout: number;

  /** The first call finds the followers through any of `addresses`. */
  constructor(addresses: string | readonly string[] = "127.0.0.1:7379", options: ClientOptions = {}) {
    const { region, retryForMs = 10_000, ...socket } = options;
    const seeds = [addresses].flat();
    if (seeds.length === 0) throw new TypeError("expected at least one address");
    seeds.forEach(split);
    this.#socketTimeout = socket.socketTimeout ?? SOCKET_TIMEOUT_MS;
    this.#connections = new Connections(socket);
    this.#calls = new Calls(new Region(this.#connections, seeds, region), retryForMs);
  }

  /** A new session, or the one that `token` came from. It costs no round trip. */
  session(token?: string | null): Session {
    return new Session(this.#calls, token ?? "");
  }

  /** Follows the change feed from a saved cursor, or from `start` if there is none. */
  changes(cursor?: string | null, options: ChangesOptions = {}): Promise<Changes> {
    return Changes.open(this.#calls, cursor ?? undefined, options, this.#socketTimeout);
  }

  /** Makes a link type usable in every region. To repeat a definition is harmless. */
  async defineLink(type: string, options: { inverse?: string } & Limits = {}): Promise<void> {
    await this.#ask(0n, "write", ["LINK.DEFINE", type, ...option("INVERSE", options.inverse)], options);
  }

  /** Every link type, with its inverse. */
  async linkTypes(limits?: Limits): Promise<Map<string, string | null>> {
    const reply = await this.#ask(0n, "read", ["LINK.TYPES"], limits);
    return new Map(reply.map(([type, inverse]: Reply) => [String(type), text(inverse)]));
  }

  /** Visits every object of a type, a page at a time. */
  scanObjects(type: string, options: ScanOptions = {}): AsyncGenerator<ScanPage<ScannedObject>> {
    return scanObjects(this.#calls, type, options);
  }

  /** Visits every link of a type, a page at a time. */
  scanLinks(type: string, options: ScanOptions = {}): AsyncGenerator<ScanPage<ScannedLink>> {
    return scanLinks(this.#calls, type, options);
  }

  async topology(limits?: Limits): Promise<Node[]> {
    return decodeNodes(await this.#ask(0n, "read", ["TOPOLOGY"], limits));
  }

  async locate(id: Int, limits?: Limits): Promise<Location> {
    const [shard, home, leader] = await this.#ask(exact(id), "read", ["LOCATE", exact(id)], limits);
    return { shard: Number(shard), home: String(home), leader: text(leader) };
  }

  /** Lets the process end. Calls that are under way may fail. */
  close(): void {
    this.#connections.close();
  }

  #ask(id: bigint, kind: ConnectionKind, words: Word[], limits?: Limits): Promise<Reply> {
    const isWrite = kind === "write";
    return Deadline.run(limits, (deadline) => this.#calls.ask(id, kind, words, { isWrite, deadline }));
  }
}
