/** Takes the README's pictures. */
import { expect } from "@playwright/test";
import { salted } from "../src/index.ts";
import { Crowd } from "./crowd.ts";
import { test } from "./network.ts";
import { Person } from "./person.ts";

const picture = (name: string) => ({ path: `../docs/pictures/${name}.png`, fullPage: true });

test("pictures", async ({ browser, network }) => {
  const [bob, steward] = [network.member("bob"), network.member("steward")];
  await bob.act({ kind: "transfer", recipient: 0n, amount: 120n });
  await network.commons("pay", "carol", "450", "--as", "alice");
  await bob.act({ kind: "transfer", recipient: 0n, amount: 35n });
  await steward.act({
    kind: "post",
    space: 0n,
    body: salted(Buffer.from("The roof is mended. Thanks to all who held the ladder.")),
  });
  await bob.act({
    kind: "post",
    space: 0n,
    body: salted(Buffer.from("The beans are up! Work day on Saturday at ten.")),
  });

  const alice = await Person.arrive(browser, network, { key: "alice", viewport: { width: 1000, height: 720 } });
  await alice.pay("1-95", 25);
  await expect(alice.balance).toHaveText("680 credits");
  await alice.page.mouse.move(0, 0);
  await alice.page.evaluate(() => scrollTo(0, 0));
  await alice.page.screenshot({ ...picture("account"), fullPage: false });

  const phone = await Person.arrive(browser, network, {
    key: "alice",
    viewport: { width: 360, height: 720 },
    colorScheme: "dark",
  });
  await phone.visitSpace(0);
  await expect(phone.posts).toContainText("ladder");
  await phone.page.screenshot({ ...picture("space"), fullPage: false });

  const crowd = await Crowd.gather(network);
  await alice.press("Close");
  await alice.open("Network");
  await alice.page.waitForTimeout(12_000);
  await alice.page.screenshot(picture("network"));
  await crowd.audit();
});
