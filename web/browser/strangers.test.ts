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
  // LINK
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
