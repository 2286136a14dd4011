import { spawn } from "node:child_process";
import { once } from "node:events";
import { expect } from "@playwright/test";
import { COMMONS, test } from "./network.ts";
import { Person } from "./person.ts";
import { claimPorts } from "./ports.ts";
import { PushService } from "./push-service.ts";

/** Enough for a renewal to subscribe, if it were to. */
const RENEWAL_MILLIS = 2000;

test.use({ isPrivate: true });
test.skip(({ browserName }) => browserName !== "firefox", "Only Firefox can be told to use a stand-in push service.");

test("a member hears of a payment and of a recovery with the page closed @firefox", async ({
  playwright,
  launchOptions,
  network,
}) => {
  const service = new PushService();
  await service.start();
  const door = `127.0.0.1:${await claimPorts(network.stopping.signal)}`;
  await network.commons("access", "guardians", "alice", "carol", "--as", "bob");
  const options = `--coop 0 --as operator0 --push mailto:a@coop.test --listen ${door} --push-service ${service.origin}`;
  const mirror = spawn(COMMONS, ["mirror", "--dir", network.folder, ...options.split(" ")], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  network.stopping.signal.addEventListener("abort", () => {
    mirror.kill("SIGKILL");
    service.stop();
  });
  await once(mirror.stdout, "data");
  const firefoxUserPrefs = {
    ...launchOptions.firefoxUserPrefs,
    "alerts.useSystemBackend": false,
    "dom.push.connection.enabled": true,
    "dom.push.enabled": true,
    "dom.push.serverURL": service.origin.replace("http", "ws"),
    "dom.push.testing.allowInsecureServerURL": true,
    "permissions.default.desktop-notification": 1,
  };
  const browser = await playwright.firefox.launch({ ...launchOptions, channel: "moz-firefox", firefoxUserPrefs });
  try {
    const bob = await Person.arrive(browser, network, { key: "bob" });
    const context = bob.page.context();
    await bob.open("Settings");
    await expect(bob.card("Notifications")).toContainText("Turn them on");
    await bob.press("Turn them on");
    await expect(bob.card("Notifications")).toContainText("No mirror answers there");
    await bob.page.getByLabel("Your co-op's mirror").fill(`http://${door}`);
    await bob.press("Turn them on");
    await expect(bob.card("Notifications")).toContainText("They are on");
    const page = await context.newPage();
    await bob.page.close();

    const shownAfter = async (...command: string[]) => {
      const before = service.acknowledgements.length;
      await page.goto("about:blank");
      await network.commons(...command);
      await expect.poll(() => service.acknowledgements.slice(before)).toEqual([100]);
      await page.goto(`${network.urls[0]}/#settings`);
      return page.evaluate(async () =>
        (await (await navigator.serviceWorker.ready).getNotifications()).map(({ title }) => title),
      );
    };
    expect(await shownAfter("pay", "bob", "5", "--as", "alice")).toContain("A payment has come in");
    await network.commons("key", "new", "thief");
    expect(await shownAfter("access", "recover", "thief", "--for", "bob", "--as", "carol")).toContain(
      "Your account's keys or guardians are changing",
    );

    // The visit's renewal still waits for the mirror when they are turned off.
    mirror.kill("SIGSTOP");
    await page.reload();
    await page.getByRole("button", { name: "Turn them off" }).click();
    await expect(page.getByRole("button", { name: "Turn them on" })).toBeVisible();
    const answered = page.waitForResponse(`http://${door}/v1/push`);
    mirror.kill("SIGCONT");
    await answered;
    await page.waitForTimeout(RENEWAL_MILLIS);
    expect(
      await page.evaluate(async () => (await navigator.serviceWorker.ready).pushManager.getSubscription()),
    ).toBeNull();
  } finally {
    await browser.close();
  }
});
