/** A swap, a deposit, and a payment on a date. */
import { expect } from "@playwright/test";
import { test } from "./town.ts";

const [CARD, NEW] = ["On a date, together, or held", "Schedule a payment, a swap or a deposit"];

test("both sides of a swap happen with the last approval, and a deposit is held and comes back", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const [anns, bens] = [await ann.phone(), await ben.phone()];
  const balances = async () => {
    await town.network.settle();
    return [(await ann.state())?.balance, (await ben.state())?.balance];
  };
  const schedule = async (fields: Record<string, string>) => {
    await anns.submit({ "The other account": ben.number, ...fields }, "Review the schedule");
    await anns.look("schedule");
    await anns.confirm();
  };
  await anns.card(CARD).getByText(NEW).click();

  await schedule({ "You pay them": "300", "They pay you": "100", "The schedule's name": "Swap" });
  await expect(anns.page.getByRole("list", { name: "Scheduled" })).toContainText(
    `Your side has approved it. It also needs the approval of ${ben.number}`,
  );
  expect(await balances()).toEqual([1000n, 1000n]);
  await bens.press("Review it");
  await expect(bens.dialog).toContainText("happen together, or not at all");
  await bens.confirm();
  await expect.poll(balances).toEqual([800n, 1200n]);

  const held = { "Held through": "2099-12-31", "Its arbiter": ben.number };
  await schedule({ "You pay them": "600", "The schedule's name": "Deposit", ...held });
  await expect(anns.page.getByRole("list", { name: "Held" })).toContainText("600 credits");
  await expect(anns.card(CARD).getByRole("button", { name: "Return it" })).toHaveCount(0);
  expect(await balances()).toEqual([200n, 1200n]);
  await bens.submit({ "To its recipient": "50" }, "Release it");
  await bens.confirm();
  await expect(bens.page.getByRole("list", { name: "Held" })).toContainText("550 credits");
  await bens.look("held");
  await bens.press("Return it");
  await bens.confirm();
  await expect.poll(balances).toEqual([750n, 1250n]);
  await expect(anns.page.locator("body")).toContainText("Deposit (returned)");

  await schedule({ "You pay them": "5", "The schedule's name": "Later", "Not before": "2099-02-01" });
  await expect(anns.page.getByRole("list", { name: "Scheduled" })).toContainText("from 01 Feb 2099. Approved.");
  await anns.press("Cancel the schedule");
  await anns.confirm();
  await expect(anns.page.getByRole("list", { name: "Scheduled" })).toHaveCount(0);
  expect(await balances()).toEqual([750n, 1250n]);
});
