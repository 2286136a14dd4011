/** What version 3's page and library have stored, opened by today's after the network has moved. */
import { join } from "node:path";
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import { Action, AlreadyPaid, type Errand, Outbox, queries, toHex } from "../src/index.ts";
import { returning } from "./storage.ts";

const A_DAY_AFTER_THE_CAPTURE = Date.parse("2027-01-11T12:00Z");
const KINDS = 46;

const test = returning(3, A_DAY_AFTER_THE_CAPTURE);

const endOf = ({ fate }: Errand) =>
  fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome.verdict : fate.kind;

test("what version 3's page and library have stored still opens, and each unsent action is settled once", async ({
  alice,
  network,
}) => {
  await expect(alice.log).toContainText("Not done: Pay 20 credits to 2-92 for “Lapses”");
  for (const done of ["Pay 300 credits to 2-92 for “Sealed”", "“Eggs”", "“Rent”", "“Roof”", "“Jam”", "Post to space 0"])
    await expect(alice.log.locator(".errand", { hasText: done })).toContainText("Saved");
  await expect(alice.balance).toHaveText("548 credits");
  await expect(alice.statement.filter({ hasText: "Bread" })).toContainText("Bob's Bakery");
  await alice.unfold("Invoices to you (1)");
  await expect(alice.page.getByRole("list", { name: "Asked of you" })).toContainText("50 credits left of 80");
  await expect(alice.page.getByText("rescue")).toBeHidden();
  await alice.open("Keys");
  await expect(alice.card("In your care: 2-92")).toBeVisible();
  await alice.visitSpace(1);
  await expect(alice.posts).toContainText("Minutes");

  const programOf = (name: string) => {
    const store = new FolderStore(join(network.folder, "programs", name));
    return { store, outbox: new Outbox(network.member(name), store) };
  };
  const bob = programOf("bob").outbox;
  expect((await bob.resume()).map(endOf)).toEqual(["done", "done"]);
  for (const [amount, reference] of [
    [3n, "Paid"],
    [5n, "Unsent"],
  ] as const)
    await expect(bob.act({ kind: "transfer", recipient: 2n, amount, reference })).rejects.toThrow(AlreadyPaid);
  const asked = { kind: "payRequest", recipient: 2n, amount: 4n, reference: "Asked", made: 0n } as const;
  expect(endOf(await bob.act(asked))).toBe("already paid");
  await network.settle();
  // From Alice 10, 12, 100 and 30, and 15 from the steward.
  expect((await network.client().read(queries.account(1n))).value?.balance).toBe(1_000n + 167n - 12n);

  const carol = programOf("carol");
  expect(carol.outbox.stored().map((action) => toHex(Action.encode(action)))).toEqual(carol.store.actions());
  expect(new Set(carol.outbox.stored().map(({ operation }) => operation.kind)).size).toBe(KINDS);
  expect(new Set((await carol.outbox.resume()).map(endOf))).toEqual(new Set(["expired"]));
});
