/** The cases that hold this library and Java's to the same answers. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { claimKey, INVOICE, REFUND } from "../src/claims.ts";
import {
  type Claim,
  type Client,
  Dues,
  meaningOfPayment,
  monthOf,
  NO_BOARD,
  offersAmong,
  type Query,
  queries,
  type Reading,
  type Row,
  rowsPaidBefore,
  rowsThatStandTwice,
  slotOf,
  sorts,
} from "../src/index.ts";

process.env.TZ = "UTC";

type Terms = { recipient: number; amount: number; reference: string };

interface Cases {
  readonly offers: {
    title: string;
    time: string;
    rents: { name: string; amount: number; nextMonth: string; held: boolean }[];
    claims: {
      kind: string;
      name: string;
      month?: string;
      amount: number;
      paid: number;
      forgiven: number;
      consent: Claim["consent"];
    }[];
    offers: unknown[];
    payments: { reference: string; amount: number; answer: string; debt?: number }[];
  }[];
  readonly runs: {
    title: string;
    rows: Terms[];
    paid: (Terms & { daysAgo: number })[];
    twice: number[][];
    paidBefore: number[][];
  }[];
}

const cases: Cases = JSON.parse(readFileSync(new URL("payment-cases.json", import.meta.url), "utf8"));
const [PAYER, PAYEE] = [4n, 9n];
const DAY_MILLIS = 86_400_000n;
const key = new Uint8Array(32).fill(1);
const client = { verifier: { version: 4n, hadLeftVersion1Before: () => true } } as unknown as Client;

const monthIn = (written: string) => monthOf(BigInt(Date.parse(written)));
const written = (month: bigint) => new Date(Date.UTC(1970, Number(month))).toISOString().slice(0, 7);

test.mock.method(queries, "entries", (sort: unknown) => ({ sort }));

function duesIn({ time, rents, claims }: Cases["offers"][number]): Dues {
  const mandates = rents.map(({ amount, nextMonth, ...rent }) => ({
    ...rent,
    kind: "monthly",
    key,
    recipient: PAYEE,
    amount: BigInt(amount),
    nextMonth: monthIn(nextMonth),
  }));
  const entries = claims.map(({ kind, name, month, amount, paid, forgiven, consent }) => ({
    sort:
      paid + forgiven === amount || consent === "declined"
        ? sorts.paid
        : consent === "offered"
          ? sorts.offers
          : sorts.debts,
    key: claimKey(PAYEE, name, month ? slotOf(monthIn(month)) : kind === "refund" ? REFUND : INVOICE),
    value: {
      name,
      amount: BigInt(amount),
      paid: BigInt(paid),
      forgiven: BigInt(forgiven),
      consent,
      day: 0n,
      secret: 0n,
    },
  }));
  const account = { key, tree: {}, extension: { otherKeys: [], board: NO_BOARD, votes: [], mandates } };
  const read = async <T>(query: Query<T>) => {
    const value = "sort" in query ? { entries: entries.filter(({ sort }) => sort === query.sort) } : account;
    return { value, time: BigInt(Date.parse(time)) } as Reading<T>;
  };
  return new Dues(client, PAYER, { party: PAYEE, read });
}

for (const each of cases.offers) {
  test(each.title, async () => {
    const payable = await duesIn(each).payable();
    const offers = offersAmong(payable);
    assert.deepEqual(
      offers.map(({ kind, name, month, paid, left, isAhead = false }) => ({
        kind,
        name,
        ...(month !== undefined && { month: written(month) }),
        paid: Number(paid),
        left: Number(left),
        ahead: isAhead,
      })),
      each.offers,
    );
    const answers = each.payments.map(({ reference, amount }) => {
      const meaning = meaningOfPayment(payable, { reference, amount: BigInt(amount) });
      return {
        reference,
        amount,
        answer: meaning.kind,
        ...(meaning.kind === "debt" && { debt: offers.indexOf(meaning.due) }),
      };
    });
    assert.deepEqual(answers, each.payments);
  });
}

for (const each of cases.runs) {
  test(each.title, () => {
    const now = 100n * DAY_MILLIS;
    const rowOf = ({ recipient, amount, reference }: Terms): Row => ({
      recipient: BigInt(recipient),
      amount: BigInt(amount),
      reference,
    });
    const paid = each.paid.map(({ recipient, amount, reference, daysAgo }) => ({
      counterparty: BigInt(recipient),
      amount: BigInt(amount),
      reference,
      time: now - BigInt(daysAgo) * DAY_MILLIS,
    }));
    const rows = each.rows.map(rowOf);
    assert.deepEqual([...rowsThatStandTwice(rows)], each.twice);
    assert.deepEqual(
      [...rowsPaidBefore(rows, paid, now)].map(([row, line]) => [row, paid.indexOf(line)]),
      each.paidBefore,
    );
  });
}
