// One error for each of the protocol's codes.

export class LianaError extends Error {
  override readonly name: string = this.constructor.name;
  readonly code: string = "";
}

/** The input is wrong, and nothing changed. */
export class InvalidCommand extends LianaError {
  override readonly code = "ERR";
}

/** The session's token is garbled, or is another cluster's. Drop the cookie and start afresh. */
export class InvalidToken extends InvalidCommand {}

/** The object is not at `ifVersion`, and nothing changed. */
export class Conflict extends LianaError {
  override readonly code = "CONFLICT";
}

/** The nodes that the call needs cannot be reached. A refused write never takes effect. */
export class Unavailable extends LianaError {
  override readonly code = "UNAVAILABLE";
}

/** The caller has stopped waiting. A write that ends so was never sent, or was refused. */
export abstract class CutShort extends Unavailable {
  constructor(
    message: string,
    readonly sent: boolean,
    cause: unknown,
  ) {
    super(message, cause === undefined ? undefined : { cause });
  }
}

/** The call's `timeoutMs` ran out, or its signal from `AbortSignal.timeout`. */
export class TimedOut extends CutShort {}

/** The call's `signal` was aborted, with the reason in `cause`. It has the name that Node gives to such errors. */
export class Aborted extends CutShort {
  override readonly name = "AbortError";
}

/** The cluster is shedding load. A refused write never takes effect. */
export class Overloaded extends LianaError {
  override readonly code = "OVERLOADED";
}

/** The write may take effect or not. */
export class UnknownOutcome extends LianaError {
  override readonly code = "UNKNOWN";
  /** To find out safely, repeat the write with this key: in the same region, within five minutes of the first try. */
  once?: string;
}

/** The change feed no longer reaches back to the cursor. Start again from an export. */
export class Trimmed extends LianaError {
  override readonly code = "TRIMMED";
}

/** The cluster wants a password. */
export class NoAuth extends LianaError {
  override readonly code = "NOAUTH";
}

export class WrongPassword extends LianaError {
  override readonly code = "WRONGPASS";
}

/** This user may not run the command. */
export class NoPermission extends LianaError {
  override readonly code = "NOPERM";
}

/** The connection failed. `sent` says whether the follower may have got the request. */
export class NoAnswer extends Unavailable {
  constructor(
    address: string,
    cause: Error,
    readonly sent: boolean,
  ) {
    super(`no answer from ${address}: ${cause.message}`, { cause });
  }
}

const BY_CODE: Record<string, typeof LianaError> = {
  ERR: InvalidCommand,
  EXECABORT: InvalidCommand,
  TRIMMED: Trimmed,
  CONFLICT: Conflict,
  UNAVAILABLE: Unavailable,
  OVERLOADED: Overloaded,
  UNKNOWN: UnknownOutcome,
  NOAUTH: NoAuth,
  WRONGPASS: WrongPassword,
  NOPERM: NoPermission,
};

export function errorFor(line: string): LianaError {
  const [code = ""] = line.split(" ", 1);
  const message = line.slice(code.length + 1);
  // A bad token has no code of its own, but it comes from a cookie, so an app must tell it from a bug.
  if (code === "ERR" && /^(the session token|joined session tokens)/.test(message))
    return new InvalidToken(message);
  if (code === "UNAVAILABLE" && message.startsWith("the command's timeout passed"))
    return new TimedOut(message, false, undefined);
  const Kind = BY_CODE[code];
  return Kind ? new Kind(message) : new LianaError(line);
}
