/** What a stranger can do with a link, a code or a stolen key. */
import { expect } from "@playwright/test";
import {
  accountName,
  attestName,
  formatLink,
  inviteMember,
  isNameOf,
  keyCode,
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

test("a newcomer is not caught in an account that another co-op has opened for their code", async ({
  browser,
  network,
}) => {
  const client = network.client();
  const operators = (await client.read(queries.governance())).value?.operators;
  const key = SigningKey.generate();
  const appointed = await network
    .member("operator3", operators?.[3]?.account)
    .act({ kind: "appointSteward", newKey: await provePossession(key) });
  const stranger = new Member(client, appointed.receipt.inclusion.outcome.created as bigint, key);

  const dana = await Person.arrive(browser, network);
  await dana.makeKey();
  const newKey = parseKeyCode(await dana.page.getByTestId("enrolment-code").innerText());
  // A wrong number has a way back that keeps the key.
  await dana.unfold("I know my account number");
  await dana.submit({ "Your account": "1-95" }, "Open my account");
  await dana.press("Ask to be enrolled instead");
  await expect(dana.page.getByTestId("enrolment-code")).toHaveText(keyCode(newKey));
  // Nor does it keep the page from finding an account.
  await dana.unfold("I know my account number");
  await dana.submit({ "Your account": "1-95" }, "Open my account");
  await expect(dana.page.getByTestId("device")).toBeVisible();
  // Co-op 3's node sees the true steward's action before it is ordered, and puts its own ahead.
  await stranger.act({ kind: "enrol", newKey });
  const enrolled = await network.member("steward").act({ kind: "enrol", newKey });
  const own = accountName(enrolled.receipt.inclusion.outcome.created as bigint);
  await network.commons("pay", own, "500", "--as", "alice");

  await expect(dana.card("Is this the right number?")).toContainText("Co-op 3 has opened");
  await dana.unfold("Open another account that has this key");
  await dana.submit({ "The number from your steward": own }, "Open it");
  await expect(dana.balance).toHaveText("500 credits");
  await expect(dana.page.getByTestId("account")).toHaveText(own);
  await expect(dana.card("Is this the right number?")).toBeHidden();
});
