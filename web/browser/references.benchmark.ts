/** What sealing costs a payer, a reader of many references, and a member who changes phones. */
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import { Outbox, statement } from "../src/index.ts";
import { newOpening } from "../src/opening.ts";
import { sealTransfer } from "../src/references.ts";
import { test } from "./network.ts";
import { Person } from "./person.ts";

const LINES = 900;

test.use({ isPrivate: true });

async function time(what: string, work: () => Promise<unknown>): Promise<void> {
  const start = performance.now();
  await work();
  console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
}

test("sealed and plain references", async ({ browser, network }, info) => {
  for (const [kind, payer, payee] of [
    ["plain", "steward", "carol"],
    ["sealed", "alice", "bob"],
  ] as const) {
    const [member, reader] = [network.member(payer), network.member(payee)];
    const order = (number: number) =>
      ({ kind: "transfer", recipient: reader.account, amount: 1n, reference: `Order ${number}` }) as const;
    for (let first = 0; first < LINES; first += 100) {
      const orders = Array.from({ length: 100 }, (_, at) => order(first + at));
      await Promise.all(
        orders.map(async (each) =>
          member.act(kind === "plain" ? each : await sealTransfer(member, each, newOpening(each.reference), [])),
        ),
      );
    }
    const outbox = new Outbox(member, new FolderStore(info.outputPath(kind)));
    await time(`${kind}, ten payments by an outbox`, async () => {
      for (let at = 0; at < 10; at++) await outbox.act(order(LINES + at), undefined, { isPublic: kind === "plain" });
    });
    await time(`${kind}, a payment by the command`, () =>
      network.commons("pay", payee, "1", "--reference", "Last", `--public=${kind === "plain"}`, "--as", payer),
    );
    await time(`${kind}, the library's statement`, () => statement(reader.client, reader.account));
    await time(`${kind}, the command's statement`, () => network.commons("statement", payee));
    await time(`${kind}, the page`, async () => {
      const person = await Person.arrive(browser, network, { key: payee });
      await expect(person.page.getByText("Order 905", { exact: true })).toBeVisible();
    });
    await network.commons("key", "new", kind);
    await time(`${kind}, a new key`, () => network.commons("key", "rotate", kind, "--as", payee));
  }
});
