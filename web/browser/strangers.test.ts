/** What a stranger can do with a link, a code or a stolen key. */
import { expect } from "@playwright/test";
import {
  accountName,
  attestName,
  formatLink,
  inviteMember,
  isNameOf,
  Member,
  parseKeyCode,
  provePossession,
  queries,
  SigningKey,
} from "../src/index.ts";
import { PAGE_ON_DISK, test } from "./network.ts";
import { Person } from "./person.ts";

test("a stranger's link and a stolen key get nothing believed", async ({ browser, network }) => {
  const steward = network.member("steward");
  await test.step("an invitation to another network, behind the co-op's own address", async () => {
    const foreign = { ...(await inviteMember(steward, "Dana", network.urls)), network: new Uint8Array(32).fill(0xab) };
    const dana = await Person.follow(browser, formatLink(`${network.urls[0]}/`, foreign), {});
    await expect(dana.page.getByRole("alert")).toContainText("another network");
    await expect(dana.page.getByRole("button", { name: "Join" })).toBeHidden();
    // A page on a disk has no host to ask.
    const eve = await Person.follow(browser, formatLink(PAGE_ON_DISK, foreign), {});
    await expect(eve.page.locator("main")).toContainText("ab".repeat(32));
  });

  await test.step("a steward's key that is stopped vouches for no name", async () => {
    const card = await attestName(steward, 2n, "Landlord");
    expect(await isNameOf(steward.client, 2n, card)).toBe(true);
    const laptop = SigningKey.generate();
    const newKey = await provePossession(laptop, steward.account);
    await steward.act({ kind: "addKey", newKey });
    await new Member(steward.client, steward.account, laptop).act({
      kind: "recover",
      account: steward.account,
      newKey,
    });
    expect(await isNameOf(steward.client, 2n, card)).toBe(false);
  });
});
