/** Invoices, arrears and refunds, as both sides see them. */

import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { changeClaim, Dues, paymentOf, salted } from "../src/index.ts";
import { Person } from "./person.ts";
import { type Resident, test } from "./town.ts";

const listOf = (person: Person, name: string) => person.page.getByRole("list", { name, exact: true });
const openFirstOf = (person: Person, name: string) => listOf(person, name).getByText("What you can do").first().click();

async function agree(person: Person): Promise<void> {
  await person.confirm();
  await person.saved();
}

test("an invoice is paid in parts by two payers, never beyond its amount, and refunded", async ({ town }) => {
  const [ann, ben, baker] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const [anns, bens, bakers] = [await ann.phone(), await ben.phone(), await baker.phone()];
  await bakers.unfold("Send an invoice");
  await bakers.submit(
    { "Who owes it": ann.number, "Its name or its number": "No. 7", "Its amount": "50", "Due on": "2026-01-31" },
    "Review the invoice",
  );
  await agree(bakers);
  await openFirstOf(bakers, "Owed to you");
  const link = await bakers.link("The invoice's link");

  await anns.unfold("Invoices to you (1)");
  await openFirstOf(anns, "Asked of you");
  await anns.look("asked");
  await anns.press("Accept it");
  await agree(anns);
  await openFirstOf(anns, "You owe");
  await anns.press("Pay it");
  await expect(anns.dialog).toContainText("50 credits");

  await bens.paste(link);
  await bens.submit({ "How much you pay": "20" }, "Review");
  await agree(bens);
  await expect(bakers.card("Invoices and arrears")).toContainText("30 credits in arrears");
  await bakers.look("owed");
  await anns.confirm();
  await expect(anns.log).toContainText(/Refused.*20 credits has been paid of it by now/);
  await anns.press("Close");
  await anns.submit({ "How much you pay": "30" }, "Pay it");
  await agree(anns);
  await anns.paste(link);
  await expect(anns.page.getByText("Nothing is left to pay.")).toBeVisible();

  await bakers.unfold("Your invoices that have ended");
  await expect(listOf(bakers, "Owed to you")).toBeHidden();
  await openFirstOf(bakers, "Ended");
  await bakers.submit({ "How much you refund": "10" }, "Refund it");
  await agree(bakers);
  await openFirstOf(bakers, "You owe");
  await bakers.press("Pay it");
  await agree(bakers);
  await expect(bakers.balance).toHaveText("1,040 credits");
});

test("one tap collects every rent, of a half-paid one the rest, and what bounces stays owed until officers forgive it", async ({
  town,
}) => {
  const [ann, ben, landlord] = [await town.enrol(), await town.enrol(10n), await town.enrol(0n)];
  await landlord.names([ann, ben], 0n);
  for (const name of ["Rent", "Gas", "Water", "Heat", "Shed"]) await ann.rentsFrom(landlord, name, 100n);
  await ben.rentsFrom(landlord, "Rent", 100n);
  const anns = await ann.phone();
  await anns.submit({ "To account": landlord.number, Credits: "40", Reference: "rent" }, "Review");
  await expect(anns.dialog).toContainText("Then 60 credits is left");
  await agree(anns);
  await town.network.settle();

  const office = await landlord.phone();
  await expect(listOf(office, "New monthly payments")).toContainText(ben.number);
  await expect(listOf(office, "Owed to you")).toBeHidden();
  await office.press("Collect from all the new ones");
  await expect(office.dialog).toContainText("Collect 560 credits, in 6 payments?");
  await office.confirm();
  await expect(office.dialog.getByRole("alert")).toContainText(/5 of 6 are paid.*It bounced/);
  await office.look("collected");
  await expect(office.balance).toHaveText("500 credits");

  await ben.votes({ kind: "cancel", name: "Rent" });
  const [owed] = await new Dues(ben.client, ben.account).owedBy();
  expect(owed).toMatchObject({ kind: "rent", left: 100n, mandate: undefined });
  await ben.act(
    changeClaim(landlord.account, "forgive", { party: ben.account, name: "Rent", slot: owed?.slot, amount: 100n }),
  );
  await anns.open("Keys");
  await anns.submit({ "Of which account": landlord.number }, "Show it");
  await expect(listOf(anns, "Owed to you")).toContainText("100 credits left");
  await anns.press("Agree");
  await agree(anns);
  await expect(listOf(anns, "Owed to you")).toBeHidden();
});

test("a rent that is half paid can be confirmed from a new phone", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol(0n)];
  await ann.rentsFrom(landlord, "Rent", 100n);
  await ann.does({ kind: "transfer", recipient: landlord.account, amount: 50n, reference: "Rent" });
  const anns = await (await ann.changesPhones()).phone();
  await anns.press("Confirm it");
  await agree(anns);
  expect((await ann.state())?.mandates).not.toMatchObject([{ held: true }]);
});

