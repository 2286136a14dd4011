import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { Client, Member, parseKeyFile, provePossession, SigningKey, statement } from "../src/index.ts";
import { test } from "./network.ts";
import { expectUsable, Person, PHONE } from "./person.ts";

test.use({ isPrivate: true });

test("a reference is sealed, proved, passed on and erased, between the page and the command", async ({
  browser,
  network,
}, info) => {
  const alice = await Person.arrive(browser, network, { key: "alice", ...PHONE });
  await alice.submit({ "To account": "1-95", Credits: "5", Reference: "Clinic" }, "Review");
  await expect(alice.dialog).toContainText("Only you and they can read that");
  await alice.press("Pay now");
  await expect(alice.log).toContainText("Saved: Pay 5 credits to 1-95 for “Clinic”");
  expect(await network.commons("statement", "bob")).toContain(",Clinic,");
  const seenBy = async (client: Client, account = 1n) =>
    (await statement(client, account)).rows.map(({ line }) => line.reference);
  expect(await seenBy(network.client())).toEqual([expect.stringMatching(/^sealed:/)]);

  await network.commons("pay", "bob", "7", "--reference", "Two loaves", "--as", "alice");
  await expect(alice.statement.first()).toContainText("Two loaves");
  await alice.submit({ "To account": "1-95", Credits: "7", Reference: "two LOAVES" }, "Review");
  await expect(alice.dialog).toContainText("You have paid the very same already");
  await alice.press("Cancel");
  await expectUsable(alice.page);

  expect(await network.commons("verify", await alice.download("Download receipt 2"))).toContain('for "Two loaves"');
  await alice.unfold("Any period, and files");
  await alice.press("Show this period");
  const [csv, proof] = [await alice.download("Save as CSV"), await alice.download("Save its proof")];
  await network.commons("verify", csv, "--proof", proof);
  await alice.press("Back to the newest");

  await alice.open("Keys");
  await alice.press("Download a spare key");
  await alice.press("Make it");
  const spare = parseKeyFile(readFileSync(await alice.saveKeyFile(), "utf8"));
  const onTheSpare = new Client({ network: network.id, nodes: network.urls }).readAs(0n, spare.key);
  await expect.poll(() => seenBy(onTheSpare, 0n)).toContain("Clinic");
  await alice.page.goto(String(network.urls[0]));

  const phone = SigningKey.generate();
  await network.member("bob").act({ kind: "recover", account: 1n, newKey: await provePossession(phone, 1n) });
  await network.settle();
  const { client } = new Member(new Client({ network: network.id, nodes: network.urls }), 1n, phone);
  expect(await seenBy(client)).not.toContain("Clinic");
  await alice.statement.last().getByText("Sealed", { exact: true }).click();
  await alice.press("Share again");
  await alice.press("Share them");
  await expect.poll(() => seenBy(client)).toEqual(["", "Two loaves", "Clinic"]);

  await network.commons("outcome", "1", "--receipt", info.outputPath("kept.receipt"));
  await alice.press("Erase");
  await alice.press("Erase it");
  await expect(alice.statement.last()).toContainText("has been erased");
  await expect.poll(() => seenBy(client)).not.toContain("Clinic");

  await alice.page.getByLabel("Do not seal it").check();
  await alice.submit({ "To account": "1-95", Credits: "2", Reference: "Order 9" }, "Review");
  await expect(alice.dialog).toContainText("Operators can read that");
  await alice.press("Pay now");
  await expect.poll(() => seenBy(network.client())).toContain("Order 9");

  await alice.check(info.outputPath("kept.receipt"));
  await expect(alice.card("Check a receipt")).toContainText("for “Clinic”");
});
