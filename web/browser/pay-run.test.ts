/** A pay run by the library, as its payee and the command see it. */
import { spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { PaymentRun, payRun, queries } from "../src/index.ts";
import { type Network, test } from "./network.ts";
import { Person } from "./person.ts";

const [BOB, CAROL] = [1n, 2n];

test("two treasurers pay a run once, and a payee has a receipt for their own row", async ({
  browser,
  network,
}, info) => {
  const rows = [...Array(600).fill({ recipient: CAROL, amount: 1n }), { recipient: BOB, amount: 70n }];
  const run = new PaymentRun("wages, May", rows);
  const alice = network.member("alice");
  await expect(payRun(alice, new PaymentRun("wages, May", [...rows, { recipient: 999n, amount: 1n }]))).rejects.toThrow(
    "row 601",
  );

  await Promise.all([payRun(alice, run), payRun(network.member("alice"), run)]);

  expect((await alice.client.read(queries.account(CAROL))).value?.balance).toBe(1600n);
  await expect(payRun(alice, new PaymentRun("wages, May", rows.slice(1)))).rejects.toThrow("run differs");
  expect((await alice.client.receiptOf(run.payment(alice.account, 600))).payment.amount).toBe(70n);

  const file = info.outputPath("may.csv");
  writeFileSync(file, `account;credits\n${"2-92;1\n".repeat(600)}1-95;70`);
  await expect(network.commons("pay", file, "--as", "alice", "--run", "wages, May")).rejects.toThrow(
    "finished already",
  );

  const bob = await Person.arrive(browser, network, { key: "bob" });
  await expect(bob.statement).toHaveText([/From 0-98.*wages, May.*\+70/]);
  await expectTheCommandsFiles(bob, network);
  const receipt = await bob.download(/Download receipt/, "last");
  await expect(await bob.check(receipt)).toContainText(/Valid: this was done.*Pay 70 credits to 1-95, in the run/);
  expect(await network.commons("verify", receipt)).toContain("as row 601 of the run");
});

test("a run that version 1 began without its references is finished from the same rows", async ({ network }) => {
  const alice = network.member("alice");
  const row = { recipient: CAROL, amount: 1n };
  await alice.act(new PaymentRun("wages", Array(300).fill(row)).batch(0));

  await payRun(alice, new PaymentRun("wages", Array(300).fill({ ...row, reference: "May" })));

  expect((await alice.client.read(queries.account(CAROL))).value?.balance).toBe(1300n);
});

/** The page and the command write the same files, but for the moment at which they end. */
async function expectTheCommandsFiles(bob: Person, network: Network): Promise<void> {
  await network.commons("pay", "bob", "3", "--as", "steward", "--reference", '=1+1, "<b>" & ü');
  await expect(bob.statement).toHaveCount(2);
  await bob.unfold("Any period, and files");
  await bob.submit({ "First day": "2020-01-01", "Last day": "2999-12-31" }, "Show this period");
  await expect(bob.page.getByTestId("balances")).toContainText(/opens with 1,000 credits.*closes with 1,073 credits/);
  const withoutEnd = (text: string) => text.replace(/^,.*closing|<(DTSERVER|DTEND|DTASOF)>\d+/gm, "").trim();
  for (const format of ["csv", "ofx"]) {
    const saved = await bob.download(`Save as ${format.toUpperCase()}`);
    const shown = await network.commons("statement", "bob", "--from", "2020-01-01", "--format", format);
    expect(withoutEnd(readFileSync(saved, "utf8"))).toBe(withoutEnd(shown));
    if (format !== "ofx") continue;
    const { stdout, stderr } = spawnSync("ofxdump", [saved], { encoding: "utf8" });
    expect(stderr).not.toMatch(/ERROR/);
    expect(stdout).toMatch(/Total money amount: 3\.00.*Total money amount: 70\.00/s);
    expect(stdout).toContain("Ledger balance: 1073.00");
  }
  await bob.press("Back to the newest");
}

test("a run ends when the ledger refuses its batch", async ({ network }) => {
  await network.decide({ kind: "setCeiling", coops: [0n], ceiling: 1_000n });
  await network.settle();
  await network.commons("credit", "limit", "alice", "500", "--as", "steward");
  await network.decide({ kind: "setCeiling", coops: [0n], ceiling: 100n });
  await network.settle();
  const run = new PaymentRun("wages", [{ recipient: BOB, amount: 1_300n }]);
  await expect(payRun(network.member("alice"), run)).rejects.toThrow("insufficient funds; 0 of 1 rows");
});
