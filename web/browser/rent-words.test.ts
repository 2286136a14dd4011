/** What the page says of a rent agrees with what is owed of it. */
import { expect } from "@playwright/test";
import { dayWords } from "../page/rent-words.ts";
import { monthWords } from "../page/words.ts";
import { changeRent, LAST_DAY, paymentOf } from "../src/index.ts";
import { firstDayOf } from "../src/rent.ts";
import { test as alone } from "./network.ts";
import type { Person } from "./person.ts";
import { type Resident, Town, test, thisMonth } from "./town.ts";

const [NOW, NEXT] = [thisMonth(), thisMonth() + 1n];
const DAYS = firstDayOf(NEXT) - firstDayOf(NOW);
const written = (day: bigint) => new Date(Number(day) * 86_400_000).toISOString().slice(0, 10);
const payers = (landlords: Person) => landlords.page.getByRole("list", { name: "Who pays you" }).getByRole("listitem");

async function lets(
  landlord: Resident,
  tenant: Resident,
  amount: bigint,
  firstDay = firstDayOf(NOW),
  lastDay = LAST_DAY,
) {
  const terms = { name: "Rent", amount, firstDay, lastDay };
  await landlord.does(changeRent(landlord.account, "offer", { ...terms, party: tenant.account }));
  await tenant.does(changeRent(tenant.account, "accept", { ...terms, party: landlord.account }));
}

const pays = (tenant: Resident, landlord: Resident, month: bigint, amount: bigint) =>
  tenant.does(
    paymentOf(tenant.account, { kind: "month", creditor: landlord.account, name: "Rent", month }, 0n, amount),
  );

test("a month that is paid ahead, wholly or in part, hides none that is owed", async ({ town }) => {
  const [ann, ben, cy, landlord] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await lets(landlord, ann, 300n);
  await pays(ann, landlord, NOW, 300n);
  await pays(ann, landlord, NEXT, 100n);
  await lets(landlord, ben, 600n, firstDayOf(NOW) + 15n);
  await pays(ben, landlord, NEXT, 600n);
  await cy.rentsFrom(landlord, "Rent", 40n);
  await pays(cy, landlord, NEXT, 40n);
  const words = `Not paid for ${monthWords(NOW)}: ${(600n * (DAYS - 15n)) / DAYS} credits left. ${monthWords(NEXT)} is paid.`;

  const landlords = await landlord.phone();
  await expect(payers(landlords)).toContainText([words, `Paid for ${monthWords(NOW)}.`]);
  await expect(landlords.page.getByRole("list", { name: "New monthly payments" })).toContainText(
    `Not paid for ${monthWords(NOW)}: 40 credits left.`,
  );
  await landlords.look("owed-beside-ahead");
  await expect((await ann.phone()).mandates).toContainText(`Paid for ${monthWords(NOW)}.`);
  const bens = await ben.phone();
  await expect(bens.mandates).toContainText(words);
  await bens.press("Pay this month's");
  await bens.confirm();
  await bens.saved();
  await expect(bens.mandates).toContainText(`Paid ahead, through ${monthWords(NEXT)}.`);
});

alone("a rent that has ended is owed only through its last day", async ({ network, browser }) => {
  const town = new Town(network, browser);
  const [ann, landlord] = [await town.enrol(100n), await town.enrol(0n)];
  const lastDay = firstDayOf(NOW) + 9n;
  await lets(landlord, ann, 100n, firstDayOf(NOW), lastDay);
  const [anns, landlords] = [await ann.phone(), await landlord.phone()];
  const ahead = await network.skipDays(Number(firstDayOf(NEXT)) + 14 - Math.floor(Date.now() / 86_400_000));
  for (const phone of [anns, landlords]) await phone.returnAfter(ahead);

  const words = `Not paid for ${monthWords(NOW)}: ${1000n / DAYS} credits left. Its last day was ${dayWords(lastDay)}.`;
  await expect(anns.mandates).toContainText(words);
  await expect(payers(landlords)).toContainText(words);
  await anns.press(`Pay ${monthWords(NOW)}`);
  await anns.confirm();
  await anns.saved();
  await expect(anns.balance).toHaveText(`${100n - 1000n / DAYS} credits`);
});

test("a new amount is shown with its day, and a tenant who stops the collection with what they owe", async ({
  town,
}) => {
  const [ann, ben, landlord] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await lets(landlord, ann, 600n);
  await pays(ann, landlord, NOW, 600n);
  await landlord.does(
    changeRent(landlord.account, "amend", {
      party: ann.account,
      name: "Rent",
      amount: 550n,
      firstDay: firstDayOf(NEXT),
    }),
  );
  await lets(landlord, ben, 31n);
  await ben.votes({ kind: "cancel", name: "Rent" });

  const landlords = await landlord.phone();
  await expect(payers(landlords)).toContainText([
    `Not paid for ${monthWords(NOW)}: 31 credits left.`,
    `“Rent”. Paid for ${monthWords(NOW)}. It is 550 credits a month from ${dayWords(firstDayOf(NEXT))}.`,
  ]);
  await expect(payers(landlords).getByRole("button", { name: "Hide" })).toHaveCount(0);
});

