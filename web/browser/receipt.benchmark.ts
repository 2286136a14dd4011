/** How long the page takes to check a receipt of a 300-node network. The keys and signatures are real; no node runs. */
import { expect, test } from "@playwright/test";
import { toHex } from "../src/index.ts";
import { Federation, rosterOf, upTo } from "../test/federation.ts";
import { PAGE_ON_DISK } from "./network.ts";

const RECEIPTS = 40;

test("a 300-node receipt", async ({ page }) => {
  const coops = new Federation(rosterOf(0n, upTo(300)));
  await page.goto(`${PAGE_ON_DISK}#check`);
  await page.getByLabel("Network id").fill(toHex(coops.network));
  await page.getByRole("button", { name: "Continue" }).click();
  const throttle = { rate: Number(process.env.SLOWDOWN ?? 1) };
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", throttle);

  // Each is of another block, so nothing is remembered but the roster.
  for (const index of upTo(1 + RECEIPTS)) {
    const action = await coops.sign({ kind: "transfer", recipient: 9n, amount: BigInt(index + 2) });
    const receipt = coops.receipt(action, { verdict: "done", created: undefined }, { actions: 8_000 });
    const buffer = Buffer.from(coops.file(action, receipt));
    await page.getByLabel("Choose a receipt").setInputFiles({ name: "receipt", mimeType: "text/plain", buffer });
    await expect(page.getByTestId("finding")).toContainText(
      new RegExp(`Valid.*Pay ${index + 2} credits.*201 of the 300`),
    );
  }

  const [first, ...rest] = await page.evaluate(() =>
    performance.getEntriesByName("check receipt").map(({ duration }) => Math.round(duration)),
  );
  rest.sort((left, right) => left - right);
  console.log(
    `the first, with the roster: ${first} ms; the next ${RECEIPTS}: median ${rest[RECEIPTS / 2]} ms, worst ${rest.at(-1)} ms`,
  );
});
