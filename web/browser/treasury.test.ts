/** What the page says of a treasury's payments is proved done, proved not done, or not known. */
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { feed, type Motion, monthOf, movementsOf, PaymentRun, payRun, queries } from "../src/index.ts";
import { type Network, test } from "./network.ts";
import { Person } from "./person.ts";
import { Relay } from "./relay.ts";

const balanceOf = async (network: Network, name: string) => {
  const { client, account } = network.member(name);
  return (await client.read(queries.account(account))).value?.balance;
};

const submitRun = (person: Person, rows: string, button: string) => person.submitRun("Wages", rows, button);

async function approved(network: Network, rows: string): Promise<void> {
  const file = test.info().outputPath("wages.csv");
  writeFileSync(file, rows);
  await network.commons("access", "officers", "bob", "carol", "steward", "--as", "alice");
  for (const officer of ["bob", "carol"]) {
    await network.commons("mandate", "run", file, "--run", "Wages", "--for", "alice", "--as", officer);
  }
}

test("a run is not said to be undone if its receipt is lost, nor to be paid if it was before", async ({
  browser,
  network,
}) => {
  const rows = "account,credits\n1-95,70\n3-89,30\n";
  await approved(network, rows);
  const relay = await Relay.before(network.urls[0]);
  const treasury = await Person.arrive(browser, network, { key: "alice", nodes: [relay.url] });
  const alert = treasury.card("Approved payments").getByRole("alert");

  await test.step("the answers are lost for longer than the page waits", async () => {
    relay.conduct = { onAction: () => false };
    await submitRun(treasury, rows, "Send the run");
    await treasury.confirm();
    await expect.poll(() => balanceOf(network, "alice")).toBe(900n);
    await treasury.page.evaluate(() => {
      const now = performance.now.bind(performance);
      performance.now = () => now() + 120_000;
    });
    await expect(alert).toContainText("some or all of it may be paid", { timeout: 120_000 });
    await expect(alert).not.toContainText("nothing was done");
  });

  await test.step("the same file is sent again", async () => {
    relay.conduct = {};
    await treasury.page.reload();
    await submitRun(treasury, rows, "Send the run");
    await expect(alert).toContainText("Nothing new was paid");
    await expect(treasury.page.getByText("The ledger proves")).toBeHidden();
    await submitRun(treasury, "account,credits\n1-95,70\n", "Send the run");
    await expect(alert).toContainText("has paid 2 of 2 rows");
  });

  const bob = await Person.arrive(browser, network, { key: "bob" });
  await bob.open("Keys");
  await bob.submit({ "Of which account": "0-98" }, "Show it");
  await bob.unfold("Approve a pay run");
  await test.step("an officer is asked to approve it again", async () => {
    await submitRun(bob, rows, "Approve the run");
    await expect(bob.page.getByRole("alert")).toContainText("A new run needs a new name");
    await expect(bob.page.getByText("The file has 2 rows, of 100 credits in all.")).toBeVisible();
  });
  await test.step("a file hides a row from spreadsheets", async () => {
    await submitRun(bob, 'name,account,credits\n"Bob Smith,3-89,900\n",1-95,70\n', "Approve the run");
    await expect(bob.page.getByRole("alert")).toContainText("Line 2: a quoted cell does not end");
  });
  expect(await balanceOf(network, "alice")).toBe(900n);
});

