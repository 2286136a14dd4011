/** What counts as a payment's repeat. Java's `RepeatCasesTest` is held to the same cases. */
import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { PayDebt } from "../src/actions.ts";
import { referenceOf } from "../src/claims.ts";
import { FolderStore } from "../src/folder-store.ts";
import { type Client, type Ending, isNever, monthOf, type Operation, paymentOf, payOut } from "../src/index.ts";
import { mayRepeat, paymentIdOf } from "../src/payment-id.ts";
import { ReceiptBook } from "../src/receipt-book.ts";

type Payment = { form: string; name: string; amount: number; month?: string } & Partial<
  Record<"payer" | "paid" | "made" | "left" | "held", number>
>;

const cases: {
  identities: { title: string; payments: Payment[] }[];
  repeats: { title: string; payment: Payment; byName: boolean; earlier: Payment; done: string; mayRepeat: boolean }[];
  never: { verdict?: string; payer: number; earlier: "none" | "unseen" | "possible"; isNever: boolean }[];
} = JSON.parse(readFileSync(new URL("repeat-cases.json", import.meta.url), "utf8"));
const [SIGNER, PAYEE] = [4n, 9n];

function operationOf({ form, name, month = "", ...given }: Payment): Operation {
  const [payer, amount, paid, made] = [given.payer ?? SIGNER, given.amount, given.paid, given.made].map((each) =>
    BigInt(each ?? 0),
  ) as [bigint, bigint, bigint, bigint];
  const terms = { recipient: PAYEE, amount, reference: referenceOf(name) };
  const owed = { creditor: PAYEE, name };
  if (form === "transfer") return { kind: "transfer", ...terms };
  if (form === "request") return { kind: "payRequest", ...terms, made };
  if (form === "from") return { kind: "payFrom", treasury: payer, ...terms, made, left: BigInt(given.left ?? 0) };
  if (form === "link") return paymentOf(payer, { kind: "request", ...owed, amount, made }, 0n, amount);
  if (form === "invoice")
    return paymentOf(payer, { kind: "invoice", ...owed, debtor: payer, secret: 0n }, paid, amount);
  if (form === "month")
    return paymentOf(
      payer,
      { kind: "month", ...owed, month: monthOf(BigInt(Date.parse(`${month}-15`))) },
      paid,
      amount,
    );
  const held = { name, row: 0n, payer, recipient: PAYEE, amount: BigInt(given.held ?? 0), reference: "", secret: 1n };
  return payOut(payer, { ...held, terms: { lastDay: 1n, arbiter: undefined } }, form as "release" | "return", amount);
}

test("a payment has one identity, and no other has it", () => {
  const ids = cases.identities.map(({ title, payments }) => {
    const own = new Set(payments.map((each) => paymentIdOf(SIGNER, operationOf(each))));
    assert.equal(own.size, 1, title);
    return [...own][0];
  });
  assert.equal(new Set(ids.filter(Boolean)).size, ids.length);
});

for (const each of cases.repeats) {
  test(each.title, () => {
    const part = { ...(operationOf(each.payment) as PayDebt), isByName: each.byName };
    assert.equal(mayRepeat(part, operationOf(each.earlier), BigInt(Date.parse(each.done))), each.mayRepeat);
  });
}

test("never is said only of what no equal action can have done", () => {
  for (const each of cases.never) {
    const operation = operationOf({ form: "invoice", name: "No. 7", amount: 40, payer: each.payer });
    const entry = { action: { signer: SIGNER, operation }, receipt: { inclusion: { outcome: each } } };
    const ending = (each.verdict ? { kind: "applied", entry } : { kind: "unsent" }) as unknown as Ending;
    assert.equal(isNever(ending, each.earlier), each.isNever, JSON.stringify(each));
  }
});

test("a folder of version 4 still knows its payments", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "outbox-"));
  context.after(() => rmSync(folder, { recursive: true }));
  cpSync(new URL("../../migrate/fixtures/outboxes-4/typescript", import.meta.url), folder, { recursive: true });
  const book = new ReceiptBook({ isGivenUp: () => false } as unknown as Client, new FolderStore(folder));
  const transfer = (recipient: bigint, amount: bigint, reference = "") =>
    ({ kind: "transfer", recipient, amount, reference }) as const;
  const repeats = [
    transfer(3n, 5n),
    transfer(3n, 6n, "Eggs"),
    transfer(2n, 13n, "NO. 7"),
    transfer(1n, 14n, "rent"),
    paymentOf(0n, { kind: "invoice", creditor: 2n, name: "No. 7", debtor: 0n, secret: 530_230n }, 50n, 15n),
    paymentOf(0n, { kind: "month", creditor: 1n, name: "Rent", month: 684n }, 41n, 16n),
    transfer(3n, 7n),
  ];

  const found = await Promise.all(repeats.map((each) => book.lastPaid(each, 0n)));

  assert.deepEqual(
    found.map((each) => each?.position),
    [11n, 12n, 13n, 14n, 15n, 16n, undefined],
  );
});
