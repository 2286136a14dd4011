/** Java's WeightedSharesTest and BooksCommandsTest have the same cases. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { namesOfSheet, sharesOf, sharesOfSheet } from "../src/index.ts";

const file = (text: string) => new TextEncoder().encode(text);

test("the rest goes to the largest remainders, and then to the earlier rows", () => {
  assert.deepEqual(sharesOf(100n, [1n, 1n, 1n]), [34n, 33n, 33n]);
  assert.deepEqual(sharesOf(10n, [1n, 0n, 2n, 4n]), [1n, 0n, 3n, 6n]);
  assert.deepEqual(sharesOf(1n, [0n, 5n, 5n]), [0n, 1n, 0n]);
  assert.throws(() => sharesOf(5n, [0n]), /one must be above zero/);
  assert.throws(() => sharesOf(5n, [2n, -1n]), /negative/);
  assert.throws(() => sharesOf(0n, [2n]), /total/);
});

test("a sheet's hours share a total, and a row without any is left out", async () => {
  const sheet = "Account;Name;Hours\n0-98;Ann;7,5\n#1-95;Ben;7,5\n#3-89;Cai;\n#2-92;Dee;7,5\nTotal;;22,5\n";
  assert.deepEqual(await sharesOfSheet(file(sheet), 100n), [
    { recipient: 0n, amount: 34n },
    { recipient: 1n, amount: 33n },
    { recipient: 2n, amount: 33n },
  ]);
  await assert.rejects(sharesOfSheet(file("account,hours\n0-98,-1\n"), 100n), /line 2: a weight is not negative/);
});

test("a sheet names each account once", async () => {
  const names = await namesOfSheet(file("First name,Surname,Ledger account\nAnn,Lee,0-98\nBen,Oz,#1-95\n"));
  assert.deepEqual(
    [...names],
    [
      [0n, "Ann Lee"],
      [1n, "Ben Oz"],
    ],
  );
  await assert.rejects(
    namesOfSheet(file("account,name\n0-98,Ann\n0-98,Ben\n")),
    /line 3: an earlier row has another name/,
  );
});
