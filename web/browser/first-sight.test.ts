/** What a phone shows without scrolling, and words and terms that must be plain. */
import { expect } from "@playwright/test";
import { changeClaim, dayOf, drawRoll, PaymentRun, queries } from "../src/index.ts";
import { test as withNetwork } from "./network.ts";
import { Person, PHONE } from "./person.ts";
import { Relay } from "./relay.ts";
import { test } from "./town.ts";

const question = (text: string) => ({ text, options: ["Yes", "No"], mostChoices: 1n });

test("whatever waits for an officer is the first thing that they see, and goes once it is answered", async ({
  town,
}) => {
  const [treasury, ann, ben, baker] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const made = BigInt(Date.now()) / 1000n;
  const roof = {
    treasury: treasury.account,
    recipient: baker.account,
    amount: 300n,
    reference: "Roof",
    made,
    left: 0n,
  };
  await ben.act({ kind: "payFrom", ...roof });
  await baker.does(changeClaim(baker.account, "bill", { party: ann.account, name: "Bread", amount: 12n }));
  await baker.does(changeClaim(baker.account, "bill", { party: treasury.account, name: "Buns", amount: 40n }));
  const space = await ann.does({ kind: "createSpace", name: "Assembly", open: true });
  const [roll, closes] = [await drawRoll(ann, space, [ann.account]), BigInt(Date.now() + 3_600_000)];
  await ann.does({ kind: "openPoll", space, roll, question: question("A new oven?"), quorum: 1n, closes });
  const backRoom = await baker.does({ kind: "createSpace", name: "Back room", open: false });
  await baker.does({ kind: "invite", space: backRoom, member: ann.account });

  const anns = await ann.phone();
  const waiting = anns.card("Waiting for you");
  for (const part of [
    "Agree",
    `1 new invoice of 40 credits, for ${treasury.number}`,
    "1 new invoice of 12",
    "A new oven?",
    "invited to 1 space",
  ])
    await expect(waiting.getByText(part)).toBeInViewport({ ratio: 1 });
  await anns.look("waiting");

  await anns.press("Agree");
  await anns.confirm();
  await anns.saved();
  expect((await treasury.state())?.balance).toBe(700n);
  await expect(waiting).not.toContainText("Roof");

  await waiting.getByText("A new oven?").click();
  await waiting.getByRole("radio", { name: "No" }).check();
  await anns.press("Vote");
  await anns.confirm();
  await expect(anns.log).toContainText("Vote for “No”, on “A new oven?”");
  await anns.saved();
  await expect(waiting).not.toContainText("oven");

  await waiting.getByText("1 new invoice of 12").click();
  await anns.unfold("What you can do");
  await anns.look("an-invoice");
  await anns.press("Pay it");
  await anns.confirm();
  await anns.saved();
  await expect(waiting).not.toContainText("of 12");

  const bens = await ben.phone();
  await bens.open("Keys");
  await expect(bens.card(`Treasury ${treasury.number}`)).toContainText("It holds 700");
  await bens.press("Hide it");
  await bens.open("Account");
  await baker.does(changeClaim(baker.account, "bill", { party: ben.account, name: "Cake", amount: 7n }));
  await expect(bens.card("Waiting for you")).toContainText("of 7 credits");
  await expect(bens.card("Waiting for you")).not.toContainText(treasury.number);
});

