/**
 * Made the two files beside it, which should never change: a network with a program's outbox in its folder, and Alice's browser, as
 * version 3 left them. It needs a built checkout of 876a4b42, with the packages of its web/ installed.
 * COMMONS=/that/checkout/commons npx playwright test --project=capture version-3
 */
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { expect } from "@playwright/test";
import type * as Folder from "../../src/folder-store.ts";
import type * as Library from "../../src/index.ts";
import { COMMONS, type Network, test } from "../network.ts";
import { Person } from "../person.ts";
import { CENTURY_MILLIS, fileOf, keepActionsBack, packNetwork, storageOf } from "../storage.ts";

const RELEASE = dirname(COMMONS);

test("capture", async ({ browser, network }) => {
  const run = (command: string) => network.commons(...command.split(" "));
  for (const command of [
    "access guardians alice bob --as carol",
    "space create Board --closed --as alice",
    "space post 1 Minutes --as alice",
    "mandate monthly Rent bob 100 --as alice",
    "mandate monthly Shed bob 15 --as steward",
    "claim invoice alice Roof 80 --as bob",
  ])
    await run(command);
  const name = await network.commons("link", "name", "bob", "Bob's Bakery", "--as", "steward");
  const request = (await run("link request bob 12 --reference Eggs")).trim();
  await network.settle();

  const alice = await Person.arrive(browser, network, { key: "alice", serviceWorkers: "block" });
  await alice.paste(name.trim());
  await alice.press("Keep this name");
  await alice.submit({ "To account": "1-95", Credits: "10", Reference: "Bread" }, "Review");
  await alice.press("Pay now");
  await alice.saved();
  await expect(alice.statement.first()).toContainText("Bread");
  await alice.open("Keys");
  await alice.submit({ "Of which account": "2-92" }, "Show it");
  await expect(alice.card(/In your care/)).toBeVisible();
  await alice.open("Account");

  await keepActionsBack(alice.page);
  const leaveWaiting = async (words: string) => {
    await alice.confirm();
    await expect(alice.log).toContainText(words);
  };
  await alice.submit({ "To account": "2-92", Credits: "20", Reference: "Lapses" }, "Review");
  await leaveWaiting("Lapses");
  // With a clock that far ahead, the others never expire.
  await alice.returnAfter(CENTURY_MILLIS);
  await alice.submit({ "To account": "2-92", Credits: "300", Reference: "Sealed" }, "Review");
  await leaveWaiting("Pay 300");
  await alice.paste(request);
  await leaveWaiting("Eggs");
  await alice.press("Pay this month's");
  await leaveWaiting("pay 100");
  await alice.unfold("Invoices to you (1)");
  const asked = alice.page.getByRole("list", { name: "Asked of you" });
  await asked.getByText("What you can do").click();
  await asked.getByLabel("How much you pay").fill("30");
  await asked.getByRole("button", { name: "Pay it" }).click();
  await leaveWaiting("Roof");
  await alice.unfold("Send an invoice");
  await alice.submit(
    { "Who owes it": "2-92", "Its name or its number": "Jam", "Its amount": "7" },
    "Review the invoice",
  );
  await leaveWaiting("Jam");
  await alice.visitSpace(0);
  await alice.submit({ "Write a post": "Hello" }, "Post");
  await expect(alice.log).toContainText("Post to space 0");
  writeFileSync(fileOf(3, "storage.json"), await storageOf(alice.page));
  await alice.page.close();

  await leaveOutboxes(network);
  await packNetwork(network, 3);
});

/** Bob's has receipts and unsent payments. Carol's has an unsent action of every kind, which has lapsed since. */
async function leaveOutboxes(network: Network): Promise<void> {
  const old: typeof Library = await import(join(RELEASE, "web/src/index.ts"));
  const { FolderStore }: typeof Folder = await import(join(RELEASE, "web/src/folder-store.ts"));
  const programOf = (name: string) => {
    const { key, account = 0n } = old.parseKeyFile(readFileSync(network.keyFile(name), "utf8"));
    const client = new old.Client({ network: network.id, nodes: network.urls });
    const member = new old.Member(client, account, key);
    const store = new FolderStore(join(network.folder, "programs", name));
    const goOffline = () => {
      const { expiryAfter } = client;
      client.expiryAfter = () => expiryAfter.call(client, CENTURY_MILLIS);
      client.submit = () => new Promise(() => {});
    };
    return { member, store, outbox: new old.Outbox(member, store), goOffline };
  };

  const bob = programOf("bob");
  await bob.outbox.act({ kind: "transfer", recipient: 2n, amount: 3n, reference: "Paid" });
  await bob.outbox.act({ kind: "payRequest", recipient: 2n, amount: 4n, reference: "Asked", made: 0n });
  bob.goOffline();
  const [shed] = await new old.Dues(bob.member.client, 1n, { party: network.member("steward").account }).owedTo();
  await bob.outbox.send(old.collectionOfDue(shed as Library.Due) as Library.Operation);
  await bob.outbox.send({ kind: "transfer", recipient: 2n, amount: 5n, reference: "Unsent" });

  const carol = programOf("carol");
  const vectors: { given: string; result: string }[] = JSON.parse(
    readFileSync(join(RELEASE, "docs/vectors.json"), "utf8"),
  ).actions;
  const held = { height: 1n, pages: 0n };
  const operations: Library.Operation[] = [
    ...vectors.flatMap(({ given, result }) =>
      result === "rejected" ? [] : old.decode(old.Action, old.fromHex(given)).operation,
    ),
    { kind: "nameReader", reader: 1n, mayRead: true },
    { kind: "legacyAttest", held },
    { kind: "attest", epoch: { number: 0n, hash: new Uint8Array(32) }, held },
  ];
  for (const operation of operations) {
    const action = await carol.member.sign(operation);
    await carol.store.add(old.toHex(old.actionId(action)), old.toHex(old.Action.encode(action)), async () => {});
  }
}
