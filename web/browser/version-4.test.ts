/** What version 4's page has stored, opened by today's after the network has moved. */
import { expect } from "@playwright/test";
import { returning } from "./storage.ts";

const test = returning(4, Date.parse("2027-01-11T18:00Z"));

test("what version 4's page has stored still opens, and each unsent action is settled once", async ({ alice }) => {
  for (const done of ["Pay 300 credits to 2-92 for “Sealed”", "“Eggs”", "“Roof”"])
    await expect(alice.log.locator(".errand", { hasText: done })).toContainText("Saved");
  await expect(alice.balance).toHaveText("648 credits");
  await expect(alice.statement.filter({ hasText: "Bread" })).toHaveCount(1);
  await alice.visitSpace(1);
  await expect(alice.posts).toContainText("Minutes");
});
