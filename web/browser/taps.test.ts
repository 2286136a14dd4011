/** Nothing that cannot be undone follows from one tap, or from two in one place. */
import { expect, type Locator } from "@playwright/test";
import { attestName, formatLink, salted } from "../src/index.ts";
import type { Person } from "./person.ts";
import { test } from "./town.ts";

/** With the button's middle at that height of the screen. */
async function tapTwice({ page }: Person, button: Locator, y: number, between: () => Promise<unknown>): Promise<void> {
  const x = await button.evaluate((element, height) => {
    document.body.style.paddingBlock = "100vh";
    const box = element.getBoundingClientRect();
    scrollBy(0, box.top + box.height / 2 - height);
    return box.left + box.width / 2;
  }, y);
  await page.touchscreen.tap(x, y);
  await between();
  await page.touchscreen.tap(x, y);
}

test("two taps on Review only show the confirmation, wherever they fall and however slow the second is", async ({
  town,
}) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const phone = await ann.phone();
  const { page, dialog } = phone;
  await page.getByLabel("To account").fill(ben.number);
  await page.getByLabel("Credits", { exact: true }).fill("10");
  const review = page.getByRole("button", { name: "Review", exact: true });
  const quickly = () => page.waitForTimeout(200);
  const slowly = () => dialog.getByRole("button", { name: "Pay now" }).click({ trial: true });

  for (const [y, between] of [
    [400, quickly] as const,
    ...[420, 460, 500, 540, 580, 700].map((y) => [y, slowly] as const),
  ]) {
    await tapTwice(phone, review, y, between);
    await phone.press("Cancel");
    await expect(phone.log).toBeEmpty();
  }

  await review.press("Enter");
  await slowly();
  await page.keyboard.press("Enter");
  await page.keyboard.press("Escape");
  await expect(dialog).toBeHidden();
  await phone.press("Review");
  await phone.confirm();
  await phone.saved();
  await expect(phone.statement).toHaveText([/−10/, /\+1,000/]);
  await expect(phone.balance).toHaveText("990 credits");
});

test("two taps on Stop it stop one monthly payment, after a confirmation", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  for (const name of ["Gym", "Rent"]) await ann.rentsFrom(ben, name, 10n);
  const phone = await ann.phone();
  await tapTwice(phone, phone.page.getByRole("button", { name: "Stop it" }).first(), 420, () =>
    phone.page.waitForTimeout(800),
  );
  await expect(phone.mandates).toHaveCount(2);
  await expect(phone.dialog).toContainText(/Stop “Gym”\?.*at once/);

  await phone.confirm();
  await phone.saved();
  await expect(phone.mandates).toHaveText([/Rent/]);
});

test("removing a banned account does not lift its ban", async ({ town }) => {
  const [admin, spammer] = [await town.enrol(), await town.enrol()];
  const space = await admin.does({ kind: "createSpace", name: "Garden", open: true });
  await admin.does({ kind: "expel", space, member: spammer.account, bans: true });
  const phone = await admin.phone();
  await phone.visitSpace(Number(space));
  await phone.unfold("Invitations, bans and roles");

  await phone.submit({ "Account to remove": spammer.number }, "Remove");
  await expect(phone.page.getByText(/stays banned|Saved/)).toBeVisible();
  expect((await spammer.act({ kind: "join", space })).receipt.inclusion.outcome.verdict).toBe("banned");

  await phone.press("Lift");
  await phone.confirm();
  await phone.saved();
  await spammer.does({ kind: "join", space });
});

test("what was typed outlasts a change of tab, and things are found by the names that people use", async ({ town }) => {
  const [ann, ben] = [await town.enrol(), await town.enrol()];
  const space = await ben.does({ kind: "createSpace", name: `Café ${ben.number}`, open: true });
  await Promise.all(
    Array.from({ length: 20 }, () => ben.act({ kind: "post", space, body: salted(Buffer.from("Soup")) })),
  );
  await ann.does({ kind: "transfer", recipient: ben.account, amount: 4n, reference: "Crêpes" });
  const phone = await ann.phone();
  const { page } = phone;
  await page.getByLabel("To account").fill("12-");

  const card = await attestName(town.steward, ben.account, "Ben Ito");
  const networkTag = ann.client.verifier.network.slice(0, 4);
  await phone.paste(formatLink("", { kind: "pay", networkTag, account: ben.account, card, amount: 0n }));
  await phone.press("Keep this name");
  await phone.open("Spaces");
  await phone.submit({ "Its name or number": `cafe ${ben.number}` }, "Look");
  await phone.open(`Café ${ben.number}`);
  await expect(phone.posts.getByRole("listitem").filter({ hasText: "Ben Ito" })).toHaveCount(20);
  await page.evaluate(() => scrollTo(0, 0));
  await expect(page.getByRole("button", { name: "Join" })).toBeInViewport();
  await phone.look("busy-space");

  await phone.open("Account");
  await expect(page.getByLabel("To account")).toHaveValue("12-");
  await expect(phone.statement).toHaveCount(2);
  await page.getByRole("searchbox").fill("ito crepes");
  await expect(phone.statement).toHaveText([/To Ben Ito.*Crêpes/]);
});
