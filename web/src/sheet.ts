/** A pay run, a rent roll or a register from a CSV file or an .xlsx workbook, read as the command reads it. */
import type { RegisterRow } from "./register.ts";
import { type Row, RowReference } from "./row.ts";
import { PersonsName } from "./run-id.ts";
import { ACCOUNT_FORM, accountIn, demand, intact, textIn } from "./sheet/cells.ts";
import { fold, headingsIn, type SheetKind } from "./sheet/headings.ts";
import { type Dialect, readSheet, type SheetRow } from "./sheet/reader.ts";
import { WEIGHT_HEADINGS, WEIGHTS, Weights } from "./sheet/weights.ts";
import { Unit } from "./unit.ts";

export type { Dialect };

const payments = (unit: Unit): SheetKind<"account" | "credits" | "reference" | "paid by" | "held"> => ({
  columns: {
    account: { otherHeadings: ["accountnumber", "accountno"] },
    credits: { otherHeadings: headingsIn(unit, "credits", "amount") },
    reference: {
      otherHeadings: ["ref", "references", "referenceno", "referencenumber", "refno", "paymentreference", "paymentref"],
      doubtful: /^(memo|purpose|invoice(no|number|ref|reference)?)$/,
      isOptional: true,
    },
    "paid by": { otherHeadings: ["paidby"], isOptional: true },
    held: { otherHeadings: [], isOptional: true },
  },
  key: { column: "account", form: ACCOUNT_FORM },
  summed: "credits",
});

const LIKE_A_BALANCE = /balance|amount|saldo|solde|debt|arrears|(brought|carried)forward|^(owe[ds]|credit|debits?)$/;
const A_CURRENCY = /^((in)?(eur|euros?|gbp|usd|chf|pounds|dollars)|\(?\p{Sc}\)?)$/u;

const people = (unit: Unit): SheetKind<"name" | "firstname" | "surname" | "balance" | "limit"> => ({
  columns: {
    name: { otherHeadings: ["membername", "fullname", "member", "lastname", "surname", "familyname"] },
    firstname: { otherHeadings: ["givenname", "forename", "firstnames", "givennames", "forenames"], isOptional: true },
    surname: { otherHeadings: ["lastname", "familyname"], isOptional: true },
    balance: {
      otherHeadings: headingsIn(unit, "balance", "openingbalance", "credits", "amount"),
      doubtful: new RegExp(`${LIKE_A_BALANCE.source}|${A_CURRENCY.source}|^(?=.)${fold(unit.plural)}$`, "u"),
      isOptional: true,
    },
    limit: { otherHeadings: headingsIn(unit, "limit", "creditlimit"), doubtful: /limit|overdraft/, isOptional: true },
  },
  summed: "balance",
});

/** A row of payments without its amount. */
function payeeIn({
  cell,
  value,
  headingOf,
}: SheetRow<"account" | "reference" | "paid by" | "held">): Omit<Row, "amount"> {
  const recipient = accountIn(value("account"));
  const answer = /^(?:(yes|y|true|1)|no|n|false|0|)$/i.exec(value("held"));
  demand(answer, `'${value("held")}' is neither yes nor no, in the column '${headingOf("held")}'`);
  demand(!value("paid by") && !answer[1], "it names its payer or is held, so it is for 'commons schedule add'");
  const reference = textIn(cell("reference"), "reference").normalize("NFC");
  if (!reference) return { recipient };
  RowReference.encode(reference);
  return { recipient, reference };
}

/** It fails with a `RangeError` that names the line and what to do. */
export async function rowsOfSheet(file: Uint8Array, unit: Unit, dialect: Dialect = {}): Promise<Row[]> {
  const rows = await readSheet(file, payments(unit), unit, dialect, (row) => {
    const paid = { ...payeeIn(row), amount: row.amount("credits") };
    demand(paid.amount > 0n, "an amount must be above 0");
    return paid;
  });
  demand(rows.length > 0, "the file has no rows");
  return rows;
}

/** Payments that add up to the total, by the sheet's weights. A row whose share is nothing is left out. */
export async function sharesOfSheet(file: Uint8Array, total: bigint, dialect: Dialect = {}): Promise<Row[]> {
  const { account, credits: _, ...optional } = payments(WEIGHTS).columns;
  const weighted: SheetKind<"account" | "weight" | keyof typeof optional> = {
    columns: { account, weight: { otherHeadings: WEIGHT_HEADINGS, isMeasure: true }, ...optional },
    key: { column: "account", form: ACCOUNT_FORM },
    summed: "weight",
  };
  const weights = new Weights();
  const payees = await readSheet(file, weighted, WEIGHTS, dialect, (row) => {
    weights.add(row);
    return payeeIn(row);
  });
  const shares = weights.sharesOf(total);
  return payees
    .map((payee, place) => ({ ...payee, amount: shares[place] as bigint }))
    .filter(({ amount }) => amount > 0n);
}

