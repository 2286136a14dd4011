/** All that the ledger holds of one account, each part proved. */
import type { Operation } from "./actions.ts";
import type { Client } from "./client.ts";
import { Dues } from "./dues.ts";
import type { Trying } from "./failover.ts";
import { entriesFrom } from "./lists.ts";
import { queries } from "./queries.ts";
import { RUNS, sorts } from "./sorts.ts";
import { entryAt, statement } from "./statement.ts";
import type { Sort } from "./tree.ts";
import { toHex } from "./wire.ts";

const READS_AT_ONCE = 16;
const ONLY_PAY = new Set<Operation["kind"] | undefined>([
  "transfer",
  "sealedTransfer",
  "payRequest",
  "payDebt",
  "collect",
]);

export type AccountExport = Awaited<ReturnType<typeof exportAccount>>;

/** Its payments are in the statement, and `actions` has all else that it signed, the newest first. */
export async function exportAccount(client: Client, account: bigint, trying: Trying = {}) {
  const listOf = async <K, V>(sort: Sort<K, V>, first: K) => {
    const all = [];
    for await (const entry of entriesFrom(client, sort, account, first, trying)) all.push(entry);
    return all;
  };
  const { rows, unit } = await statement(client, account, {}, trying);
  const own = rows.map(({ line }) => line).filter(({ number }) => number !== undefined);
  const actions = [];
  for (let first = 0; first < own.length; first += READS_AT_ONCE) {
    const some = own.slice(first, first + READS_AT_ONCE);
    const signed = await Promise.all(some.map(({ position }) => signedAt(client, position, trying)));
    actions.push(...signed.filter(({ operation }, at) => some[at]?.flow === "none" || !ONLY_PAY.has(operation?.kind)));
  }
  const dues = new Dues(client, account, trying);
  return {
    network: client.verifier.network,
    unit,
    account,
    record: await client.read(queries.account(account), trying),
    statement: rows.map(({ line, balance }) => ({ ...line, balance })),
    claims: (
      await Promise.all([
        dues.receivables().then(({ owed, promised }) => [...owed, ...promised]),
        dues.offered(),
        dues.owedBy(),
        dues.settled(),
        dues.paid(),
      ])
    ).flat(),
    tenants: await listOf(sorts.tenants, 0n),
    wards: await listOf(sorts.wards, 0n),
    readers: await listOf(sorts.readers, 0n),
    creditLines: await listOf(sorts.creditLines, 0n),
    runs: await listOf(RUNS, new Uint8Array(16)),
    actions,
  };
}

async function signedAt(client: Client, position: bigint, trying: Trying) {
  const entry = await entryAt(client, position, trying);
  const { verdict, created } = entry.receipt.inclusion.outcome;
  const operation = "action" in entry ? entry.action.operation : undefined;
  const isPost = operation?.kind === "post" && created !== undefined;
  const text = isPost ? (await client.read(queries.post(created), trying)).value?.text : undefined;
  return {
    position,
    operation,
    verdict,
    created,
    text: text && isPost && !operation.seal ? new TextDecoder().decode(text) : text,
    receipt: client.verifier.receiptFile(entry),
  };
}

/** Whole numbers are written as texts, since JSON's would round, and bytes in hexadecimal. */
export const exportAsJson = (all: AccountExport) =>
  JSON.stringify(
    all,
    (_, value) => (typeof value === "bigint" ? String(value) : value instanceof Uint8Array ? toHex(value) : value),
    1,
  );
