/** What the page says of who may read, pay and vote. */
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { attestName, formatLink, type Mandate, provePossession, SigningKey } from "../src/index.ts";
import { Person, PHONE } from "./person.ts";
import { Resident, test } from "./town.ts";

test("a reference to a treasury is left plain, or the payer is told who cannot read it", async ({ town }) => {
  const [treasury, ann, bob, cy] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const terms = { "To account": treasury.number, Credits: "5", Reference: "Keys" };
  const [anns, cys] = [await ann.phone(), await cy.phone()];
  await anns.submit(terms, "Review");
  await expect.soft(anns.dialog).toContainText("Operators can read that");
  await cys.submit(terms, "Review");
  await expect(cys.dialog).toContainText("If they are a treasury, its officers and its auditor cannot");
});

test("a treasury's officers can read the reference of any payment to it", async ({ town }) => {
  const [treasury, ann, bob, cy] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const cys = await cy.phone();
  await cys.submit({ "To account": treasury.number, Credits: "5", Reference: "Two keys" }, "Review");
  await cys.confirm();
  await cys.saved();
  await town.network.settle();
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.unfold("The books, with debts and names");
  const books = readFileSync(await anns.download("Save the books"), "utf8");
  expect(books).toContain(cy.number);

  test.fail(true, "v5-page-7: a payer cannot tell that an account is a treasury, and seals for its own keys");
  expect(books).toContain("Two keys");
});

test("a device that is being removed is told so, and the one that asked hears of no stranger", async ({ town }) => {
  const ann = await town.enrol();
  const next = await ann.addsDevice();
  const [old, fresh] = [await ann.phone(), await next.phone()];
  await old.open("Spaces");
  await next.votes({ kind: "revoke", key: ann.key.publicKey });

  await expect.soft(fresh.page.getByRole("main")).toContainText("This device's key has asked to remove the key");
  await expect.soft(fresh.page.getByText("Somebody has asked")).toBeHidden();
  await expect(old.page.getByRole("main")).toContainText(
    /This device is being removed.*closed spaces, and is shut out at/,
  );
  await expect(old.page.getByText("Somebody has asked")).toBeVisible();
  await old.open("Account");
  await old.pay("1-95", 5);
  await expect(old.log).toContainText(/Waiting: Pay 5 credits.*This device is being removed/);
  await old.look("leaving");
});

test("a bookkeeper hears whether the allowance is spent or the invoice is paid", async ({ town }) => {
  const [treasury, ann, bob, clerk] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const grant = async (mandate: Mandate) => {
    for (const officer of [ann, bob]) await officer.votes({ kind: "grant", mandate }, treasury);
  };
  const key = treasury.key.publicKey;
  await grant({
    kind: "allowance",
    key,
    name: "Supplies",
    bookkeeper: clerk.account,
    credits: 50n,
    month: 0n,
    spent: 0n,
  });
  const clerks = await clerk.phone();
  await clerks.unfold("As a treasury's bookkeeper");
  const pay = async (name: string, sum: string, answer: string) => {
    await clerks.submit(
      { "The treasury": treasury.number, "The invoice's number": name, "Who sent it": ann.number, "Its sum": sum },
      "Check the invoice",
    );
    await clerks.confirm();
    await expect(clerks.log).toContainText(answer);
    await clerks.press("Close");
  };

  await pay("Flour", "40", "Saved");
  await pay("Flour", "40", "You have paid the very same already");
  await pay("Salt", "11", "more than is left of your allowance");
  await grant({ kind: "reader", key, reader: clerk.account });
  await pay("Salt", "11", "Only 10 credits is left of your allowance");
});

test("a reader whom a member names can read the books", async ({ town }) => {
  const [ann, reader, stranger] = [await town.enrol(700n), await town.enrol(), await town.enrol()];
  await ann.does({ kind: "nameReader", reader: reader.account, mayRead: true });
  const [readers, strangers] = [await reader.phone(), await stranger.phone()];
  for (const phone of [readers, strangers]) {
    await phone.open("Keys");
    await phone.submit({ "Of which account": ann.number }, "Show it");
  }
  await expect(strangers.page.getByRole("alert")).toContainText("You are not a guardian");
  await expect(readers.card(`The books of ${ann.number}`)).toContainText("It holds 700 credits");
  await readers.unfold("The books, with debts and names");
  await readers.download("Save the books");
  await expect(readers.card(`The books of ${ann.number}`)).toContainText("close with 700 credits");
  await readers.look("reader");
});

