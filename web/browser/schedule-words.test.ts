/** A schedule that moves money says so before, and shows its receipt after. */
import { expect } from "@playwright/test";
import { test as alone } from "./network.ts";
import type { Person } from "./person.ts";
import { type Resident, Town, test } from "./town.ts";

const dayAfter = (days: number) => new Date(Date.now() + days * 86_400_000).toISOString().slice(0, 10);
const scheduled = (phone: Person) => phone.page.getByRole("list", { name: "Scheduled" });

async function review(phone: Person, other: Resident, name: string, terms: Record<string, string>) {
  if (await phone.page.getByLabel("The other account").isHidden())
    await phone.unfold("Schedule a payment, a swap or a deposit");
  await phone.submit(
    { "The other account": other.number, "The schedule's name": name, ...terms },
    "Review the schedule",
  );
}

test("a schedule without a day says that it is paid at once, and then shows its receipt", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const anns = await ann.phone();
  await review(anns, ben, "Flour", { "You pay them": "70" });
  await expect.soft(anns.dialog).toContainText("It is paid at once, and cannot be taken back.");
  await expect.soft(anns.dialog).not.toContainText("cancel it");
  await anns.confirm();
  await expect(anns.log).toContainText("Saved: Send 1 row of the schedule “Flour”");
  await expect(anns.balance).toHaveText("930 credits");
  await expect(await anns.check(await anns.download(/Download receipt/, "last"))).toContainText("Flour");
});

test("a long list is proposed, approved and sent by one confirmation, and says when it is done", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const anns = await ann.phone();
  await anns.unfold("Schedule a sheet");
  const rows = Array.from({ length: 300 }, (_, row) => `#${ben.number},1,Day ${row}\n`);
  const buffer = Buffer.from(`account,credits,reference\n${rows.join("")}`);
  await anns.page.getByLabel("The schedule's rows").setInputFiles({ name: "days.csv", mimeType: "text/csv", buffer });
  await anns.page.locator("details[open]").getByLabel("The schedule's name").fill("Days");
  await anns.press("Review the sheet");
  await anns.confirm();
  await expect(anns.log).toContainText("Saved: Send the schedule “Days”");
  await expect(anns.balance).toHaveText("700 credits");
});

test("a swap names who has yet to approve it, and its last approval shows the receipt", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  await review(anns, ben, "Swap", { "You pay them": "30", "They pay you": "10" });
  await anns.confirm();
  await expect(scheduled(anns)).toContainText(`It also needs the approval of ${ben.number}`);
  await expect(anns.log).toContainText("Not sent yet");
  await anns.look("half-approved");

  await bens.press("Review it");
  await expect(bens.dialog).toContainText("If yours is the last approval that it needs, it is paid at once");
  await bens.confirm();
  await expect(bens.log).toContainText("Saved: Send 2 rows");
  await expect(bens.balance).toHaveText("1,020 credits");
});

test("a swap that bounces names who has too little, and makes nobody a debtor or a tenant", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol(5n)];
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  await review(anns, ben, "Swap", { "You pay them": "30", "They pay you": "10" });
  await anns.confirm();
  await bens.press("Review it");
  await bens.confirm();
  await expect.poll(async () => (await ben.state())?.mandates.length).toBe(1);
  const send = async () => {
    await scheduled(anns)
      .getByRole("button", { name: /send it/i })
      .click();
    await anns.confirm();
  };
  await send();
  await expect(anns.page.getByRole("main")).toContainText(
    `${ben.number} has too few credits. It stays scheduled, and nothing is owed.`,
  );

  await town.steward.act({ kind: "transfer", recipient: ben.account, amount: 5n });
  await send();
  await expect(anns.balance).toHaveText("980 credits");
  await anns.page.reload();
  await expect(anns.statement.first()).toContainText(ben.number);
  await anns.look("swapped");
  await expect(anns.page.getByText("Who pays you")).toBeHidden();
});

test("an officer's approval of a schedule is a vote, until the last one pays it", async ({ town }) => {
  const [treasury, ann, bob] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const [anns, bobs] = [await ann.phone(), await bob.phone()];
  await anns.page.evaluate((account) => location.assign(`#keys/${account}`), String(treasury.account));
  await expect(anns.card(`Treasury ${treasury.number}`)).toBeVisible();
  await review(anns, bob, "Wages", { "You pay them": "70" });
  await anns.confirm();
  await expect(anns.log).toContainText(/Vote counted: For .*: approve 70 credits/);
  await bobs.card("Waiting for you").getByText("1 schedule to approve").click();
  await bobs.press("Review it");
  await bobs.confirm();
  await expect(bobs.log).toContainText("Saved: Send 1 row");
  await expect(anns.log).toContainText("Vote ended");
});

alone("wages that are due and a deposit that has lapsed wait on the Account tab", async ({ network, browser }) => {
  const town = new Town(network, browser);
  const [ann, ben] = [await town.enrol(100n), await town.enrol(0n)];
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  await review(anns, ben, "Deposit", { "You pay them": "40", "Held through": dayAfter(2) });
  await anns.confirm();
  await expect(anns.balance).toHaveText("60 credits");
  await review(anns, ben, "Wages", { "You pay them": "25", "Not before": dayAfter(2) });
  await anns.confirm();
  await expect(scheduled(anns)).toContainText("Approved.");
  const ahead = await network.skipDays(5);
  for (const phone of [anns, bens]) await phone.returnAfter(ahead);

  await anns.card("Waiting for you").getByText("1 schedule due and not sent").click();
  await anns.card("Waiting for you").getByRole("button", { name: "Send it" }).click();
  await expect(anns.dialog).toContainText("It is paid at once, and cannot be taken back.");
  await anns.confirm();
  await anns.saved();
  await bens.card("Waiting for you").getByText("1 lapsed deposit to return").click();
  await bens.card("Waiting for you").getByRole("button", { name: "Return it" }).click();
  await bens.confirm();
  await bens.saved();
  await expect(anns.balance).toHaveText("75 credits");
});

test("a schedule that gets no answer says that it waits, also after a reload", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const anns = await ann.phone({ serviceWorkers: "block" });
  await review(anns, ben, "Stalled", { "You pay them": "70" });
  await expect(anns.dialog).toBeVisible();
  await anns.page.route(/v1\/batch/, (route) =>
    route.request().postDataBuffer()?.includes("Stalled") ? route.abort() : route.continue(),
  );
  await anns.confirm();
  await expect(anns.log).toContainText("Waiting: Propose 1 row of the schedule “Stalled”");
  await expect(anns.dialog).toBeHidden();
  await anns.page.reload();
  await expect(anns.log).toContainText("Waiting: Propose 1 row");

  await anns.page.unrouteAll();
  await anns.saved();
  await expect(anns.card("Waiting for you")).toContainText("1 schedule to approve");
  await expect(anns.balance).toHaveText("1,000 credits");
});
