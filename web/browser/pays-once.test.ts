/** A program that is run again, after a crash at any write and whatever has become of its store, pays once. Java has `PaysOnceTest`. */
import { expect } from "@playwright/test";
import { changeClaim, claimCode } from "../src/claims.ts";
import {
  AlreadyPaid,
  AlreadyWaiting,
  Dues,
  isNever,
  Member,
  type Operation,
  Outbox,
  type OutboxStore,
  type Paid,
  paymentOf,
  paymentOfDue,
  payOut,
  rowsBefore,
  settle,
} from "../src/index.ts";
import { test } from "./network.ts";
import { type Resident, Town } from "./town.ts";

/** It dies at that write, which it has or has not made. */
class Store implements OutboxStore {
  readonly stop = new AbortController();
  writesLeft = Infinity;

  constructor(
    readonly stored = new Map<string, string>(),
    readonly notes = new Map<string, string>(),
  ) {}

  copy = () => new Store(new Map(this.stored), new Map(this.notes));
  actions = () => [...this.stored.values()];
  note = async (name: string) => this.notes.get(name);
  add = (id: string, action: string, check: () => Promise<void>) =>
    check().then(() => this.#write(() => this.stored.set(id, action)));
  remove = (id: string) => this.#write(() => this.stored.delete(id));
  updateNote = (name: string, update: (before: string | undefined) => string) =>
    this.#write(() => this.notes.set(name, update(this.notes.get(name))));

  async #write(change: () => unknown): Promise<void> {
    this.stop.signal.throwIfAborted();
    change();
    if (--this.writesLeft === 0) this.stop.abort();
    this.stop.signal.throwIfAborted();
  }
}

interface Way {
  readonly signer: Resident;
  /** The one whose balance shows what is paid, if not the signer. */
  readonly watched?: Resident;
  readonly amount: (trial: bigint) => bigint;
  readonly ask: (amount: bigint, trial: bigint) => Operation | Promise<Operation>;
  /** Each trial asks for the same once more. */
  readonly isEqualEachTime?: boolean;
  /** Nothing on the ledger tells its repeat from another payment. */
  readonly needsItsStore?: boolean;
}

/** No payment takes more. */
const WRITES = 5;

async function tryAll(town: Town, title: string, way: Way): Promise<void> {
  const { signer, watched = signer } = way;
  const { client } = signer;
  const record = async () => (await town.read(watched.account)).value ?? Promise.reject(new Error("no account"));
  const open = (store: Store) =>
    new Outbox(new Member(client, signer.account, signer.key), store, { signal: store.stop.signal });
  let [trial, previous] = [0n, undefined as Paid | undefined];
  for (let writes = 1; writes <= WRITES; writes++) {
    // A store that is older than the action, or a second device's, is as good as lost.
    for (const isLost of way.needsItsStore ? [false] : [false, true]) {
      const amount = way.amount(++trial);
      const run = async (store: Store) => open(store).act(await way.ask(amount, trial), previous);
      const before = (await record()).balance;
      const first = Object.assign(new Store(), { writesLeft: writes });
      await run(first).catch((error) => expect(first.stop.signal.aborted, String(error)).toBe(true));

      const second = isLost ? new Store() : first.copy();
      await open(second).resume();
      const again = await run(second).catch((error) => {
        if (!(error instanceof AlreadyPaid || error instanceof AlreadyWaiting)) throw error;
      });
      for (const action of open(first).stored()) await settle(client, action);

      const now = await record();
      const words = `${title}, after ${writes} writes${isLost ? ", and lost" : ""}`;
      expect(now.balance > before ? now.balance - before : before - now.balance, words).toBe(amount);
      if (again?.fate.kind === "receipted")
        expect(isNever({ kind: "applied", entry: again.fate.entry }, "unseen"), words).toBe(false);
      const { value: rows = [] } = await rowsBefore(town.network.client(), watched.account, now).next();
      if (way.isEqualEachTime)
        previous = rows.find(({ line }: { line: { flow: string } }) => line.flow === "paid")?.line;
    }
  }
}

