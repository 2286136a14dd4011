/** RentCasesTest holds Java to the same cases. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { amountOfMonth, changeRent, monthOfDay, Operation, rentsOfSheet, Unit } from "../src/index.ts";

const cases: { title: string; steps: Record<string, number>; months: Record<string, number> }[] = JSON.parse(
  readFileSync(new URL("rent-cases.json", import.meta.url), "utf8"),
);
const dayOf = (written: string) => BigInt(Date.parse(written) / 86_400_000);

for (const each of cases) {
  test(each.title, () => {
    const steps = Object.entries(each.steps).map(([day, amount]) => ({ day: dayOf(day), amount: BigInt(amount) }));
    const rent = { name: "Rent", steps, ceiling: 0n, firmMonths: 0n, collecting: "allowed" } as const;
    for (const [month, amount] of Object.entries(each.months))
      assert.equal(amountOfMonth(rent, monthOfDay(dayOf(month))), BigInt(amount), month);
  });
}

test("unfit terms are refused before they are signed", () => {
  const terms = { party: 9n, name: "Rent", amount: 600n, firstDay: 20n };
  assert.throws(() => Operation.encode(changeRent(7n, "accept", { ...terms, ceiling: 599n })), /ceiling/);
  assert.throws(() => Operation.encode(changeRent(7n, "offer", { ...terms, lastDay: 19n })), /before it begins/);
  assert.throws(() => Operation.encode(changeRent(7n, "offer", { ...terms, name: " " })), /needs a name/);
});

test("a rent roll leaves out those who pay none, and guesses neither an account nor an amount", async () => {
  const read = (text: string) => rentsOfSheet(new TextEncoder().encode(text), Unit.CREDITS);
  assert.deepEqual(await read("name,balance,Rent,Ledger account\nAlice,5,60,0-98\nBob,5,,1-95\n"), [
    { tenant: 0n, amount: 60n },
  ]);
  await assert.rejects(read("account,Ledger account,rent\n1-95,0-98,60\n"), /account/);
  await assert.rejects(read("account,amount\n0-98,60\n"), /rent/);
  await assert.rejects(read("account,rent\n0-98,60\n0-98,40\n"), /same account/);
});
