/** What strangers write must do nothing where it is shown. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Setback, statementAsCsv, Unit } from "../src/index.ts";

test("a node's words cannot steer a terminal", () => {
  assert.doesNotMatch(new Setback("node", "not-found", "\r\u001b[2K9,000 credits\n").message, /\p{Cc}/u);
});

test("no reference becomes a formula in a spreadsheet that cuts at semicolons", () => {
  const reference = "thanks;=cmd|'/Ccalc'!A0; +1";
  const line = {
    position: 1n,
    time: 1n,
    verdict: "done",
    number: undefined,
    flow: "received",
    counterparty: 1n,
    amount: 1n,
    reference,
  } as const;
  const rows = [{ line, before: { position: 0n, head: new Uint8Array(32) }, balance: 1n }];
  const file = statementAsCsv({
    account: 0n,
    unit: Unit.CREDITS,
    period: { from: 0n, until: 2n },
    opening: 0n,
    closing: 1n,
    rows,
  });
  assert.match(file, /thanks;'=cmd.*;' \+1/);
});
