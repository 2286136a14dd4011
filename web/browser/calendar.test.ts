/** A member's days and months are the same ones on the screen, in files and for the rent. */
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { test } from "./network.ts";
import { Town } from "./town.ts";

const YEAR = new Date().getFullYear() + 1;
const JANUARY = BigInt(12 * (YEAR - 1970));
const LATE_ON_THE_31ST = Date.parse(`${YEAR}-01-31T23:30:00-08:00`);

test.use({ foundedAt: LATE_ON_THE_31ST });

test("late on 31 January in Los Angeles the rent is January's, and so is the statement", async ({
  browser,
  network,
}) => {
  const town = new Town(network, browser);
  const [tenant, landlord] = [await town.enrol(400n), await town.enrol(0n)];
  await tenant.rentsFrom(landlord, "Rent", 300n, JANUARY);
  const phone = await landlord.phone({ timezoneId: "America/Los_Angeles" });
  await phone.returnAfter(network.aheadMillis);

  await phone.collect(tenant.number);
  await phone.saved();
  await network.settle();
  expect.soft((await tenant.state())?.mandates).toMatchObject([{ nextMonth: JANUARY + 1n }]);
  await expect(phone.statement).toHaveText([new RegExp(`31 Jan ${YEAR}, 23:`)]);

  for (const [first, last] of [
    [`${YEAR}-01`, `${YEAR}-01`],
    [`${YEAR}-01-31`, `${YEAR}-01-31`],
  ] as const) {
    await phone.unfold("Any period, and files");
    await phone.submit({ "First day": first, "Last day": last }, "Show this period");
    await expect.soft(phone.page.getByTestId("balances")).toContainText(/, 00:00, and closes.*after 1 payment/);
    expect
      .soft(readFileSync(await phone.download("Save as CSV"), "utf8"))
      .toMatch(/-01-31T23:\d\d:\d\d-08:00,received/);
    await phone.press("Back to the newest");
  }

  await test.step("nor is a payment by hand taken for February's", async () => {
    await landlord.rentsFrom(tenant, "Garage", 50n, JANUARY + 1n);
    await phone.submit({ "To account": tenant.number, Credits: "50", Reference: "garage" }, "Review");
    await expect(phone.dialog.getByLabel(`“Garage” for Feb ${YEAR}`)).not.toBeChecked();
    await expect(phone.dialog.getByLabel("Something else")).toBeDisabled();
  });
});
