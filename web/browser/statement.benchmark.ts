/** How soon the page shows a statement of 1,000 lines. The node's `StatementBenchmark` runs this, against itself. */
import { writeFileSync } from "node:fs";
import { expect, test } from "@playwright/test";
import { Client, statement, statementAsCsv } from "../src/index.ts";
import { Person } from "./person.ts";

const { COMMONS_NODE: NODE = "", COMMONS_NETWORK: NETWORK = "" } = process.env;

test("a statement among many actions", async ({ browser }) => {
  test.skip(!NODE, "it needs a node with a long history");
  const keyFile = test.info().outputPath("member.key");
  writeFileSync(keyFile, `secret = ${"00".repeat(32)}\naccount = 1-95\n`);
  const member = await Person.follow(browser, NODE, {});
  await member.press("Continue");
  await member.page.getByLabel("Choose your key file").setInputFiles(keyFile);
  await expect(member.statement.first()).toBeVisible();

  for (let run = 0; run < 5; run++) {
    await member.unfold("Any period, and files");
    await member.page.getByLabel("First day").fill("2020-01-01");
    const millis = await member.page.getByRole("button", { name: "Show this period" }).evaluate(async (button) => {
      const start = performance.now();
      (button as HTMLElement).click();
      while (!document.querySelector("[data-testid=balances]")) await new Promise(requestAnimationFrame);
      await new Promise((painted) => requestAnimationFrame(() => setTimeout(painted)));
      return performance.now() - start;
    });
    console.log(`  the page shows ${await member.statement.count()} lines after ${Math.round(millis)} ms`);
    await member.press("Back to the newest");
  }

  const client = new Client({ network: NETWORK, nodes: [NODE] });
  const from = BigInt(Date.now() - 900_000);
  const start = performance.now();
  const whole = await statement(client, 2n, { from });
  statementAsCsv(whole);
  const rate = Math.round((1000 * whole.rows.length) / (performance.now() - start));
  console.log(`  the library exports ${whole.rows.length} of a treasury's lines, ${rate} a second`);
});
