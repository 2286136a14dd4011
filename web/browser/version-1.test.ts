import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { type Account, PaymentRun, payRun, queries, rowsPaidInVersion1 } from "../src/index.ts";
import { Network, ROOT } from "./network.ts";
import { Person } from "./person.ts";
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

test("no row repeats a request that version 1 has paid, until its payer says that it is owed anew", async ({
  browser,
}) => {
  const network = new Network(Math.max(A_DAY_AFTER_THE_CAPTURE, Date.now()) + 7 * 86_400_000);
  try {
    const fixtures = join(ROOT, "migrate/fixtures/version-1.tar.xz");
    execFileSync("tar", ["-xJf", fixtures, "-C", network.folder, "--strip-components=2", "./stopped"]);
    await network.start(4);
    const alice = network.member("alice");
    const row = (reference: string, amount = 25n) => ({ recipient: 1n, amount, reference });
    const rows = [row("Milk"), row("EGGS"), row("Eggs", 24n)];
    await expect(payRun(alice, new PaymentRun("Bills", rows))).rejects.toMatchObject({
      verdict: "cannot tell",
      rowsInDoubt: [1],
    });

    await network.commons("access", "officers", "bob", "carol", "--quorum", "2", "--as", "alice");
    await network.skipDays(4); // Her second key could object until then.
    await network.settle();
    const bob = await Person.arrive(browser, network, { key: "bob" });
    await bob.open("Keys");
    await bob.submit({ "Of which account": "0-98" }, "Show it");
    const ofAlice = bob.card("Treasury 0-98");
    await ofAlice.getByText("Approve a pay run").click();
    await ofAlice.getByLabel("The run's name").fill("Bills");
    const buffer = Buffer.from("account,credits,reference\n1-95,25,Milk\n1-95,25,EGGS\n");
    await ofAlice.getByLabel("Its rows").setInputFiles({ name: "bills.csv", mimeType: "text/csv", buffer });
    await ofAlice.getByRole("button", { name: "Approve the run" }).click();
    await expect(ofAlice).toContainText("paid under version 1: 2.");

    await ofAlice.getByLabel("The run's name").fill("Bills (checked)");
    await ofAlice.getByRole("button", { name: "Approve the run" }).click();
    await bob.confirm();
    await bob.counted();
    await network.settle();
    writeFileSync(join(network.folder, "bills.csv"), buffer);
    const sheet = [join(network.folder, "bills.csv"), "--run", "Bills (checked)", "--as-well"];
    await network.commons("mandate", "run", ...sheet, "--for", "0-98", "--as", "carol");
    await network.settle();
    await alice.client.read(queries.account(alice.account));
    expect(await payRun(alice, new PaymentRun("Bills (checked)", rows.slice(0, 2)))).toBe(true);
    const { value, time } = await alice.client.read(queries.account(alice.account));
    const next = new PaymentRun("More bills", rows);
    expect((await rowsPaidInVersion1(alice.client, alice.account, { value: value as Account, time }, next)).size).toBe(
      0,
    );
  } finally {
    for (const context of browser.contexts()) await context.close();
    await network.stop();
  }
});