test("a space begins with its posts, and news of a payment is in sight beside the code", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ann.does({ kind: "createSpace", name: "Assembly", open: false });
  const [roll, closes] = [await drawRoll(ann, space, [ann.account]), BigInt(Date.now() + 3_600_000)];
  for (let poll = 0; poll < 4; poll++)
    await ann.act({ kind: "openPoll", space, roll, question: question(`Item ${poll}?`), quorum: 1n, closes });
  await ann.does({ kind: "invite", space, member: ben.account });
  await ben.does({ kind: "join", space });
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  await bens.visitSpace(Number(space));
  await bens.submit({ "Write a post": "Hello" }, "Post");
  await bens.saved();

  await anns.visitSpace(Number(space));
  await expect(anns.card("Polls")).toContainText("Item 3?");
  await anns.page.evaluate(() => scrollTo(0, 0));
  await expect(anns.page.getByLabel("Write a post")).toBeInViewport();
  for (const name of ["Answer", "Erase", "Ban its author"])
    expect((await anns.page.getByRole("button", { name, exact: true }).boundingBox())?.height).toBeGreaterThanOrEqual(
      44,
    );
  await anns.look("space");
  await anns.press("Go to its polls, records and people");
  await expect(anns.page.getByRole("heading", { name: "Polls" })).toBeInViewport();

  const closed = await ann.does({ kind: "createClosedSpace", name: "Board", showsPast: false });
  await ann.does({ kind: "invite", space: closed, member: ben.account });
  await ben.does({ kind: "join", space: closed });
  await ann.does({ kind: "expel", space: closed, member: ben.account, bans: false, keepsBan: true });
  await bens.visitSpace(Number(closed));
  await expect(bens.page.getByText("Only its members can read this space")).toBeVisible();
  await expect(bens.page.getByRole("button", { name: "Join" })).toBeHidden();

  await anns.open("Account");
  await anns.submit({ "How much": "5" }, "Make a request");
  await anns.page.getByRole("button", { name: "Done" }).scrollIntoViewIfNeeded();
  await ben.does({ kind: "transfer", recipient: ann.account, amount: 5n });
  await expect(anns.page.getByText("You have been paid 5")).toBeInViewport();
  await anns.page.screenshot({ path: test.info().outputPath("paid.png") });
});

test("bylaws draw their own roll, and neither they nor a slate hide terms that cannot work", async ({ town }) => {
  const [treasury, ann, ben] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const space = await ann.does({ kind: "createSpace", name: "Members", open: true });
  await ben.does({ kind: "join", space });
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  await anns.open("Keys");
  await anns.unfold("Let the members elect its officers");
  await anns.submit({ "In which space": String(space), "Ballots needed": "30" }, "Review the bylaws");
  await expect(anns.page.getByRole("alert")).toContainText("cannot need 30 ballots from 2 voters");
  await anns.submit({ "Ballots needed": "2" }, "Review the bylaws");
  await expect(anns.dialog.getByLabel("Voters")).toContainText(ben.number);
  await anns.look("bylaws");
  await anns.confirm();
  await anns.counted();

  await bens.page.reload();
  await bens.press("Agree");
  await bens.confirm();
  await bens.saved();
  await bens.visitSpace(Number(space));
  await bens.unfold("Call an election");
  await bens.submit(
    { "The new officers": `${ann.number}, ${ben.number}`, "How many of them decide": "2" },
    "Review the slate",
  );
  await expect(bens.dialog).toContainText("Every officer is needed");
});

test("a run's review names the row of an unknown account, and shows the file's names", async ({ town }) => {
  const [treasury, ann, ben] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, ben], 0n);
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.unfold("Approve a pay run");
  await anns.submitRun("Wages", `account,credits\n${ben.number},70\n1042-76,1\n`, "Approve the run");
  await expect(anns.page.getByRole("alert")).toContainText("Row 2 cannot be paid. There is no account 1042-76");
  await anns.submitRun("Wages", `name,account,credits\nThe baker,${ben.number},70\n`, "Approve the run");
  await expect(anns.dialog.getByLabel("Payees")).toContainText("The file says The baker.");
});

withNetwork.describe(() => {
  withNetwork.use({ decimals: 2 });

  withNetwork(
    "a statement is searched by an amount with a comma and by a date, and a month is that month",
    async ({ browser, network }) => {
      await network.member("alice").act({ kind: "transfer", recipient: 1n, amount: 4_050n });
      await network.member("alice").act({ kind: "transfer", recipient: 1n, amount: 7n });
      await network.settle();
      const bob = await Person.arrive(browser, network, { key: "bob", ...PHONE });
      const search = bob.page.getByLabel("Search these payments");
      await search.fill("40,50");
      await expect(bob.page.getByText("Found 1 among these 2")).toBeVisible();
      await search.fill(dayOf(BigInt(Date.now())));
      await expect(bob.page.getByText("Found 2 among these 2")).toBeVisible();
      await search.fill("");

      await bob.unfold("Any period, and files");
      await bob.submit({ "First day": "2020-02" }, "Show this period");
      await expect(bob.card("Statement").getByRole("alert")).toContainText("before the network was founded");
      await bob.submit({ "First day": "2020-02-01" }, "Show this period");
      await expect(bob.page.getByTestId("balances")).toContainText("after 2 payments");
      await bob.look("account");
    },
  );
});

