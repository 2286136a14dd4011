/** How long schedules, sheets of invoices and an accountant's statement take, through the command, the library and the page. */
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import {
  accountName,
  approvalOfSchedule,
  billingOf,
  changeClaim,
  Dues,
  Outbox,
  paidDebtsOf,
  sharesOfSheet,
  signAction,
  statement,
} from "../src/index.ts";
import { found, timer } from "./large-coop.ts";
import { Network } from "./network.ts";
import { Person } from "./person.ts";

const FIRST_MEMBER = 4;

/** Each member gives Bob what they have. */
async function fund(network: Network, members: number): Promise<void> {
  const { client, key } = network.member("alice");
  const operation = { kind: "transfer", recipient: 1n, amount: 10n } as const;
  const sign = (_: unknown, index: number) =>
    signAction(client.verifier.network, key, {
      signer: BigInt(FIRST_MEMBER + index),
      number: 0n,
      expiry: 0n,
      operation,
    });
  const all = await Promise.all(Array.from({ length: members }, sign));
  while (all.length > 0) await client.submitAll(all.splice(0, 250));
  await network.settle();
}

for (const rows of [10, 5_000]) {
  test(`a sheet of ${rows} rows`, async ({ browser }) => {
    test.setTimeout(900_000);
    const [network, time] = [new Network(undefined, true), timer(rows)];
    const file = test.info().outputPath("hours.csv");
    const command = (line: string) =>
      time(`commons ${line}`, () => network.commons(...line.split(" ").map((word) => (word === "FILE" ? file : word))));
    const lines = Array.from(
      { length: rows },
      (_, row) => `#${accountName(BigInt(FIRST_MEMBER + row))},Member ${row},${10 + (row % 31)}.5\n`,
    );
    const buffer = Buffer.from(`account,name,hours\n${lines.join("")}`);
    writeFileSync(file, buffer);
    const total = 4 * rows;
    try {
      await found(network, rows);
      await fund(network, rows);
      await command("balance bob");
      await command(`schedule add FILE --share ${total} --run Later --on 2099-01-01 --as bob`);
      await command("schedule list bob");
      await command("schedule cancel Later --as bob");
      await command(`schedule add FILE --share ${total} --run Dividend --as bob`);
      await command("statement bob");
      await command("statement bob --names FILE");
      await command("statement bob --debts");

      const bob = network.member("bob");
      const outbox = new Outbox(bob, new FolderStore(join(test.info().outputPath(), "outbox")));
      const dues = new Dues(bob.client, bob.account);
      const shares = await time("TypeScript: share", () => sharesOfSheet(buffer, BigInt(total)));
      await time("TypeScript: propose, approve and send", async () => {
        await outbox.schedule(await dues.schedules.proposalOf({ name: "Bonus", rows: shares }));
        const open = await dues.schedules.find(bob.account, "Bonus");
        await outbox.schedule(open ? [approvalOfSchedule(open)] : []);
        await outbox.schedule((await dues.schedules.due()).operations);
      });
      const whole = await statement(bob.client, bob.account, {});
      expect(whole.rows.filter(({ line }) => line.flow === "paid")).toHaveLength(2 * rows);
      await time(`TypeScript: the debts of ${2 * rows} lines`, () => paidDebtsOf(bob.client, whole));

      const person = await Person.arrive(browser, network, { key: "bob" });
      await person.unfold("The books, with debts and names");
      await time(`the page: the books of ${2 * rows} lines`, () => person.download("Save the books"));

      await command(`claim invoice FILE Heating --share ${total} --as bob`);
      await time("TypeScript: bill", async () => {
        const bills = shares.map(({ recipient, amount }) =>
          changeClaim(bob.account, "bill", { party: recipient, name: "Water", amount }),
        );
        await outbox.bill((await billingOf(dues, bills)).unsent);
      });
      expect(await dues.owedTo()).toHaveLength(2 * rows);

      const pass = await network.commons("pass", String(network.urls[0]), "--as", "bob");
      const headers = { authorization: `Bearer ${pass.trim()}` };
      const listed = await time("HTTP: a page of the invoices", async () =>
        (await fetch(`${network.urls[0]}/v1/accounts/1/claims`, { headers })).json(),
      );
      expect(listed.value.entries.length).toBeGreaterThanOrEqual(Math.min(2 * rows, 256));

      const onThePage = async (fold: string, label: string, fields: Record<string, string>, button: string) => {
        await person.unfold(fold);
        const form = person.page.locator("form", { has: person.page.getByLabel(label) });
        await form.getByLabel(label).setInputFiles(file);
        for (const [name, value] of Object.entries({ "A total to share": String(total), ...fields }))
          await form.getByLabel(name).fill(value);
        await time(`the page: ${button}`, async () => {
          await form.getByRole("button", { name: button }).click();
          await expect(person.dialog).toBeVisible();
        });
        await time("the page: its confirmation", async () => {
          await person.confirm();
          await expect(person.dialog).toBeHidden({ timeout: 300_000 });
        });
      };
      const later = { "The schedule's name": "Later on", "Not before": "2099-01-01" };
      await onThePage("Schedule a sheet", "The schedule's rows", later, "Review the sheet");
      expect((await dues.schedules.find(bob.account, "Later on"))?.isApproved).toBe(true);
      await onThePage("Bill a sheet", "Who owes what", { "What they are called": "Gas" }, "Review the invoices");
      expect(await dues.owedTo()).toHaveLength(3 * rows);
    } finally {
      await network.stop();
    }
  });
}