test("an acceptance names what can be collected, and nothing is overdue before the rent begins", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  const terms = { party: ann.account, name: "Rent", amount: 10n * DAYS, firstDay: firstDayOf(NEXT) - 1n };
  await landlord.does(changeRent(landlord.account, "offer", terms));
  await landlord.does(changeRent(landlord.account, "offer", { ...terms, name: "Shed" }));
  const anns = await ann.phone();
  const waiting = anns.card("Waiting for you");
  await waiting.getByText("2 offers of a rent").click();
  await waiting.getByRole("button", { name: "Accept the rent" }).first().click();
  await expect
    .soft(anns.dialog)
    .toContainText(`They can collect 10 credits at once, for its days in ${monthWords(NOW)}.`);
  await anns.confirm();
  await anns.saved();
  await anns.page.reload();
  await expect(waiting).toContainText("1 offer of a rent");
  await expect(waiting).not.toContainText("overdue");
});

test("an end names the month that it leaves as it was", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await lets(landlord, ann, 600n);
  await pays(ann, landlord, NEXT, 600n);
  const landlords = await landlord.phone();
  await landlords.unfold("Your rent roll (1)");
  await landlords.card("Rents").getByText("What you can do").click();
  await landlords.submit({ "Their last day": written(firstDayOf(NOW) + 4n) }, "End the rent");
  await expect(landlords.dialog).toContainText(
    `${ann.number} still owes 600 credits of “Rent” for ${monthWords(NOW)}.`,
  );
  await landlords.look("fixed-month");
  await landlords.confirm();
  await landlords.saved();
  await expect(landlords.page.getByRole("list", { name: "Owed to you" })).toContainText("600 credits left");
});

test("a sheet of rents ends with a notice, and an officer hears of the limit on approvals", async ({ town }) => {
  const [treasury, ann, bob] = [await town.enrol(), await town.enrol(), await town.enrol()];
  const tenants: Resident[] = [];
  for (let count = 0; count < 5; count++) tenants.push(await town.enrol(0n));
  for (const tenant of tenants) await lets(treasury, tenant, 30n);
  await treasury.names([ann, bob], 0n);
  const anns = await ann.phone();
  await anns.page.evaluate((account) => location.assign(`#keys/${account}`), String(treasury.account));
  await anns.unfold("Set rents from a sheet");
  const send = async (rent: number, deed: string, name: string) => {
    const buffer = Buffer.from(`account,rent\n${tenants.map(({ number }) => `#${number},${rent}\n`).join("")}`);
    await anns.page.getByLabel("The rent roll").setInputFiles({ name: "roll.csv", mimeType: "text/csv", buffer });
    await anns.page.getByLabel("The sheet", { exact: true }).selectOption(deed);
    await anns.submit({ "The rent's name": name, "Its first day": written(firstDayOf(NEXT)) }, "Review the rents");
    await anns.confirm();
  };

  await send(5, "Offers new rents", "Shed");
  await expect.soft(anns.log).toContainText("Saved: Offer 5 rents, of 25 credits a month in all");
  await send(20, "Changes running rents", "Rent");
  await expect(anns.dialog).toContainText("You have 4 approvals open, which is as many as an officer can.");
});

test("a second landlord's rent of the same name is refused with its remedy", async ({ town }) => {
  const [ann, first, second] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await lets(first, ann, 30n);
  await second.does(
    changeRent(second.account, "offer", { party: ann.account, name: "rent", amount: 9n, firstDay: firstDayOf(NEXT) }),
  );
  const anns = await ann.phone();
  await anns.card("Waiting for you").getByText("1 offer of a rent").click();
  await anns.press("Accept the rent");
  await expect(anns.card("Waiting for you")).toContainText("Ask the landlord to offer the rent under another name.");
});

test("a raise or an end of one's rent is the first thing on the Account tab", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await lets(landlord, ann, 30n);
  const lastDay = firstDayOf(NEXT) + 9n;
  await landlord.does(changeRent(landlord.account, "end", { party: ann.account, name: "Rent", lastDay }));
  const waiting = (await ann.phone()).card("Waiting for you");
  await waiting.getByText("1 rent about to change or end").click();
  await expect(waiting).toContainText(`last day ${dayWords(lastDay)}`);
});

test("a rent whose last month is paid still shows its last day", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  const lastDay = firstDayOf(NEXT) - 1n;
  await lets(landlord, ann, 30n, firstDayOf(NOW), lastDay);
  await pays(ann, landlord, NOW, 30n);
  const anns = await ann.phone();
  await expect(anns.statement.first()).toContainText("Rent");

  test.fail(true, "v5-page-12: the ledger keeps no terms of a rent whose months are all settled");
  await expect(anns.page.getByRole("main")).toContainText(dayWords(lastDay), { timeout: 5_000 });
});

test("closing an account names the rent that goes on, and the deposit", async ({ town }) => {
  const [ann, landlord] = [await town.enrol(), await town.enrol()];
  await lets(landlord, ann, 30n);
  const anns = await ann.phone();
  await anns.unfold("Schedule a payment, a swap or a deposit");
  const deposit = { "You pay them": "90", "The schedule's name": "Deposit", "Held through": "2099-12-31" };
  await anns.submit({ "The other account": landlord.number, ...deposit }, "Review the schedule");
  await anns.confirm();
  await expect(anns.balance).toHaveText("910 credits");
  await town.network.settle();
  await ann.votes({ kind: "grant", mandate: { kind: "departure", key: ann.key.publicKey, coop: undefined } });

  await anns.open("Settings");
  await anns.press("Close it now");
  await expect(anns.dialog).toContainText(`The rent “Rent” to ${landlord.number} goes on`);
  await expect(anns.dialog).toContainText("for “Deposit” stays held through 31 Dec 2099");
  await expect(anns.dialog).not.toContainText("monthly payments");
  await anns.look("closing");
});
