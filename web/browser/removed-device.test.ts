import { expect } from "@playwright/test";
import { test } from "./network.ts";
import { Town } from "./town.ts";

test.use({ isPrivate: true });

test("a removed device says so on every tab, and stops waiting for a payment that has lapsed", async ({
  browser,
  network,
}) => {
  const town = new Town(network, browser);
  const ann = await town.enrol(100n);
  await ann.does({ kind: "join", space: 0n });
  const phone = await ann.phone();
  await phone.submit({ "To account": "1-95", Credits: "5" }, "Review");
  const payment = Buffer.of(1, 1, 5, 0);
  await phone.page.route(/v1\/batch/, (route) =>
    route.request().postDataBuffer()?.includes(payment) ? route.abort() : route.continue(),
  );
  await phone.press("Pay now");
  await expect(phone.log).toContainText("Waiting");
  await ann.changesPhones();

  const ahead = await network.skipDays(4);
  await phone.page.unrouteAll();
  await phone.returnAfter(ahead);
  await expect(phone.log).toContainText(/Not known.*It lapsed at.*has been removed/);
  await expect(phone.page.getByLabel("To account")).toBeHidden();
  for (const address of ["#spaces", "#spaces/0", "#keys"]) {
    await phone.page.goto(`${network.urls[0]}/${address}`);
    await expect(phone.page.getByRole("main")).toContainText("This device has been removed");
    await expect(phone.page.getByRole("main")).not.toContainText(/no space yet|Looking…/);
  }
  await phone.look("removed");
});