withNetwork("a run that stalls says so, and the treasurer can stop waiting", async ({ browser, network }) => {
  const alice = network.member("alice");
  const run = new PaymentRun("Wages", [{ recipient: 1n, amount: 70n }]);
  await network.commons("access", "officers", "bob", "carol", "steward", "--as", "alice");
  const mandate = { kind: "forRun", key: alice.key.publicKey, run: run.id, credits: 70n } as const;
  for (const officer of ["bob", "carol"])
    await network.member(officer).act({ kind: "vote", account: 0n, motion: { kind: "grant", mandate } });
  await network.settle();
  const relay = await Relay.before(network.urls[0]);
  const treasury = await Person.arrive(browser, network, { key: "alice", nodes: [relay.url], ...PHONE });
  await treasury.submitRun("Wages", "account,credits\n1-95,70\n", "Send the run");
  for (const node of [1, 2]) network.signal(node, "SIGSTOP");
  await treasury.confirm();

  await expect(treasury.dialog.getByText("have not agreed on it yet")).toBeInViewport({ timeout: 20_000 });
  await treasury.look("stalled");
  await treasury.press("Stop waiting");
  await expect(treasury.dialog.getByRole("alert")).toContainText("some or all of it may be paid", { timeout: 10_000 });
  await treasury.press("Cancel");
  await expect(treasury.dialog).toBeHidden();
});

test("strangers neither push the balance away nor hide a real treasury's vote", async ({ town }) => {
  const strangers = [];
  for (let count = 0; count < 9; count++) strangers.push(await town.enrol(10n));
  const [treasury, ann, ben, crony] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  const made = BigInt(Date.now()) / 1000n;
  const payment = (from: bigint, reference: string) =>
    ({ kind: "payFrom", treasury: from, recipient: crony.account, amount: 3n, reference, made, left: 0n }) as const;
  for (const stranger of strangers) {
    const bill = (place: number) =>
      changeClaim(stranger.account, "bill", { party: ann.account, name: `No. ${place}`, amount: 1n });
    await Promise.all(Array.from({ length: 64 }, (_, place) => stranger.act(bill(place))));
    await stranger.names([ann, crony], 0n);
    await Promise.all(["One", "Two", "Three"].map((name) => crony.act(payment(stranger.account, name))));
  }
  await treasury.names([ann, ben], 0n);
  await ben.act(payment(treasury.account, "Roof"));

  const anns = await ann.phone();
  const waiting = anns.card("Waiting for you");
  await expect(waiting).toContainText("576 new invoices");
  await anns.look("flooded");
  expect((await waiting.boundingBox())?.height).toBeLessThan(PHONE.viewport.height);
  await waiting.getByText("9 more accounts").click();
  await anns.look("unfolded");
  await waiting.getByRole("link", { name: "Keep yours in view" }).click();
  await anns.unfold("Who has named you");
  await anns.page.getByRole("listitem").filter({ hasText: treasury.number }).getByText("Keep in view").click();
  await anns.open("Account");
  await expect(waiting.getByText("Roof")).toBeInViewport();
});

test("a seat's card stays text, also beside a blank one and a list without a reason", async ({ town }) => {
  const [name, contact] = ['<img src=x onerror="document.title=1"> שלום', `javascript:alert(1)//${"W".repeat(75)}`];
  const names = [name, "W".repeat(100), `a${"\u0301".repeat(49)}`, ""];
  const operators = (await town.steward.client.read(queries.governance())).value?.operators ?? [];
  for (const [place, { seatId, account }] of operators.entries())
    await town.network.member(`operator${seatId}`, account).act({ kind: "setCard", name: names[place] ?? "", contact });
  const budgets = { kind: "scaleBudgets", quota: "memory", percent: 200n } as const;
  const change = { kind: "bundle", reason: "", parts: [budgets, { ...budgets, quota: "personal" }] } as const;
  await town.network.member("operator0", operators[0]?.account).act({ kind: "propose", change });
  const anns = await (await town.enrol()).phone();
  await anns.open("Network");
  await expect(anns.page.getByText(name).first()).toBeVisible();
  await expect(anns.page.locator("q img, q a")).toHaveCount(0);
  await anns.look("cards");
});