test("a run that cannot go on says how much is paid, and a rent is not set up twice for one month", async ({
  browser,
  network,
}) => {
  const bob = await Person.arrive(browser, network, { key: "bob" });
  const review = async () => {
    await bob.unfold("Set up a monthly payment");
    await bob.submit({ "What it is": "Rent", "Who collects it": "2-92", "Each month": "300" }, "Review it");
  };
  await review();
  await expect(bob.page.getByText("They may collect")).toBeVisible();
  await network.commons("mandate", "monthly", "Rent", "carol", "300", "--as", "bob");
  await network.commons("mandate", "collect", "bob", "--as", "carol");
  await network.commons("mandate", "cancel", "Rent", "--as", "bob");
  await bob.press("Allow it");
  await expect(bob.page.getByRole("alert")).toContainText("already");
  await bob.page.reload();
  await review();
  await expect(bob.page.getByRole("alert")).toContainText("in this month already");
  await bob.submit({ "What it is": "Flat", "Who collects it": "2-92", "Each month": "300" }, "Review it");
  await expect(bob.dialog).toContainText("“Rent” has ended, and is paid or owed for this month");

  const alice = network.member("alice");
  await alice.act(new PaymentRun("Wages", Array(300).fill({ recipient: 1n, amount: 3n })).batch(0));
  await alice.act({ kind: "transfer", recipient: 2n, amount: 200n });
  await network.commons("access", "officers", "bob", "carol", "steward", "--as", "alice");
  const treasury = await Person.arrive(browser, network, { key: "alice" });
  await submitRun(treasury, `account,credits\n${"1-95,3\n".repeat(300)}`, "Send the run");
  await expect(treasury.page.getByRole("alert")).toContainText("has paid 256 of 300 rows");
});

test("nor does an officer agree to a rent for a month that is paid", async ({ browser, network }) => {
  await network.commons("access", "officers", "bob", "carol", "steward", "--as", "alice");
  const { time } = await network.member("alice").client.read(queries.account(0n));
  const key = network.member("alice").key.publicKey;
  const rent = { kind: "monthly", key, name: "Rent", recipient: 3n, nextMonth: monthOf(time) - 1n } as const;
  const vote = (officer: string, motion: Motion) => network.member(officer).act({ kind: "vote", account: 0n, motion });
  await vote("steward", { kind: "grant", mandate: { ...rent, amount: 310n } });
  for (const officer of ["bob", "carol"]) await vote(officer, { kind: "grant", mandate: { ...rent, amount: 300n } });
  await network.member("alice").act({ kind: "collect", payer: 0n, name: "Rent", recipient: 3n, amount: 300n });
  await network.commons("mandate", "cancel", "Rent", "--for", "alice", "--as", "carol");

  const bob = await Person.arrive(browser, network, { key: "bob" });
  await bob.open("Keys");
  await bob.submit({ "Of which account": "0-98" }, "Show it");
  await bob.press("Agree");
  await expect(bob.page.getByRole("alert")).toContainText("in this month already");
});

test("of two rents, the one that could not be sent is named", async ({ browser, network }) => {
  const alice = network.member("alice");
  for (const name of ["Rent", "Garage"]) {
    const mandate = {
      kind: "monthly",
      key: alice.key.publicKey,
      name,
      recipient: 1n,
      amount: 100n,
      nextMonth: 0n,
    } as const;
    await alice.act({ kind: "vote", account: 0n, motion: { kind: "grant", mandate } });
  }
  const bob = await Person.arrive(browser, network, { key: "bob", serviceWorkers: "block" });
  // The link breaks as the first goes out.
  let isCut = false;
  await bob.page.route(/v1\/batch/, async (route) => {
    const isFirst = !isCut && route.request().postDataBuffer()?.includes("Rent");
    if (isFirst) isCut = true;
    return isCut && !isFirst ? route.abort() : route.continue();
  });
  await bob.unfold("Collect a monthly payment");
  await bob.submit({ "From account": "0-98" }, "Collect");
  await bob.confirm();

  await expect.poll(() => balanceOf(network, "alice")).toBe(900n);
  await expect(bob.card("Monthly payments").getByRole("alert")).toContainText("For “Garage”: nothing was sent");
});

test("the movements in a payer's feed add up to what was paid", async ({ network }) => {
  const alice = network.member("alice");
  const rows = [
    { recipient: 1n, amount: 70n },
    { recipient: 2n, amount: 30n },
  ];
  await payRun(alice, new PaymentRun("wages, May", rows));
  const last = await alice.act({ kind: "transfer", recipient: 1n, amount: 1n });

  let paid = 0n;
  for await (const entry of feed(alice.client, 0n, { accounts: [alice.account] })) {
    for (const { payer, amount } of movementsOf(entry)) if (payer === alice.account) paid += amount;
    if (entry.receipt.inclusion.position === last.receipt.inclusion.position) break;
  }
  expect(paid).toBe(101n);
});
