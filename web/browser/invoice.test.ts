/** A treasury's single payments, and the lists that lead its people to it. */
import { expect } from "@playwright/test";
import { test } from "./town.ts";

test("an officer finds the treasury in a list and pays an invoice, and a bookkeeper another", async ({ town }) => {
  const [treasury, ann, bob, clerk] = [await town.enrol(), await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const [anns, bobs] = [await ann.phone(), await bob.phone()];
  for (const officer of [anns, bobs]) {
    await officer.open("Keys");
    await officer.unfold("Who has named you");
    await expect(officer.page.getByLabel("Who has named you")).toContainText(treasury.number);
    await officer.press("Keep in view");
  }

  await anns.unfold("Approve an invoice");
  await anns.submit(
    { "The invoice's number": "No. 7", "Who sent it": clerk.number, "Its sum": "300" },
    "Check the invoice",
  );
  await anns.confirm();
  await expect(anns.log).toContainText(/Vote counted.*only once enough officers have approved/);
  expect((await treasury.state())?.balance).toBe(1_000n);
  await bobs.press("Agree");
  await bobs.confirm();
  await bobs.saved();
  expect((await treasury.state())?.balance).toBe(700n);
  await expect(anns.log).toContainText("Vote ended");
  await expect(anns.log).not.toContainText("only once enough officers");
  await anns.press("Close");

  await anns.unfold("Give a bookkeeper an allowance");
  await anns.submit(
    { "Its purpose": "Supplies", "The bookkeeper": clerk.number, "Monthly limit": "50" },
    "Check the allowance",
  );
  await anns.confirm();
  await expect(bobs.page.getByLabel("Votes")).toContainText("Supplies");
  await bobs.press("Agree");
  await bobs.confirm();
  await bobs.saved();
  const clerks = await clerk.phone();
  await clerks.unfold("As a treasury's bookkeeper");
  await clerks.submit(
    { "The treasury": treasury.number, "The invoice's number": "Flour", "Who sent it": ann.number, "Its sum": "40" },
    "Check the invoice",
  );
  await clerks.confirm();
  await clerks.saved();
  expect((await treasury.state())?.balance).toBe(660n);
});

test("an officer takes back one approval and keeps the others, on the page and by the command", async ({ town }) => {
  const [treasury, ann, bob] = [await town.enrol(), await town.enrol(), await town.enrol()];
  await treasury.names([ann, bob], 0n);
  const terms = { treasury: treasury.account, recipient: bob.account, amount: 5n, made: 0n, left: 0n };
  for (const reference of ["Flour", "Oven", "Salt"]) await ann.act({ kind: "payFrom", ...terms, reference });
  const anns = await ann.phone();
  await anns.open("Keys");
  await anns.submit({ "Of which account": treasury.number }, "Show it");
  const votes = anns.page.getByLabel("Votes").getByRole("listitem");

  await votes.filter({ hasText: "Oven" }).getByRole("button", { name: "Take it back" }).click();
  await expect(anns.dialog).toContainText(/take back your vote to pay 5 credits to .* for “Oven”/);
  await anns.confirm();
  await anns.saved();
  await expect(votes).toHaveText([/Flour/, /Salt/]);
  await anns.look("approvals");

  await town.network.settle();
  await town.network.commons("access", "withdraw", "--only", "Salt", "--for", treasury.number, "--as", ann.keyName);
  await expect(votes).toHaveText([/Flour/]);
});
