/**
 * Made the two files beside it, which should never change: a network and Alice's browser, as version 4 left them. It needs a built
 * checkout of 76a84ced6.
 * COMMONS=/that/checkout/commons npx playwright test --project=capture version-4
 */
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { test } from "../network.ts";
import { Person } from "../person.ts";
import { CENTURY_MILLIS, fileOf, keepActionsBack, packNetwork, storageOf } from "../storage.ts";

test("capture", async ({ browser, network }) => {
  const run = (command: string) => network.commons(...command.split(" "));
  for (const command of [
    "space create Board --closed --as alice",
    "space post 1 Minutes --as alice",
    "claim invoice alice Roof 80 --as bob",
  ])
    await run(command);
  const request = (await run("link request carol 12 --reference Eggs")).trim();
  await network.settle();

  const alice = await Person.arrive(browser, network, { key: "alice", serviceWorkers: "block" });
  await alice.submit({ "To account": "2-92", Credits: "10", Reference: "Bread" }, "Review");
  await alice.confirm();
  await alice.saved();

  await keepActionsBack(alice.page);
  const leaveWaiting = async (words: string) => {
    await alice.confirm();
    await expect(alice.log).toContainText(words);
  };
  // With a clock that far ahead, they never expire.
  await alice.returnAfter(CENTURY_MILLIS);
  await alice.submit({ "To account": "2-92", Credits: "300", Reference: "Sealed" }, "Review");
  await leaveWaiting("Pay 300");
  await alice.paste(request);
  await leaveWaiting("Eggs");
  await alice.unfold("Invoices to you (1)");
  const asked = alice.page.getByRole("list", { name: "Asked of you" });
  await asked.getByText("What you can do").click();
  await asked.getByLabel("How much you pay").fill("30");
  await asked.getByRole("button", { name: "Pay it" }).click();
  await leaveWaiting("Roof");
  writeFileSync(fileOf(4, "storage.json"), await storageOf(alice.page));
  await alice.page.close();

  await packNetwork(network, 4);
});
