/** Keeps many of one account's actions on their way. Each is signed just before it is sent, so none expires in the queue. */
import type { Action, Operation } from "./actions.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";
import type { Receipt } from "./receipts.ts";
import type { ActionClosed } from "./setback.ts";

/** A browser has only six exchanges under way, and each costs the check of a certificate. */
const [EXCHANGES, ACTIONS_PER_EXCHANGE, BATCHES_PER_EXCHANGE] = [4, 250, 8];

export type Collection = Operation & { kind: "collect" };

export type RentOperation = Operation & { kind: "changeRent" };

const monthOf = (operation: Operation) => (operation.kind === "collect" ? operation.month : undefined);

export async function sendVolley<T extends Operation>(
  member: Member,
  all: readonly T[],
  take: (rent: T, action: Action, answer: Receipt | ActionClosed) => Promise<void>,
  trying: Trying,
): Promise<void> {
  let number = await member.takeNumbers(all.length, trying);
  // A payer who has enough for one month pays the older.
  for (const month of [...new Set(all.map(monthOf))].sort((one, other) => Number(one) - Number(other))) {
    const queue = all.filter((rent) => monthOf(rent) === month);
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
