/** Keeps many of one account's collections on their way. Each is signed just before it is sent, so none expires in the queue. */
import type { Action, Operation } from "./actions.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";

const MAX_IN_FLIGHT = 500;

export type Collection = Operation & { kind: "collect" };

export async function sendVolley(
  member: Member,
  all: readonly Collection[],
  deliver: (rent: Collection, action: Action) => Promise<void>,
  trying: Trying,
): Promise<void> {
  let number = await member.takeNumbers(all.length, trying);
  // A payer who has enough for one month pays the older.
  for (const month of [...new Set(all.map((rent) => rent.month))].sort((one, other) => Number(one) - Number(other))) {
    const queue = all.filter((rent) => rent.month === month).values();
    const lane = async () => {
      for (const rent of queue) await deliver(rent, await member.signAs(number++, rent));
    };
    await Promise.all(Array.from({ length: MAX_IN_FLIGHT }, lane));
  }
}
