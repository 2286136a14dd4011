import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { PAGE_ON_DISK, test } from "./network.ts";
import { expectUsable, Person, PHONE } from "./person.ts";

test.describe("with a seat to spare", () => {
  test.use({ seats: 5 });

  test("a vote on a budget says what it would change", async ({ browser, network }) => {
    await network.commons("roster", "budget", "4", "--memory", "200MB", "--as", "operator0");
    const alice = await Person.arrive(browser, network, { key: "alice" });
    await alice.open("Network");
    await expect(alice.page.getByText("Give co-op 4 a new budget: memory 200.0 MB in place of 4.3 GB.")).toBeVisible();
  });

  test("from a file on disk it follows a change of roster, and checks receipts offline", async ({
    browser,
    network,
  }) => {
    const alice = await Person.arrive(browser, network, { from: PAGE_ON_DISK, nodes: network.urls, key: "alice" });
    await network.decide({ kind: "remove", seatId: 4n });
    await alice.pay("1-95", 5);
    await expect(alice.log).toContainText("Saved");
    expect(await network.commons("verify", await alice.download(/Download receipt/))).toContain("of 4 nodes");

    const bobs = join(network.folder, "bobs.receipt");
    await network.commons("pay", "alice", "7", "--as", "bob", "--receipt", bobs);
    await expect(alice.statement).toHaveText([/From 1-95.*\+7/, /To 1-95.*−5/]);
    await network.decide({ kind: "issue", recipient: 0n, amount: 40n });
    await alice.open("Account");
    await expect(alice.statement.first()).toHaveText(/Issued by the co-ops.*\+40/);
    await alice.page.context().setOffline(true);
    await alice.page.reload();
    await expect(await alice.check(bobs)).toContainText(/Valid.*Pay 7 credits to 0-98.*of the 4 nodes/);

    const genuine = readFileSync(bobs);
    const faults = {
      20: "network check failed",
      [genuine.length - 1]: "signature check failed",
      0: "is not a receipt",
    };
    for (const [at, fault] of Object.entries(faults)) {
      const buffer = Buffer.from(genuine.map((byte, index) => (index === Number(at) ? byte ^ 1 : byte)));
      await expect(await alice.check({ name: "tampered", mimeType: "text/plain", buffer })).toContainText(fault);
    }
  });
});

test("the network's page shows an open proposal", async ({ browser, network }) => {
  await network.commons("roster", "issue", "bob", "500", "--as", "operator0");
  const alice = await Person.arrive(browser, network, { key: "alice" });
  await alice.open("Network");
  await expect(alice.page.getByRole("main")).toContainText(/Issue 500 credits to 1-95.*1 of the 3 approvals/);
});

test("on a phone, by keyboard alone, with slips caught before anything is sent", async ({ browser, network }) => {
  const alice = await Person.arrive(browser, network, { key: "alice", ...PHONE });
  const { page } = alice;
  const tabTo = async (name: string) => {
    const target = page.getByRole("textbox", { name }).or(page.getByRole("button", { name }));
    await target.waitFor();
    for (let presses = 0; !(await target.evaluate((element) => element === document.activeElement)); presses++) {
      expect(presses).toBeLessThan(20);
      await page.keyboard.press("Tab");
    }
  };
  const type = async (account: string, credits: string) => {
    await tabTo("To account");
    await page.keyboard.type(account);
    await page.keyboard.press("Tab");
    await page.keyboard.type(`${credits}\n`);
  };
  const slips = [
    ["1-59", "5", "typing mistake"],
    ["1042-76", "5", "no account"],
    ["1-95", "1.5", "whole number"],
    ["1-95", "5000", "only 1,000"],
  ];
  for (const [account = "", credits = "", complaint = ""] of slips) {
    await type(account, credits);
    await expect(page.getByRole("alert")).toContainText(complaint);
  }
  await type("1-95", "5");
  await tabTo("Pay now");
  await page.keyboard.press("Enter");
  await expect(alice.balance).toHaveText("995 credits");

  const landmarks = {
    Account: "To 1-95",
    Spaces: "Town square",
    Keys: "Your devices",
    Check: "Choose a receipt",
    Network: "The graph",
    Settings: "Your key",
  };
  for (const [tab, words] of Object.entries(landmarks)) {
    await page.getByRole("link", { name: tab, exact: true }).press("Enter");
    await expect(page.getByText(words).first()).toBeVisible();
    await expectUsable(page);
  }
});

test("a space is run by its admin, is read live, and shows a hostile post as text", async ({ browser, network }) => {
  const hostile = `<img src=x onerror="document.title='taken'"><script>document.title='taken'</script>\u202E${"W".repeat(500)}`;
  const alice = await Person.arrive(browser, network, { key: "alice", ...PHONE });
  await alice.open("Spaces");
  await alice.page.getByLabel("Who may join").selectOption("Only those invited");
  await alice.submit({ "Its name": "<i>Garden</i>" }, "Start it");
  await alice.confirm();
  await alice.open("<i>Garden</i>");
  await alice.unfold("Invitations, bans and roles");
  await alice.submit({ "Member's account": "0-98" }, "Set role");
  await alice.confirm();
  await expect(alice.log).toContainText(/Refused: Set the role of 0-98.*A space needs an admin/);
  await alice.submit({ "Account to invite": "1-95" }, "Invite");
  // Only the member closes a refusal, since it may come while the next action is being signed.
  await expect(alice.log).toContainText("Saved");
  await expect(alice.log).toContainText("Refused");

  const bob = await Person.arrive(browser, network, { key: "bob" });
  await bob.visitSpace(1);
  await bob.press("Join");
  await bob.submit({ "Write a post": hostile }, "Post");
  await expect(alice.posts).toContainText(hostile);
  await expect(alice.page.locator("main img, main script, main i")).toHaveCount(0);
  await expect(alice.page).toHaveTitle("Commons Ledger");
  await expectUsable(alice.page);

  await alice.page.getByLabel("New role").selectOption("moderator");
  await alice.submit({ "Member's account": "1-95" }, "Set role");
  await alice.confirm();
  await expect(bob.page.getByTestId("role")).toHaveText("moderator");
  await bob.press("Erase");
  await bob.confirm();
  await expect(bob.posts).toContainText("Erased.");

  await alice.press("Leave");
  await alice.confirm();
  await expect(alice.log).toContainText("Saved: Leave");
  await bob.unfold("Invitations, bans and roles");
  await bob.page.getByLabel("New role").selectOption("admin");
  await bob.submit({ "Member's account": "1-95" }, "Set role");
  await bob.confirm();
  await expect(bob.page.getByTestId("role")).toHaveText("admin");
});
