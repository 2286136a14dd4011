/**
 * Made the two files beside it, which should never change: a network, and Alice's browser, as version 1 left them.
 * COMMONS=/a/built/checkout/of/b1de3a53/commons npx playwright test --project=capture version-1
 */
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { test } from "../network.ts";
import { Person } from "../person.ts";
import { CENTURY_MILLIS, fileOf, packNetwork, storageOf } from "../storage.ts";

test("capture", async ({ browser, network }) => {
  await network.commons("access", "guardians", "alice", "bob", "--as", "carol");
  const name = await network.commons("link", "name", "bob", "Bob's Bakery", "--as", "steward");
  const alice = await Person.arrive(browser, network, { key: "alice", serviceWorkers: "block" });
  await alice.paste(name.trim());
  await alice.press("Keep this name");
  await alice.pay("1-95", 10);
  await alice.saved();
  await expect(alice.statement).toHaveCount(1);
  await alice.open("Keys");
  await alice.submit({ "Of which account": "2-92" }, "Show it");
  await expect(alice.card(/In your care/)).toBeVisible();
  await alice.open("Account");

  await alice.page.route(/v1\/batch/, (route) =>
    route.request().postDataBuffer()?.includes("unsent") ? route.abort() : route.continue(),
  );
  // With a clock that far ahead, the second never expires.
  for (const [Credits, aheadMillis] of [
    ["20", 0],
    ["300", CENTURY_MILLIS],
  ] as const) {
    await alice.returnAfter(aheadMillis);
    await alice.submit({ "To account": "2-92", Credits, Reference: "unsent" }, "Review");
    await alice.press("Pay now");
    await expect(alice.log).toContainText(`Waiting: Pay ${Credits} credits`);
  }

  writeFileSync(fileOf(1, "storage.json"), await storageOf(alice.page));
  await packNetwork(network, 1);
});
