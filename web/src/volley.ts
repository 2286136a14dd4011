/** Keeps many of one account's actions on their way. Each is signed just before it is sent, so none expires in the queue. */
import type { Action, Operation } from "./actions.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";
import type { Receipt } from "./receipts.ts";
import { Schedule } from "./schedule.ts";
import type { ActionClosed } from "./setback.ts";
import { toHex } from "./wire.ts";

/** A browser has only six exchanges under way, and each costs the check of a certificate. */
const [EXCHANGES, ACTIONS_PER_EXCHANGE, BATCHES_PER_EXCHANGE] = [4, 250, 8];

export type Collection = Operation & { kind: "collect" };

export type RentOperation = Operation & { kind: "changeRent" };

/** None is sent before those of the turn before have their answers. A payer who has enough for one month or schedule pays the first. */
function turnsOf<T extends Operation>(all: readonly T[]): T[][] {
  const turns = new Map<string, T[]>();
  const monthOf = (each: Operation) => Number((each.kind === "collect" ? each.month : undefined) ?? -1);
  for (const each of [...all].sort((one, other) => monthOf(one) - monthOf(other))) {
    const turn = each.kind === "sendSchedule" ? toHex(Schedule.encode(each.schedule)) : `${monthOf(each)}`;
    if (!turns.get(turn)?.push(each)) turns.set(turn, [each]);
  }
  return [...turns.values()];
}

export async function sendVolley<T extends Operation>(
  member: Member,
  all: readonly T[],
  take: (rent: T, action: Action, answer: Receipt | ActionClosed) => Promise<void>,
  trying: Trying,
): Promise<void> {
  let number = await member.takeNumbers(all.length, trying);
  for (const queue of turnsOf(all)) {
    const lane = async () => {
      while (queue.length > 0) {
        const rents = queue.splice(0, "batch" in (queue[0] as T) ? BATCHES_PER_EXCHANGE : ACTIONS_PER_EXCHANGE);
        const actions = await Promise.all(rents.map((rent) => member.signAs(number++, rent)));
        const answers = await member.client.submitAll(actions, { ...trying, patienceMillis: Infinity });
        await Promise.all(answers.map((answer, at) => take(rents[at] as T, actions[at] as Action, answer)));
      }
    };
    await Promise.all(Array.from({ length: EXCHANGES }, lane));
  }
}
