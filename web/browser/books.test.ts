/** A treasury bills and shares by a sheet, and its auditor saves the books. */
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { test } from "./network.ts";
import { Person, PHONE } from "./person.ts";

const members = {
  name: "members.csv",
  mimeType: "text/csv",
  buffer: Buffer.from("account,name,hours\n#1-95,Bob,7.5\n#2-92,Carol,7.5\n#3-89,Sam,7.5\n"),
};

test("officers bill a sheet and name a reader, who saves books that the command verifies", async ({
  browser,
  network,
}) => {
  await network.commons("access", "officers", "bob", "carol", "--as", "alice");
  const arrive = async (key: string) => {
    const person = await Person.arrive(browser, network, { key, ...PHONE });
    await person.open("Keys");
    await person.submit({ "Of which account": "0-98" }, "Show it");
    return person;
  };
  const [bob, auditor] = [await arrive("bob"), await arrive("steward")];
  await expect(auditor.card("Are you a guardian or an officer?").getByRole("alert")).toBeVisible();

  await bob.unfold("Bill a sheet");
  await bob.page.getByLabel("Who owes what").setInputFiles(members);
  const invoices = bob.page.locator("form", { has: bob.page.getByLabel("Who owes what") });
  await invoices.getByLabel("A total to share").fill("100");
  await bob.submit({ "What they are called": "Heating" }, "Review the invoices");
  await expect(bob.dialog).toContainText("3 invoices, of 100 credits in all");
  await bob.look("invoice-sheet");
  await bob.confirm();
  await expect.poll(() => network.commons("claim", "list", "carol")).toContain("Heating");
  await network.commons("claim", "pay", "alice", "Heating", "33", "--as", "carol");

  await bob.unfold("Name a reader");
  await bob.submit({ "The auditor's number": "3-89" }, "Check the reader");
  await bob.confirm();
  await bob.counted();
  await network.commons("access", "reader", "steward", "--for", "alice", "--as", "carol");

  await auditor.press("Show it");
  await expect(auditor.card("Treasury 0-98")).toContainText("You may read it, and have no vote.");
  await auditor.unfold("The books, with debts and names");
  await auditor.page.getByLabel("A sheet of names").setInputFiles(members);
  const books = await auditor.download("Save the books");
  await auditor.look("books");
  await auditor.download("Save their proof");
  expect(readFileSync(books, "utf8")).toContain(",received,#2-92,Heating,33,1033,invoice,,Carol\n");
  expect(await network.commons("verify", books)).toContain("went from 1,000 credits to 1,033 credits");
});
