/** The command reads the same files, in SheetCasesTest. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  type Dialect,
  parseKeyFile,
  registerOfSheet,
  rentsOfSheet,
  rowsOfSheet,
  sharesOfSheet,
  statementAsCsv,
  statementAsOfx,
  Unit,
} from "../src/index.ts";
import { NO_LINES } from "../src/lines.ts";
import { accountInCell } from "../src/names.ts";

/** It has either a text or a file, and either its rows or words of its refusal. */
interface Case {
  name: string;
  text?: string;
  encoding?: BufferEncoding;
  file?: string;
  /** Of euros. Without them it is in whole credits. */
  decimals?: number;
  told?: Dialect;
  isRegister?: boolean;
  isRents?: boolean;
  /** The total, for a sheet of weights. */
  share?: number;
  rows?: string;
  refusal?: string;
  /** The first cell with a formula, which only the command can evaluate. */
  formula?: string;
}

const bytesOf = (file: string) => readFileSync(new URL(`sheets/${file}`, import.meta.url));
const cases: Case[] = JSON.parse(bytesOf("cases.json").toString());
const fileOf = ({ text = "", encoding, file }: Case) => (file ? bytesOf(file) : Buffer.from(text, encoding));
async function read(file: Uint8Array, { decimals, told, isRegister, isRents, share }: Case): Promise<string> {
  const unit = decimals ? new Unit("EUR", "EUR", "€", decimals) : Unit.CREDITS;
  if (isRents) return (await rentsOfSheet(file, unit, told)).map((row) => `${row.tenant}: ${row.amount}`).join(", ");
  const rows = isRegister
    ? (await registerOfSheet(file, unit, told)).rows.map((row) => `${row.name}: ${row.balance} ${row.creditLimit}`)
    : (await (share ? sharesOfSheet(file, BigInt(share), told) : rowsOfSheet(file, unit, told))).map((row) =>
        `${row.recipient}: ${row.amount} ${row.reference ?? ""}`.trim(),
      );
  return rows.join(", ");
}

for (const sheet of cases) {
  test(`a sheet: ${sheet.name}`, async () => {
    const { rows, formula } = sheet;
    const refusal = formula
      ? `the formula in ${formula} cannot be evaluated here: save the sheet as CSV`
      : sheet.refusal;
    if (refusal === undefined) return assert.equal(await read(fileOf(sheet), sheet), rows);
    await assert.rejects(
      read(fileOf(sheet), sheet),
      (error: Error) => error instanceof RangeError && error.message.includes(refusal),
    );
  });
}

test("a damaged sheet is read or refused, and nothing else", async () => {
  let seed = 1;
  const below = (limit: number) => {
    seed = (seed * 48_271) % 2_147_483_647;
    return seed % limit;
  };
  const likely = Buffer.from('",;\n\r\t0-.# ');
  let refused = 0;
  for (let round = 0; round < 3_000; round++) {
    const sheet = cases[below(cases.length)] as Case;
    const file = Uint8Array.from(fileOf(sheet));
    for (let slips = 1 + below(3); slips > 0; slips--)
      file[below(file.length)] = likely[below(2 * likely.length)] ?? below(256);
    await read(file, sheet).catch((error) => {
      assert.ok(
        error instanceof RangeError && !(error.cause instanceof TypeError && error.message.startsWith("line")),
        error,
      );
      refused++;
    });
  }
  assert.ok(refused > 0 && refused < 3_000);
});

test("a file marks the accounts that could be months, and reads back as it was", async () => {
  assert.deepEqual([1582n, 1042n].map(accountInCell), ["#1582-08", "1042-76"]);
  assert.deepEqual([0n, 1n, 12n, 13n].map(accountInCell), ["0-98", "#1-95", "#12-62", "13-59"]);
  const accounts = Array.from({ length: 200 }, (_, account) => BigInt(1500 + account));
  const rows = await rowsOfSheet(
    Buffer.from(`account,credits\n${accounts.map((account) => `${accountInCell(account)},1\n`).join("")}`),
    Unit.CREDITS,
  );
  assert.deepEqual(
    rows.map((row) => row.recipient),
    accounts,
  );
});

test("a key file may be as an editor leaves it", () => {
  const secret = "ab".repeat(32);
  for (const text of [
    `\ufeffsecret = ${secret}\r\naccount = 1-95\r\n`,
    `# Mine\n\tSecret="${secret}"\n  account = 1-95 # Bob`,
  ]) {
    assert.equal(parseKeyFile(text).account, 1n);
  }
  assert.throws(() => parseKeyFile(`secret = ${secret}0`), RangeError);
});

test("a statement's files have the device's days", (context) => {
  const zone = process.env.TZ;
  context.after(() => (zone === undefined ? delete process.env.TZ : Object.assign(process.env, { TZ: zone })));
  const period = { from: BigInt(Date.parse("2027-01-01T08:00Z")), until: BigInt(Date.parse("2027-02-01T07:30Z")) };
  const statement = { account: 1n, unit: Unit.CREDITS, period, opening: 5n, closing: 5n, rows: [] };
  process.env.TZ = "America/Los_Angeles";
  assert.match(statementAsCsv(statement), /,2027-01-31T23:30:00-08:00,closing/);
  assert.match(statementAsOfx(statement, new Uint8Array(32)), /<DTEND>20270131233000\.000\[-08]</);
  process.env.TZ = "Asia/Kolkata";
  assert.match(statementAsCsv(statement), /,2027-02-01T13:00:00\+05:30,closing/);
  assert.match(statementAsOfx(statement, new Uint8Array(32)), /<DTEND>20270201123000\.000\[\+05]</);
  process.env.TZ = "America/St_Johns";
  assert.match(statementAsOfx(statement, new Uint8Array(32)), /<DTEND>20270201043000\.000\[-03]</);
});

test("a statement's files spell a reference that does not open as the command does", () => {
  const reference = `sealed:0:${"ab".repeat(20)}`;
  const line = {
    position: 1n,
    time: 1n,
    number: 0n,
    verdict: "done",
    flow: "paid",
    counterparty: 2n,
    amount: 5n,
    reference,
  } as const;
  const rows = [{ line, balance: 0n, before: NO_LINES }];
  const statement = {
    account: 1n,
    unit: Unit.CREDITS,
    period: { from: 0n, until: 2n },
    opening: 5n,
    closing: 0n,
    rows,
  };
  assert.match(statementAsCsv(statement), /,\(sealed\),-5,/);
  assert.match(statementAsOfx(statement, new Uint8Array(32)), /<MEMO>\(sealed\)</);
});
