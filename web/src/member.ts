import { accessOf, hasKey } from "./access.ts";
import { type Action, type Operation, signAction } from "./actions.ts";
import { inVersion3 } from "./book.ts";
import type { Client } from "./client.ts";
import type { Signer } from "./crypto.ts";
import { Deadline, type Ending, settle, TooLate } from "./deadline.ts";
import type { Trying } from "./failover.ts";
import { queries, type Reading } from "./queries.ts";
import type { Entry } from "./receipts.ts";
import { isDenial } from "./setback.ts";
import { type Account, type AccountCard, nextFreeNumber } from "./state.ts";
import { whole } from "./wire.ts";

/** How long an action may take to be applied, and so how long its fate can stay in doubt. */
export const ACTION_LIFE_MILLIS = 5 * 60_000;

export interface Signing extends Trying {
  /**
   * A last look before an action gets its number, which may throw. Whatever another device has done since that record of the account
   * took the same number, so the ledger applies only one of the two.
   */
  readonly lastLook?: ((account: Account) => Promise<void>) | undefined;
}

/** An account and its key. It numbers its actions, so keep one for each account. */
export class Member {
  #nextNumber = 0n;
  /** Of numbers, before the next one. Undefined until there has been a deadline. */
  #gap: bigint | undefined;
  #sharedRead: Promise<Account> | undefined;

  constructor(
    readonly client: Client,
    readonly account: bigint,
    readonly key: Signer,
  ) {
    this.account = whole(account, "an account");
    client.readAs(account, key);
  }

  /** Keeps clear of the number of an action that was signed in an earlier run, and may still be on its way. */
  reserve({ number }: Action): void {
    this.#nextNumber = max(this.#nextNumber, number + 1n);
  }

  /** Signs without sending. Store the action first, and a crash cannot make you pay twice. */
  async sign(operation: Operation, signing: Signing = {}): Promise<Action> {
    return this.signAs(...(await this.draft(operation, signing)));
  }

  /** All that `signAs` needs. */
  async draft(operation: Operation, { lastLook, ...trying }: Signing = {}): Promise<[bigint, Operation]> {
    // A thief who holds another of the account's keys could keep taking its next number first.
    const isObjection =
      operation.kind === "vote" && operation.motion.kind === "halt" && operation.account === this.account;
    const gap = isObjection ? randomGap() : 0;
    const number = (await this.takeNumbers(gap + 1, { ...trying, lastLook })) + BigInt(gap);
    return [number, await this.asUnderstood(operation, trying)];
  }

  /** The same operation, unless it pays a debt and the network has yet to vote for version 4. */
  async asUnderstood(operation: Operation, trying: Trying = {}): Promise<Operation> {
    return operation.kind === "payDebt" && !(await this.client.hasReached(4n, trying))
      ? inVersion3(operation, this.account)
      : operation;
  }

  /** Gives the first of so many free numbers, which this object will not give again. */
  async takeNumbers(count: number, { lastLook, ...trying }: Signing = {}): Promise<bigint> {
    whole(count, "a count");
    const isPlain = !lastLook && Object.keys(trying).length === 0;
    const account = await (isPlain ? this.#readShared() : this.#read(trying));
    await lastLook?.(account);
    const first = max(this.#nextNumber, nextFreeNumber(account.used)) + (this.#gap ?? 0n);
    this.#gap &&= 0n;
    this.#nextNumber = first + BigInt(count);
    return first;
  }

  /** Once, for a deadline. A node that showed an old state could otherwise have an old action signed again to the byte, and pass off its receipt. */
  skipSomeNumbers(): void {
    this.#gap ??= BigInt(randomGap());
  }

  /** Calls that overlap race any other device already, so one read serves them all. */
  #readShared(): Promise<Account> {
    this.#sharedRead ??= this.#read({}).finally(() => {
      this.#sharedRead = undefined;
    });
    return this.#sharedRead;
  }

  async #read(trying: Trying): Promise<Account> {
    // An old answer will do if there is no other, so that a wrong clock locks nobody out. At worst the number is taken.
    const [reading] = await this.client.readNewest([queries.account(this.account)], trying).catch(async (error) => {
      // A refusal is only the nodes' word. The card may prove its reason.
      if (isDenial(error)) this.#requireKey((await this.client.readNewest([queries.card(this.account)], trying))[0]);
      throw error;
    });
    return this.#requireKey(reading);
  }

  #requireKey<T extends AccountCard>(reading: Reading<T | undefined> | undefined): T {
    if (!reading?.value || !hasKey(accessOf(reading.value, reading.time), this.key.publicKey)) {
      throw new Error("this key does not belong to the account");
    }
    return reading.value;
  }

  signAs(number: bigint, operation: Operation, expiry = this.client.expiryAfter(ACTION_LIFE_MILLIS)): Promise<Action> {
    const { network, history } = this.client.verifier;
    return signAction(network, this.key, { history, signer: this.account, number, expiry, operation });
  }

  /**
   * Signs and submits, and keeps trying for the action's whole life unless told otherwise. After
   * `OutcomeUnknown` do not act again: submit the action that it holds.
   */
  async act(operation: Operation, trying: Trying = {}): Promise<Entry> {
    const action = await this.sign(operation, trying);
    return { action, receipt: await this.client.submit(action, { patienceMillis: 2 * ACTION_LIFE_MILLIS, ...trying }) };
  }

  /**
   * Signs, submits, and says for certain by about the deadline whether the action was applied. If the network stands still or cannot be
   * reached once the action is sent, nobody can know: it then waits for `patienceMillis` more, and throws `OutcomeUnknown`.
   */
  async actWithin(operation: Operation, deadlineMillis: number, trying: Trying = {}): Promise<Ending> {
    const { client } = this;
    const deadline = new Deadline(deadlineMillis);
    this.skipSomeNumbers();
    const drafting = (signal: AbortSignal) => this.draft(operation, { ...trying, patienceMillis: Infinity, signal });
    for (let soFar: Ending = { kind: "unsent" }; ; ) {
      const draft = await deadline.prepare(client, drafting, trying.signal).catch((error) => {
        if (!(error instanceof TooLate)) throw error;
      });
      if (!draft) return soFar;
      const action = await this.signAs(...draft, client.time.expiryWithin(deadline.lifeMillis));
      soFar = await settle(client, action, trying);
      if (soFar.kind !== "expired" || !deadline.leavesTimeAfter(action, client)) return soFar;
    }
  }
}

const randomGap = () => Number(crypto.getRandomValues(new Uint32Array(1))[0]) >>> 12;
const max = (left: bigint, right: bigint) => (left > right ? left : right);
