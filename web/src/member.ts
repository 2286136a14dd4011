import { type Action, type Operation, signAction } from "./actions.ts";
import type { Client } from "./client.ts";
import type { SigningKey } from "./crypto.ts";
import type { Trying } from "./failover.ts";
import { queries } from "./queries.ts";
import type { Entry } from "./receipts.ts";
import { nextFreeNumber } from "./state.ts";
import { equal } from "./wire.ts";

/** How long an action may take to be applied, and so how long its fate can stay in doubt. */
export const ACTION_LIFE_MILLIS = 5 * 60_000;

/** An account and its key. It numbers its actions, so keep one for each account. */
export class Member {
  #nextNumber = 0n;

  constructor(
    private readonly client: Client,
    readonly account: bigint,
    readonly key: SigningKey,
  ) {}

  /** Keeps clear of the number of an action that was signed in an earlier run, and may still be on its way. */
  reserve({ number }: Action): void {
    this.#nextNumber = max(this.#nextNumber, number + 1n);
  }

  /** Signs without sending. Store the action first, and a crash cannot make you pay twice. */
  async sign(operation: Operation, trying: Trying = {}): Promise<Action> {
    const { value: account, time } = await this.client.read(queries.account(this.account), trying);
    if (!account || !equal(account.key, this.key.publicKey)) throw new Error("this key does not belong to the account");
    const number = max(this.#nextNumber, nextFreeNumber(account.used));
    this.#nextNumber = number + 1n;
    // Our own clock makes the bytes new, whatever a node has shown us; the ledger's covers a clock that is slow.
    const expiry = max(time, BigInt(Date.now())) + BigInt(ACTION_LIFE_MILLIS);
    return signAction(this.client.verifier.network, this.key, { signer: this.account, number, expiry, operation });
  }

  /** Signs and submits, and keeps trying for the action's whole life unless told otherwise. */
  async act(operation: Operation, trying: Trying = {}): Promise<Entry> {
    const action = await this.sign(operation, trying);
    return { action, receipt: await this.client.submit(action, { patienceMillis: 2 * ACTION_LIFE_MILLIS, ...trying }) };
  }
}

const max = (left: bigint, right: bigint) => (left > right ? left : right);
