/** A co-op that counts in hundredths brings in its register, gives credit, and hands a statement to an auditor. */
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { checkStatementProof, Malformed, Unproved, Verifier } from "../src/index.ts";
import { test } from "./network.ts";
import { Person, PHONE } from "./person.ts";

test.use({ decimals: 2, isPrivate: true });

const REGISTER = "Members\nName;Balance;Limit;Town\nJosé Vega;1.100,50;;Cádiz\nAnn Lee;-200,25;250;\nTotal;900,25;;\n";

test("a register, a debt and a proved statement, to the cent", async ({ browser, network }, info) => {
  await network.decide({ kind: "setCeiling", coops: [0n], ceiling: 50_000n });
  await network.settle();
  const file = info.outputPath("members.csv");
  writeFileSync(file, REGISTER, "latin1");

  const steward = await Person.arrive(browser, network, { key: "steward", ...PHONE });
  await steward.unfold("Invite a whole register");
  await steward.page.getByLabel("The register").setInputFiles(file);
  await steward.page.getByLabel("The file was saved as").selectOption("CSV on Windows, Western European");
  await expect(steward.page.getByText("2 names, with 900.25 credits in all")).toBeVisible();
  await steward.look("register");
  await steward.press("Review the register");
  await expect(steward.dialog).toContainText(/Open 2 accounts.*You pay 900.25 credits.*take 250.00 credits/);
  await steward.confirm();
  const letters = readFileSync(await steward.download("Save the links"), "utf8");
  expect(letters).toMatch(/José Vega,"1.100,50",,Cádiz,\S+,waiting,http.*\r\nAnn Lee,"-200,25",250,/);

  await network.settle();
  expect(await network.commons("link", "invite", file, "--as", "steward", "--encoding", "windows-1252")).toContain(
    "2 waiting",
  );
  await network.commons("link", "join", letters.trim().split(",").at(-1) as string, "ann");
  expect(await network.commons("balance", "ann")).toContain("has -200.25 credits");
  expect(await network.commons("balance", "steward")).toContain("has 99.75 credits");

  await steward.unfold("Credit limits");
  await steward.submit({ "The member's account": "1-95", "How far below zero": "100,50" }, "Set the limit");
  await steward.confirm();
  await steward.saved();
  await expect(steward.page.getByTestId("ceiling")).toContainText("backs 350.50 credits, of a ceiling of 500.00");
  await expect(steward.page.getByText("no longer have a monthly payment")).toBeHidden();
  await steward.look("limits");

  await network.settle();
  const bob = await Person.arrive(browser, network, { key: "bob", ...PHONE, timezoneId: "Asia/Kolkata" });
  await bob.submit({ "To account": "2-92", Credits: "1,100.51" }, "Review");
  await expect(bob.page.getByRole("alert")).toContainText("only 1,100.50 credits, with your credit");
  await bob.submit({ Credits: "1.050,07" }, "Review");
  await expect(bob.dialog).toContainText("leaves you at -50.07 credits");
  await bob.confirm();
  await expect(bob.balance).toHaveText("-50.07 credits");
  await bob.unfold("Any period, and files");
  await bob.press("Show this period");
  const proof = await bob.download("Save its proof");
  await bob.look("in-debt");
  for (const format of ["CSV", "OFX"])
    expect(await network.commons("verify", await bob.download(`Save as ${format}`))).toContain(
      "from 1,000.00 credits to -50.07 credits",
    );

  await network.settle();
  await network.commons("statement", "bob", "--out", info.outputPath("bob.csv"));
  await expect(await bob.check(info.outputPath("bob.csv.proof"))).toContainText(
    /Valid.*1,000.00 credits.*-50.07 credits/,
  );
  await bob.look("proof");

  const bytes = readFileSync(proof);
  const verifier = Verifier.of(network.id);
  for (let fromEnd = 1; fromEnd < 60; fromEnd++) {
    for (const damaged of [
      bytes.subarray(0, -fromEnd),
      bytes.map((byte, at) => byte ^ Number(at === bytes.length - fromEnd)),
    ]) {
      const fault = await checkStatementProof(verifier, damaged).catch((error) => error);
      expect(fault instanceof Unproved || fault instanceof Malformed).toBe(true);
    }
  }
});

test("namesakes get the same links from the page and, sorted, from the command", async ({ browser, network }, info) => {
  const file = info.outputPath("smiths.csv");
  const rows = ["John Smith,Zed@example.org,Cádiz", "Ann Lee,mid@example.org,", "john smith,abe@example.org,"];
  writeFileSync(file, ["name,email,town", ...rows].join("\n"));
  const steward = await Person.arrive(browser, network, { key: "steward" });
  await steward.unfold("Invite a whole register");
  await steward.page.getByLabel("The register").setInputFiles(file);
  await steward.press("Review the register");
  await steward.confirm();
  const accountsIn = (letters: string) =>
    readFileSync(letters, "utf8")
      .split(/\r?\n/)
      .map((letter) => letter.replace(/,http.*/, ""))
      .sort();
  const first = accountsIn(await steward.download("Save the links"));

  await network.settle();
  writeFileSync(file, ["name,email,town", ...rows.reverse()].join("\n"));
  expect(await network.commons("link", "invite", file, "--as", "steward")).toContain("3 waiting");
  expect(accountsIn(info.outputPath("smiths-links.csv"))).toEqual(first);
});

test("the page reads a workbook as it is shown", async ({ browser, network }) => {
  const steward = await Person.arrive(browser, network, { key: "steward" });
  await steward.unfold("Invite a whole register");
  await steward.page.getByLabel("The register").setInputFiles("test/sheets/a-balance-that-was-never-calculated.xlsx");
  await steward.press("Review the register");
  await expect(steward.page.getByRole("alert")).toContainText("Line 2: the formula in B2 cannot be evaluated here");
});