test("officers pay an invoice in two equal parts, and are asked before the second", async ({ town }) => {
  const [ann, ben, bakery, mill] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol(0n)];
  await bakery.names([ann, ben], 0n);
  await mill.does(changeClaim(mill.account, "bill", { party: bakery.account, name: "Flour", amount: 100n }));
  const terms = { treasury: bakery.account, recipient: mill.account, amount: 50n, reference: "Flour", made: 0n };
  for (const officer of [ann, ben]) await officer.act({ kind: "payFrom", ...terms, left: 0n });
  await ben.act({ kind: "payFrom", ...terms, left: 50n });

  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": bakery.number }, "Show it");
  await anns.press("Agree");
  await expect(anns.dialog).toContainText(/An equal amount has been paid.*50 credits is still left/);
  await agree(anns);
  await town.network.settle();
  expect((await mill.state())?.balance).toBe(100n);
});

test("an officer who comes late to a part that the others have paid is asked too", async ({ town }) => {
  const [ann, ben, bakery, mill] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol(0n)];
  await bakery.names([ann, ben], 0n);
  await mill.does(changeClaim(mill.account, "bill", { party: bakery.account, name: "Flour", amount: 100n }));
  const debt = { kind: "invoice", creditor: mill.account, name: "Flour", debtor: bakery.account, secret: 0n } as const;
  const acceptance = changeClaim(bakery.account, "accept", { party: mill.account, name: "Flour", amount: 100n });
  for (const step of [acceptance, paymentOf(bakery.account, debt, 0n, 30n)])
    for (const officer of [ann, ben]) await officer.act(step);

  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": bakery.number }, "Show it");
  await anns.unfold("Approve an invoice");
  await anns.submit(
    { "The invoice's number": "Flour", "Who sent it": mill.number, "Its sum": "30" },
    "Check the invoice",
  );
  await expect(anns.dialog).toContainText(/An equal amount has been paid.*70 credits is still left.*Pay once more/);
});

test("a member closes the account in two steps, saves all of it, and is admitted again", async ({ town }) => {
  const ann = await town.enrol();
  await ann.does({ kind: "join", space: 0n });
  await ann.does({ kind: "post", space: 0n, body: salted(Buffer.from("Farewell")) });
  const anns = await ann.phone();
  await anns.open("Settings");
  await anns.unfold("Move to another co-op, or close it");
  await anns.press("Ask to close it");
  await agree(anns);
  await anns.press("Close it now");
  await expect(anns.dialog).toContainText("It has 1,000 credits");
  await anns.look("closing");
  await agree(anns);
  await expect(anns.card("Your membership")).toContainText("This account is closed");

  const saved = JSON.parse(readFileSync(await anns.download("Save all that the ledger holds of it"), "utf8"));
  expect(saved.record.value).toMatchObject({ balance: "1000", isClosed: true });
  expect(saved.actions).toMatchObject([{ operation: { kind: "depart" } }, {}, { text: "Farewell" }, {}]);

  await anns.unfold("Move to another co-op, or close it");
  await anns.submit({ "The new co-op's number": "0" }, "Ask to move");
  await agree(anns);
  await expect(anns.card("Your membership")).toContainText("who can now admit it");
  await anns.look("moving");
  const steward = await Person.arrive(town.browser, town.network, { key: "steward" });
  await steward.open("Settings");
  await steward.unfold("Admit a member of another co-op");
  await steward.submit({ "The account that moves": ann.number }, "Admit it");
  await agree(steward);
  await expect(anns.card("Your membership")).toContainText("This account is in co-op 0");
});

const bills = (creditor: Resident, debtor: Resident, name: string, amount: bigint) =>
  creditor.does(changeClaim(creditor.account, "bill", { party: debtor.account, name, amount }));

test("a request that is named like an invoice is paid once from two devices", async ({ town }) => {
  const [ann, roofer] = [await town.enrol(), await town.enrol()];
  await bills(roofer, ann, "Roof", 100n);
  const link = (await town.network.commons("link", "request", roofer.number, "30", "--reference", "Roof")).trim();
  const [phone, laptop] = [await ann.phone(), await ann.phone()];
  for (const device of [phone, laptop]) {
    await device.paste(link);
    await expect(device.dialog).toContainText("Then 70 credits is left");
  }
  await agree(phone);
  await town.network.settle();
  await laptop.confirm();
  await expect(laptop.log).toContainText(/paid already|already paid/i);
  expect((await ann.state())?.balance).toBe(970n);
});

test("a part of an invoice is paid once from two open dialogs", async ({ town }) => {
  const [ann, roofer] = [await town.enrol(), await town.enrol()];
  await bills(roofer, ann, "Roof", 80n);
  const [laptop, phone] = [await (await ann.addsDevice()).phone(), await ann.phone()];
  for (const device of [phone, laptop]) {
    await device.unfold("Invoices to you (1)");
    await openFirstOf(device, "Asked of you");
    await device.submit({ "How much you pay": "40" }, "Pay it");
    await expect(device.dialog).toContainText("Then 40 credits is left");
  }
  await agree(phone);
  await town.network.settle();
  await laptop.confirm();
  await expect(laptop.log).toContainText(/Refused.*40 credits has been paid of it by now/);
  await laptop.look("meanwhile");
  expect((await ann.state())?.balance).toBe(960n);
});