test("a treasury's reader finds it among those who have named them", async ({ town }) => {
  const [treasury, ann, bob, reader] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const mandate = { kind: "reader", key: treasury.key.publicKey, reader: reader.account } as const;
  for (const officer of [ann, bob]) await officer.votes({ kind: "grant", mandate }, treasury);
  const readers = await reader.phone();
  await readers.open("Keys");
  await readers.unfold("Who has named you");
  await expect(readers.page.getByText("Looking…")).toBeHidden();

  test.fail(true, "v5-page-11: the ledger lists the accounts of guardians and officers, and not those of readers");
  await expect(readers.page.getByLabel("Who has named you")).toContainText(treasury.number, { timeout: 5_000 });
});

test("an approval whose key has left is not shown to the other officers as standing", async ({ town }) => {
  const [treasury, ann, bob] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  await ann.act({
    kind: "payFrom",
    treasury: treasury.account,
    recipient: bob.account,
    amount: 77n,
    reference: "Roof",
    made: 0n,
    left: 0n,
  });
  const key = SigningKey.generate();
  await ann.does({ kind: "recover", account: ann.account, newKey: await provePossession(key, ann.account) });
  const bobs = await bob.phone();
  await expect.soft(bobs.card("Waiting for you")).toContainText("no longer counts");
  await bobs.open("Keys");
  await expect(bobs.page.getByLabel("Votes")).toContainText(
    "This no longer counts, since the device that voted has left their account.",
  );

  const anns = await new Resident(town, ann.account, key).phone();
  await anns.press("Agree");
  await anns.confirm();
  await anns.counted();
  await expect(bobs.page.getByLabel("Votes")).not.toContainText("no longer counts");
});

test("a new device says how to bring the member's name along", async ({ town }) => {
  const ann = await town.enrol();
  const first = await ann.phone();
  const card = await attestName(town.steward, ann.account, "Ann Lee");
  const networkTag = ann.client.verifier.network.slice(0, 4);
  await first.paste(
    formatLink(`${town.network.urls[0]}/`, {
      kind: "pay",
      networkTag,
      account: ann.account,
      card,
      amount: 0n,
      reference: "",
    }),
  );
  await first.press("Keep this name");
  const second = await (await ann.addsDevice()).phone();
  await expect(second.card(/^Account/)).toContainText(
    "Make a request on a device that has it, and open that link here.",
  );

  await first.press("Make a request");
  await second.paste(await first.link("Your request's link"));
  await second.press("Keep this name");
  await expect(second.card(/Ann Lee/)).not.toContainText("lacks it");
});

test("a name in other capitals finds its unfinished invitation", async ({ town }) => {
  const stewards = await Person.arrive(town.browser, town.network, { key: "steward", ...PHONE });
  const invite = async (name: string) => {
    await stewards.submit({ "A new member's name": name }, "Make their link");
    await stewards.confirm();
    return stewards.link("Their link");
  };
  const first = await invite("Erin Park");
  await stewards.page.reload();
  expect(await invite("erin  park")).toBe(first);
});

test("a register under another name says who has an account already", async ({ town }) => {
  const stewards = await Person.arrive(town.browser, town.network, { key: "steward", ...PHONE });
  await stewards.unfold("Invite a whole register");
  const review = async (name: string, rows: string) => {
    const buffer = Buffer.from(`name,balance\n${rows}`);
    await stewards.page.getByLabel("The register").setInputFiles({ name: "all.csv", mimeType: "text/csv", buffer });
    await stewards.submit({ "What it is called": name }, "Review the register");
  };
  await review("Founders", "Ida Roos,10\nJo Maas,20\n");
  await stewards.confirm();
  await expect(stewards.page.getByText("Every row has its account")).toBeVisible();

  await review("All members", "Ida Roos,10\nJo Maas,20\nKai Bos,5\n");
  await expect(stewards.dialog).toContainText("You have opened accounts for 2 of these names already.");
  await expect(stewards.dialog).toContainText(/Ida Roos has \d+-\d\d, from “Founders”/);
  await stewards.look("namesakes");
});