/** No heading is the very name of the first column, so that a register's own "account" beside the ledger's is refused, and not preferred. */
const rentRoll = (unit: Unit): SheetKind<"ledger account" | "rent"> => ({
  columns: {
    "ledger account": { otherHeadings: ["ledgeraccount", "account", "accountnumber", "accountno"] },
    rent: { otherHeadings: headingsIn(unit, "rent", "monthlyrent", "rentamount") },
  },
  key: { column: "ledger account", form: ACCOUNT_FORM },
  summed: "rent",
});

/** Without those who pay no rent. */
export async function rentsOfSheet(file: Uint8Array, unit: Unit, dialect: Dialect = {}) {
  const seen = new Set<bigint>();
  const rows = await readSheet(file, rentRoll(unit), unit, dialect, ({ value, amountOrZero }) => {
    const amount = amountOrZero("rent");
    demand(amount >= 0n, "a rent is not negative");
    if (amount === 0n) return [];
    const tenant = accountIn(value("ledger account"));
    demand(!seen.has(tenant), "an earlier row has the same account: add them up, or use another name");
    seen.add(tenant);
    return [{ tenant, amount }];
  });
  demand(seen.size > 0, "the file has no rents");
  return rows.flat();
}

/** Who has which account, by a sheet that never leaves this device, such as a register that has been given its accounts. */
export async function namesOfSheet(file: Uint8Array, dialect: Dialect = {}): Promise<Map<bigint, string>> {
  const { name, firstname, surname } = people(Unit.CREDITS).columns;
  const kind: SheetKind<"ledger account" | "name" | "firstname" | "surname"> = {
    columns: { "ledger account": rentRoll(Unit.CREDITS).columns["ledger account"], name, firstname, surname },
    key: { column: "ledger account", form: ACCOUNT_FORM },
  };
  const names = new Map<bigint, string>();
  await readSheet(file, kind, Unit.CREDITS, dialect, (row) => {
    if (!row.value("ledger account")) return;
    const [account, whole] = [accountIn(row.value("ledger account")), nameIn(row)];
    demand((names.get(account) ?? whole) === whole, "an earlier row has another name for that account");
    names.set(account, whole);
  });
  return names;
}

/** With all of its columns, since a mail merge needs people's addresses too. */
export interface RegisterSheet {
  readonly headings: readonly string[];
  readonly rows: readonly (RegisterRow & { readonly cells: readonly string[] })[];
}

export async function registerOfSheet(file: Uint8Array, unit: Unit, dialect: Dialect = {}): Promise<RegisterSheet> {
  let headings: readonly string[] = [];
  const seen = new Set<string>();
  const rows = await readSheet(file, people(unit), unit, dialect, (row) => {
    headings = row.headings.map(intact);
    const cells = headings.map((_, place) => intact(row.cells[place] ?? ""));
    const name = nameIn(row);
    PersonsName.encode(name);
    const [balance, creditLimit] = [row.amountOrZero("balance"), row.amountOrZero("limit")];
    demand(creditLimit >= 0n, "a credit limit is written without a minus");
    demand(
      balance === 0n || !seen.has(JSON.stringify(cells)),
      "an earlier row is the very same: remove one, or tell them apart in another column",
    );
    seen.add(JSON.stringify(cells));
    return { name, balance, creditLimit, details: row.otherCells, cells };
  });
  demand(rows.length > 0, "the file has no rows");
  return { headings, rows };
}

const wordsOf = (name: string) => ` ${name.toLowerCase().replaceAll(",", " ")} `;

function nameIn(row: SheetRow<"name" | "firstname" | "surname">): string {
  const text = (column: "name" | "firstname" | "surname") => textIn(row.cell(column), column);
  const [first, name, last] = [text("firstname"), text("name"), text("surname")];
  const holds = (part: string) => wordsOf(name).includes(wordsOf(part));
  const whole = `${holds(first) && name !== first && name !== last ? "" : first} ${name} ${holds(last) ? "" : last}`
    .trim()
    .normalize("NFC");
  demand(/\p{L}/u.test(whole), "it has no name");
  return whole;
}