test("a partly paid invoice is refunded in two steps, and shows that", async ({ town }) => {
  const [ann, baker] = [await town.enrol(), await town.enrol()];
  await bills(baker, ann, "Cake", 80n);
  await ann.does({ kind: "transfer", recipient: baker.account, amount: 50n, reference: "Cake" });
  const bakers = await baker.phone();
  await openFirstOf(bakers, "Owed to you");
  await bakers.submit({ "How much you refund": "10" }, "Refund it");
  await agree(bakers);
  await expect(listOf(bakers, "Owed to you")).toContainText(
    "10 credits of that is refunded, of which you still owe 10",
  );
  await openFirstOf(bakers, "You owe");
  await bakers.press("Pay it");
  await agree(bakers);

  await bakers.submit({ "How much you refund": "5" }, "Refund it");
  await expect(bakers.dialog).toContainText("5 credits more than the 10 credits");
  await agree(bakers);
  await expect(listOf(bakers, "You owe")).toContainText("5 credits left of 15");
  await ann.does({ kind: "transfer", recipient: baker.account, amount: 30n, reference: "Cake" });
  await bakers.unfold("Your invoices that have ended");
  await expect(listOf(bakers, "Ended")).toContainText(/80 credits paid of 80.*15 credits of that is refunded/);
  await bakers.look("refunded");
});

test("an invoice to anybody no longer asks for what is paid of it", async ({ town }) => {
  const [ann, ben, choir] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await choir.does(changeClaim(choir.account, "bill", { party: undefined, name: "Piano", amount: 60n }));
  const [anns, bens, choirs] = [await ann.phone(), await ben.phone(), await choir.phone()];
  await openFirstOf(choirs, "Owed to you");
  const link = await choirs.link("The invoice's link");
  for (const phone of [anns, bens]) await phone.paste(link);
  await anns.submit({ "How much you pay": "40" }, "Review");
  await agree(anns);
  await expect(anns.page.getByLabel("How much you pay")).toHaveValue("20");

  await bens.press("Review");
  await bens.confirm();
  await expect(bens.card("Pay")).toContainText("40 credits has been paid of it");
  await bens.look("partly-paid");
  await bens.press("Close");
  await expect(bens.page.getByLabel("How much you pay")).toHaveValue("20");
  await bens.press("Review");
  await agree(bens);
  await expect(bens.card("Pay")).toContainText("Already paid");
  await expect(bens.page.getByLabel("How much you pay")).toBeHidden();
  expect((await choir.state())?.balance).toBe(1_060n);
});

test("officers pay a month of rent by naming it, though they typed another reference", async ({ town }) => {
  const [ann, ben, hall, landlord] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol(0n)];
  await hall.names([ann, ben], 0n);
  const terms = { name: "Hall", recipient: landlord.account, amount: 500n, nextMonth: 0n };
  const mandate = { kind: "monthly", key: hall.key.publicKey, ...terms } as const;
  for (const officer of [ann, ben]) await officer.votes({ kind: "grant", mandate }, hall);
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  for (const officer of [anns, bens]) {
    await officer.open("Keys");
    await officer.submit({ "Of which account": hall.number }, "Show it");
  }
  await anns.unfold("Approve an invoice");
  await anns.submit(
    { "The invoice's number": "No. 1", "Who sent it": landlord.number, "Its sum": "500" },
    "Check the invoice",
  );
  await anns.dialog.getByRole("radio").first().check();
  await anns.confirm();
  await expect(anns.log).toContainText("Vote counted");
  await bens.press("Agree");
  await expect(bens.dialog).toContainText("“Hall” for");
  await agree(bens);

  await expect(anns.log).toContainText("Vote ended");
  await town.network.settle();
  expect(await new Dues(landlord.client, landlord.account, { party: hall.account }).owedTo()).toEqual([]);
  expect((await landlord.state())?.balance).toBe(500n);
});

test("an invoice warns of an equal payment that came before it", async ({ town }) => {
  const [ann, baker] = [await town.enrol(), await town.enrol()];
  await ann.does({ kind: "transfer", recipient: baker.account, amount: 7n, reference: "No. 9" });
  await bills(baker, ann, "No. 9", 7n);
  const anns = await ann.phone();
  await anns.unfold("Invoices to you (1)");
  await openFirstOf(anns, "Asked of you");
  await anns.press("Pay it");
  await expect(anns.dialog).toContainText(/7 credits under this name.*does not count.*Pay once more/);
});

test("what is typed for one invoice does not appear in another", async ({ town }) => {
  const [ann, baker] = [await town.enrol(), await town.enrol()];
  for (const name of ["No. 1", "No. 2"]) await bills(baker, ann, name, 40n);
  const anns = await ann.phone();
  await anns.unfold("Invoices to you (2)");
  const items = listOf(anns, "Asked of you").getByRole("listitem");
  await openFirstOf(anns, "Asked of you");
  await items.first().getByLabel("How much you pay").fill("5");
  await items.last().getByText("What you can do").click();
  await expect(items.last().getByLabel("How much you pay")).toHaveValue("40");
});
