import { expect, test } from "@playwright/test";
import { Network } from "./network.ts";
import { aliceReturns } from "./storage.ts";

const A_DAY_AFTER_THE_CAPTURE = Date.parse("2027-01-09T12:00Z");

test("what version 1's page has stored still opens once its network has moved, and its unsent payments are settled", async ({
  browser,
}) => {
  const network = new Network(Math.max(A_DAY_AFTER_THE_CAPTURE, Date.now() + 1_000));
  try {
    const alice = await aliceReturns(browser, network, 1);

    await expect(alice.log).toContainText("Saved: Pay 300 credits");
    await expect(alice.log).toContainText("Not done: Pay 20 credits");
    await expect(alice.balance).toHaveText("690 credits");
    await expect(alice.statement).toHaveText([/To 2-92.*−300/, /To Bob's Bakery.*−10/]);
    await expect(alice.page.getByText("rescue")).toBeHidden();

    await alice.press("Download a spare key");
    await alice.confirm();
    await alice.saveKeyFile();
    await alice.submit({ "To account": "1-95", Credits: "10" }, "Review");
    await alice.press("Pay once more");
    await expect(alice.balance).toHaveText("680 credits");
    await alice.open("Keys");
    await expect(alice.card("In your care: 2-92")).toBeVisible();
  } finally {
    for (const context of browser.contexts()) await context.close();
    await network.stop();
  }
});
