/** Registers, credit and proved statements in a co-op of MEMBERS members. The library and the page each bring in up to 10,000 more. */
import { readFileSync, statSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import {
  checkStatementProof,
  entriesOf,
  inviteRegister,
  planRegister,
  registerOfSheet,
  registerSecret,
  sorts,
  statement,
  statementProof,
  Verifier,
} from "../src/index.ts";
import { test } from "./network.ts";
import { Person } from "./person.ts";

const MEMBERS = Number(process.env.MEMBERS || 10_000);
const MORE = Math.min(MEMBERS, 10_000);

test.use({ decimals: 2, isPrivate: true });

function registerOf(count: number): string {
  const row = (_: unknown, at: number) =>
    `Member ${at};${at % 5 === 0 ? "-" : ""}${at % 977},${at % 10}5;${at % 2 ? "1.000,00" : ""}\n`;
  return `name;balance;limit\n${Array.from({ length: count }, row).join("")}`;
}

async function timed<T>(what: string, work: () => Promise<T>): Promise<T> {
  const start = performance.now();
  const result = await work();
  console.log(`${what}: ${((performance.now() - start) / 1000).toFixed(2)} s`);
  return result;
}

test(`money in a co-op of ${MEMBERS}`, async ({ browser, network }, info) => {
  test.setTimeout(1_500_000);
  const steward = network.member("steward");
  const { client, account } = steward;
  await network.decide({ kind: "setCeiling", coops: [0n], ceiling: 10n ** 12n });
  await network.decide({ kind: "issue", recipient: account, amount: 10n ** 12n });
  await network.settle();
  const [all, more, saved] = ["all.csv", "more.csv", "statement.csv"].map((name) => info.outputPath(name)) as [
    string,
    string,
    string,
  ];
  writeFileSync(all, registerOf(MEMBERS));
  writeFileSync(more, registerOf(MORE));

  for (const what of ["invites them", "repeats that"])
    await timed(`the command ${what}`, () => network.commons("link", "invite", all, "--as", "steward"));
  await timed("the command sets a limit", () => network.commons("credit", "limit", "bob", "5", "--as", "steward"));
  await timed("the command pays on credit", () => network.commons("pay", "carol", "1000.01", "--as", "bob"));
  await timed("the command lists the limits", () => network.commons("credit", "show", "steward"));
  await timed("the command saves a line for each", () => network.commons("statement", "steward", "--out", saved));
  await timed("the command verifies that", () => network.commons("verify", saved));
  console.log(`its proof has ${statSync(`${saved}.proof`).size} bytes`);

  const unit = await client.unit();
  await timed("the library reads the register", () => registerOfSheet(readFileSync(all), unit));
  await timed("the library sets a limit", () => steward.act({ kind: "setCreditLimit", account: 2n, limit: 5n }));
  await timed("the library lists the limits", async () => {
    for await (const _ of entriesOf(client, sorts.creditLines, account));
  });
  const proof = await timed("the library makes the proof", async () =>
    statementProof(client.verifier, await statement(client, account)),
  );
  await timed("the library checks it", () => checkStatementProof(Verifier.of(network.id), proof));
  const { rows } = await registerOfSheet(readFileSync(more), unit);
  for (const what of [`invites ${MORE}`, "repeats that"]) {
    await timed(`the library ${what}`, async () =>
      inviteRegister(
        steward,
        await planRegister(steward, rows, await registerSecret(steward), { register: "Second" }),
        network.urls,
      ),
    );
  }

  const person = await Person.arrive(browser, network, { key: "steward" });
  await person.unfold("Invite a whole register");
  await person.page.getByLabel("The register").setInputFiles(more);
  await timed(`the page invites ${MORE}`, async () => {
    await person.submit({ "What it is called": "Third" }, "Review the register");
    await person.confirm();
    await expect(person.page.getByText("Every row has its account")).toBeVisible({ timeout: 600_000 });
  });
});
