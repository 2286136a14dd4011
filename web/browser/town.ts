/** One network for all of a worker's tests that stop no node. Each test enrols members of its own. */
import { writeFileSync } from "node:fs";
import { type Browser, type BrowserContextOptions, test as base, expect } from "@playwright/test";
import {
  accessOf,
  accountName,
  formatKeyFile,
  Member,
  type Motion,
  type Operation,
  provePossession,
  queries,
  SigningKey,
  toHex,
} from "../src/index.ts";
import { Network } from "./network.ts";
import { Person, PHONE } from "./person.ts";

export const test = base.extend<{ town: Town }, { sharedNetwork: Network }>({
  sharedNetwork: [
    // biome-ignore lint/correctness/noEmptyPattern: Playwright reads a fixture's needs from this pattern.
    async ({}, use) => {
      const network = new Network(undefined, true);
      try {
        await network.start(4);
        await network.decide({ kind: "issue", recipient: network.member("steward").account, amount: 1_000_000n });
        await use(network);
      } finally {
        await network.stop();
      }
    },
    { scope: "worker", timeout: 300_000 },
  ],
  town: async ({ sharedNetwork, browser }, use) => {
    await use(new Town(sharedNetwork, browser));
    for (const context of browser.contexts()) await context.close();
  },
});

export class Town {
  readonly steward: Member;

  constructor(
    readonly network: Network,
    readonly browser: Browser,
  ) {
    this.steward = network.member("steward");
  }

  /** As an operator, since a test may have removed the member's key. */
  read(account: bigint) {
    const operator = this.network.client();
    operator.resume(this.steward.client.bookmark());
    return operator.read(queries.account(account));
  }

  async enrol(credits = 1_000n): Promise<Resident> {
    const key = SigningKey.generate();
    const account = await done(this.steward, { kind: "enrol", newKey: await provePossession(key) });
    if (credits > 0n) await done(this.steward, { kind: "transfer", recipient: account, amount: credits });
    return new Resident(this, account, key);
  }
}

/** Gives the number of what it created, if anything. */
async function done(member: Member, operation: Operation): Promise<bigint> {
  const { verdict, created } = (await member.act(operation)).receipt.inclusion.outcome;
  expect(verdict).toBe("done");
  return created as bigint;
}

/** One key of a member. What a test only needs, and is not about, is done through the library. */
export class Resident extends Member {
  readonly number = accountName(this.account);
  /** As the command knows it. */
  readonly keyName = `key${toHex(this.key.publicKey).slice(0, 16)}`;

  constructor(
    private readonly town: Town,
    account: bigint,
    key: SigningKey,
  ) {
    super(town.steward.client, account, key);
    writeFileSync(town.network.keyFile(this.keyName), formatKeyFile({ key, account }));
  }

  async phone(options: BrowserContextOptions = {}): Promise<Person> {
    const { browser, network } = this.town;
    await network.reach(this.client.position);
    return Person.arrive(browser, network, { key: this.keyName, ...PHONE, ...options });
  }

  /** Begins once every node has what the member's pages have done, or it might take a number of theirs. Ends once every node has this. */
  async does(operation: Operation): Promise<bigint> {
    await this.town.network.settle();
    const created = await done(this, operation);
    await this.town.network.reach(this.client.position);
    return created;
  }

  async votes(motion: Motion, { account }: Resident = this): Promise<void> {
    await this.does({ kind: "vote", account, motion });
  }

  async addsDevice(): Promise<Resident> {
    const key = SigningKey.generate();
    await this.does({ kind: "addKey", newKey: await provePossession(key, this.account) });
    return new Resident(this.town, this.account, key);
  }

  async changesPhones(): Promise<Resident> {
    const next = await this.addsDevice();
    await this.votes({ kind: "revoke", key: this.key.publicKey });
    return next;
  }

  /** Two of them decide. With no delay they are officers. */
  names(named: Resident[], delaySeconds: bigint): Promise<void> {
    const trustees = named.map(({ account, key }) => ({ account, key: key.publicKey }));
    return this.votes({
      kind: "appoint",
      board: { areOfficers: delaySeconds === 0n, trustees, quorum: 2n, delaySeconds },
    });
  }

  rentsFrom({ account: recipient }: Resident, name: string, amount: bigint, nextMonth = thisMonth()): Promise<void> {
    return this.votes({
      kind: "grant",
      mandate: { kind: "monthly", key: this.key.publicKey, name, recipient, amount, nextMonth },
    });
  }

  async state() {
    const { value, time } = await this.town.read(this.account);
    return value && { balance: value.balance, ...accessOf(value, time) };
  }
}

export const thisMonth = () => BigInt(12 * (new Date().getFullYear() - 1970) + new Date().getMonth());
