/** What keeps a rent from being paid twice must hold in the next month too. */
import { expect } from "@playwright/test";
import { monthWords } from "../page/words.ts";
import { test as base } from "./network.ts";
import type { Person } from "./person.ts";
import { Town, thisMonth } from "./town.ts";

/** Each moves its network's clock, so it can share that with no other test. */
const test = base.extend<{ town: Town }>({
  town: async ({ network, browser }, use) => {
    await network.decide({ kind: "issue", recipient: network.member("steward").account, amount: 1_000_000n });
    await use(new Town(network, browser));
  },
});
test.use({ isPrivate: true });

const today = new Date();
const DAYS_TO_THE_NEXT_TENTH = Math.round(
  (Date.UTC(today.getUTCFullYear(), today.getUTCMonth() + 1, 10) - today.getTime()) / 86_400_000,
);
const NEXT_MONTH = monthWords(thisMonth() + 1n);

test("a request with a rent's terms is not paid again in the next month", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  const terms = { name: "Rent", recipient: landlord.account, amount: 50n, nextMonth: 0n };
  await ann.votes({ kind: "grant", mandate: { kind: "monthly", key: ann.key.publicKey, ...terms } });
  const [anns, landlords] = [await ann.phone(), await landlord.phone()];
  await landlords.submit({ "How much": "50", "What for": "Rent" }, "Make a request");
  const request = await landlords.link("Your request's link");
  await anns.paste(request);
  await anns.press("Pay now");
  await anns.saved();

  await anns.returnAfter(await town.network.skipDays(DAYS_TO_THE_NEXT_TENTH));
  await anns.paste(request);
  await expect(anns.card("Pay").first()).toContainText("Already paid");
});

test("a rent that is paid ahead, under whatever reference, is not collected again", async ({ town }) => {
  const [ann, ben, cy, landlord] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol(0n)];
  for (const tenant of [ann, cy]) await tenant.rentsFrom(landlord, "Garage", 20n);
  await ben.rentsFrom(landlord, "Garage", 20n, thisMonth() + 1n);
  const [anns, bens, landlords] = [await ann.phone(), await ben.phone(), await landlord.phone()];
  await anns.press("Pay this month's");
  await anns.confirm();
  await anns.saved();
  await expect(anns.mandates).toContainText("Paid for");

  for (const [phone, Reference] of [
    [anns, "Garage"],
    [bens, "Garage, next month"],
  ] as const) {
    await phone.submit({ "To account": landlord.number, Credits: "20", Reference }, "Review");
    await phone.confirm();
    await expect(phone.dialog).toContainText("First choose what this pays");
    await phone.dialog.getByLabel(`“Garage” for ${NEXT_MONTH}`).check();
    await phone.look("ahead");
    await phone.confirm();
    await phone.saved();
    await expect(phone.mandates).toContainText(`Paid ahead, through ${NEXT_MONTH}`);
  }
  await anns.look("paid-ahead");

  await landlords.returnAfter(await town.network.skipDays(DAYS_TO_THE_NEXT_TENTH));
  await landlords.press("Collect from all the new ones");
  await expect(landlords.dialog).toContainText("Collect 40 credits, in 2 payments?");
  await expect(landlords.dialog.getByRole("listitem")).toHaveText([new RegExp(cy.number), new RegExp(cy.number)]);
  await landlords.dialog.getByLabel(NEXT_MONTH).uncheck();
  await expect(landlords.dialog).toContainText("Collect 20 credits, in 1 payment?");
  await landlords.look("unticked");
  await landlords.confirm();
  await landlords.saved();
  await town.network.settle();
  const balances = await Promise.all([ann, ben, cy].map(async (tenant) => (await tenant.state())?.balance));
  expect(balances).toEqual([960n, 980n, 980n]);
});

test("paying a month raises no alarm over the month before: after a bounce, by a link or by hand", async ({ town }) => {
  const [ann, ben, cy, landlord] = [await town.enrol(50n), await town.enrol(), await town.enrol(), await town.enrol()];
  const phones = [];
  for (const tenant of [ann, ben, cy]) {
    await tenant.rentsFrom(landlord, "Rent", 50n);
    const phone = await tenant.phone();
    await phone.submit({ "To account": landlord.number, Credits: "50", Reference: "Rent" }, "Review");
    await phone.press("Pay now");
    await phone.saved();
    phones.push(phone);
  }
  const [anns, bens, cys] = phones as [Person, Person, Person];
  const landlords = await landlord.phone();
  const ahead = await town.network.skipDays(DAYS_TO_THE_NEXT_TENTH);
  const rent = { payer: ann.account, name: "Rent", recipient: landlord.account, amount: 50n, month: thisMonth() + 1n };
  const bounced = await landlord.act({ kind: "collect", ...rent });
  expect(bounced.receipt.inclusion.outcome.verdict).toBe("payer short");
  await ben.does({ kind: "transfer", recipient: ann.account, amount: 50n });
  for (const phone of [...phones, landlords]) await phone.returnAfter(ahead);

  const month = anns.page.getByRole("list", { name: "You owe" });
  await month.getByText("What you can do").click();
  await month.getByRole("button", { name: "Pay it" }).click();
  await landlords.submit({ "How much": "50", "What for": "Rent" }, "Make a request");
  await bens.paste(await landlords.link("Your request's link"));
  await cys.submit({ "To account": landlord.number, Credits: "50", Reference: "Rent" }, "Review");
  for (const phone of phones) {
    await expect(phone.dialog).toContainText(`“Rent” for ${NEXT_MONTH}`);
    await expect(phone.dialog.locator(".notice")).toHaveCount(0);
    await phone.press("Pay now");
    await phone.saved();
    await expect(phone.mandates).toContainText(`Paid for ${NEXT_MONTH}`);
  }
});
