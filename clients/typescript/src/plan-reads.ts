// Sends a PLAN or an atomic READ to the follower of its first id, until no item of its reply has gone back.

import type { Attempts } from "./attempts.js";
import { Overloaded } from "./errors.js";
import { type AnyStep, PlanCommand, type Shown } from "./plan-command.js";
import { type Options, Reads, loadNamedBy, namesLaterLoad, optionWords } from "./reads.js";
import { RETRIES_BEFORE_FRESH } from "./versions.js";

export class PlanReads extends Reads {
  async sendWhole(
    name: "PLAN" | "READ",
    steps: readonly AnyStep[],
    options: Options,
    attempts: Attempts,
  ): Promise<unknown[]> {
    if (steps.length === 0) return [];
    const [command, { region }] = [new PlanCommand(name, steps), this];
    const { firstId, length } = command;
    if (!region.isKnown) await region.discover(attempts);
    this.budget.noteReads(length);
    let shown: Shown = { items: [], replies: [] };
    for (let discards = 0, ahead: string | undefined; ;) {
      const fresh = options.fresh || discards > RETRIES_BEFORE_FRESH;
      // Its ids are not known yet, so it must meet the floor of every slot.
      const [load, upTo] = [region.load, this.floors.demandOfAll];
      const kind = fresh ? "write" : options.kind;
      const before = fresh && new Map(shown.items.map(({ item }) => [item, this.versions.known(item)]));
      const { error, reply, origin } = await region.send(
        region.chooser(attempts, ahead)(firstId),
        kind,
        [...command.words, ...optionWords(options, fresh, upTo, load)],
        kind === "read" ? (late) => this.chooseSecond(firstId, length, late) : undefined,
        undefined,
        attempts.deadline,
      );
      ahead = undefined;
      if (!error) {
        const { items, replies } = (shown = command.shown(reply));
        const known = before ? items.map(({ item }) => before.get(item)) : undefined;
        ahead = this.admit(items, replies, origin, known)?.address;
        if (!ahead && (fresh || this.meetsFloors(items, replies, origin, upTo))) {
          region.succeeded(attempts);
          return command.decode(reply);
        }
        discards++;
      } else if (namesLaterLoad(error, load)) {
        region.load = loadNamedBy(error);
      } else if (options.failsIfShed && error instanceof Overloaded) {
        throw error;
      } else {
        await attempts.after(origin.address, error).catch((last) => {
          // An earlier load is named only when the retries have found no follower that has ours.
          region.load = loadNamedBy(last) ?? region.load;
          throw last;
        });
      }
    }
  }
}