test.use({ isPrivate: true });

test("a program pays once, in every way to pay", async ({ network, browser }) => {
  test.slow();
  const town = new Town(network, browser);
  await network.decide({ kind: "issue", recipient: town.steward.account, amount: 100_000n });
  const [bob, one, other] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const commons = async (as: Resident, line: string) => {
    await town.network.settle();
    return town.network.commons(...line.split(" "), "--as", as.keyName);
  };
  const invoiced = async () => {
    const debtor = await town.enrol();
    const change = { name: "No. 7", amount: 100n };
    await bob.does(changeClaim(bob.account, "bill", { party: debtor.account, ...change }));
    await debtor.does(changeClaim(debtor.account, "accept", { party: bob.account, ...change }));
    return debtor;
  };
  const renting = async () => {
    const tenant = await town.enrol();
    await commons(bob, `rent offer ${tenant.number} 2 --name Rent --from ${new Date().getFullYear() + 1}-01-01`);
    await commons(tenant, `rent accept ${bob.number} 2 --name Rent`);
    return tenant;
  };
  const dueOf = async ({ client, account }: Resident) =>
    (await new Dues(client, account).owedBy())[0] ?? Promise.reject(new Error("nothing is owed"));
  const byName = (reference: string) => (amount: bigint) =>
    ({ kind: "transfer", recipient: bob.account, amount, reference }) as const;
  const equal = (amount: bigint) => ({ amount: () => amount, isEqualEachTime: true });

  const [tenant, late] = [await renting(), await renting()];
  // Each is then more than four years behind.
  const aheadMillis = await network.skipDays(5 * 366);
  await bob.client.time.passing(BigInt(Date.now() + aheadMillis - 60_000), network.stopping.signal);

  const [shop, books, stranger, holder] = [await invoiced(), await town.enrol(), await invoiced(), await town.enrol()];
  await shop.names([one, other], 0n);
  for (const officer of [one, other]) {
    await commons(officer, `mandate allowance Supplies ${books.number} 100 --for ${shop.number}`);
  }
  await commons(holder, `schedule add ${other.number} 90 --run Deposit --hold-through 2040-12-31`);
  const [linked, part] = [await town.enrol(), await invoiced()];
  const code = claimCode(stranger.account, (await dueOf(stranger)).secret);
  const made = bob.client.time.newest / 1000n;
  const ways: Record<string, Way> = {
    plain: { signer: await town.enrol(), amount: (trial) => trial, ask: byName(""), needsItsStore: true },
    sealed: { signer: await town.enrol(), amount: (trial) => trial, ask: byName("Eggs"), needsItsStore: true },
    link: {
      signer: linked,
      amount: (trial) => trial,
      ask: (amount) =>
        paymentOf(linked.account, { kind: "request", creditor: bob.account, name: "Milk", amount, made }, 0n, amount),
    },
    "an invoice by name": { signer: await invoiced(), ...equal(2n), ask: byName("no.7") },
    "a part": { signer: part, ...equal(2n), ask: async (amount) => paymentOfDue(await dueOf(part), amount) },
    "a month by name": { signer: tenant, ...equal(2n), ask: byName("rent") },
    "two months": { signer: late, ...equal(4n), ask: byName("rent") },
    "another's invoice": {
      signer: await town.enrol(),
      ...equal(2n),
      ask: (amount) => ({ ...byName("No. 7")(amount), kind: "payRequest", made: code }),
    },
    "a treasury's part": {
      signer: books,
      watched: shop,
      ...equal(2n),
      ask: async (amount) => paymentOfDue(await dueOf(shop), amount),
    },
    "held credits": {
      signer: holder,
      watched: other,
      amount: (trial) => trial,
      needsItsStore: true,
      ask: async (amount) => {
        const [held] = await new Dues(holder.client, holder.account).schedules.escrows();
        return held ? payOut(holder.account, held, "release", amount) : Promise.reject(new Error("nothing is held"));
      },
    },
  };
  await town.network.settle();

  await Promise.all(Object.entries(ways).map(([title, way]) => tryAll(town, title, way)));
});
