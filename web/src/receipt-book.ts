/** What an outbox remembers of the actions that were done. */

import { Action, Operation } from "./actions.ts";
import { CertifiedHeader } from "./blocks.ts";
import { inVersion3, paymentOf } from "./book.ts";
import { claimCodeIn } from "./claims.ts";
import type { Client } from "./client.ts";
import { labelledHash } from "./crypto.ts";
import { pause } from "./failover.ts";
import { commitmentOf, Opening } from "./opening.ts";
import { asAsked, paymentIdOf } from "./payment-id.ts";
import { foldName } from "./payment-name.ts";
import { Entry, meaningOf, Receipt } from "./receipts.ts";
import { decode, fromHex, toHex } from "./wire.ts";

/** Texts that are found by their names. */
export interface Notes {
  note(name: string): Promise<string | undefined>;
  updateNote(name: string, update: (before: string | undefined) => string): Promise<void>;
}

export interface Paid {
  readonly position: bigint;
  readonly time: bigint;
}

const NEWEST = "newest-receipts";
/** Some 200 payments. That note is written anew for each receipt, so the older half then moves to a page of its own. */
const MAX_NEWEST_CHARACTERS = 1 << 18;
/** It lists the names of those pages. */
const PAGES = "receipt-pages";

/** A transfer is remembered for good, since nothing shows that the member has seen its receipt. */
export class ReceiptBook {
  constructor(
    private readonly client: Client,
    private readonly notes: Notes,
  ) {}

  async file(entry: Entry): Promise<void> {
    const { inclusion, block } = entry.receipt;
    const { signer, operation: signed } = entry.action;
    const operation = asAsked(meaningOf(signed, await this.openingOf(signed)), signer);
    const own = ownNameOf(operation, signer);
    if (own && inclusion.outcome.verdict === "approved")
      await this.notes.updateNote(`approved ${own}`, () => toHex(Action.encode(entry.action)));
    if (inclusion.outcome.verdict !== "done") return;
    const byName = operation.kind === "payDebt" && addsUp(operation) ? paymentIdOf(signer, operation) : undefined;
    for (const name of [own, byName].filter((each) => each !== undefined)) {
      const paid = `${inclusion.position} ${block.header.time} ${toHex(CertifiedHeader.encode(block))}`;
      // By time, since positions are used again after a rescue.
      await this.notes.updateNote(name, (before) =>
        before && paidIn(before).time > block.header.time ? before : paid,
      );
    }
    await this.#update(NEWEST, (others) => [
      ...others.filter((hex) => !hex.includes(toHex(inclusion.actionId))),
      `${this.#branch}:${toHex(Entry.encode(entry))}`,
    ]);
    await this.#turnThePageIfFull();
  }

  /** Before its action is stored, so that a repeat is known whether it is sealed or not. */
  keepOpening(opening: Opening): Promise<void> {
    return this.notes.updateNote(`sealed-${toHex(commitmentOf(opening))}`, () => toHex(Opening.encode(opening)));
  }

  async openingOf(operation: Operation): Promise<Opening | undefined> {
    const note =
      operation.kind === "sealedTransfer" && (await this.notes.note(`sealed-${toHex(operation.commitment)}`));
    return note ? decode(Opening, fromHex(note)) : undefined;
  }

  /** Of those that the ledger cannot tell from their repeats. */
  async lastPaid(operation: Operation, signer: bigint): Promise<Paid | undefined> {
    return addsUp(operation) ? this.lastDone(operation, signer) : undefined;
  }

  /** Of any payment. */
  async lastDone(operation: Operation, signer: bigint): Promise<Paid | undefined> {
    let last: Paid | undefined;
    for (const name of [ownNameOf(operation, signer), ...olderNamesOf(operation, signer)]) {
      const paid = await this.#paidUnder(name);
      if (paid && (!last || paid.position > last.position)) last = paid;
    }
    return last;
  }

  /** An officer's, which may yet lead to that payment. */
  async approvalOf(operation: Operation, signer: bigint): Promise<Action | undefined> {
    const own = ownNameOf(operation, signer);
    const note = own && (await this.notes.note(`approved ${own}`));
    return note ? decode(Action, fromHex(note)) : undefined;
  }

  async #paidUnder(name: string | undefined): Promise<Paid | undefined> {
    const note = name && (await this.notes.note(name));
    if (!note) return undefined;
    const { position, time, block } = paidIn(note);
    return block && this.client.isGivenUp(block) ? undefined : { position, time };
  }

  /** The oldest first. Checking a receipt takes long, so each is marked with the last branch on which it was found to hold. */
  async givenUp(): Promise<Entry[]> {
    const restart = this.client.lastRestart();
    if (!restart) return [];
    const branch = this.#branch;
    const [lost, seen] = [[] as Entry[], new Set<string>()];
    for (const page of await this.#pagesNewestFirst()) {
      const holding = new Map<string, string>();
      let reachesBack = false;
      for (const word of wordsOf(await this.notes.note(page))) {
        const [heldOn, hex = ""] = word.split(":");
        const entry = decode(Entry, fromHex(hex));
        const { actionId, position } = entry.receipt.inclusion;
        // It has been done again since.
        if (seen.has(toHex(actionId))) continue;
        seen.add(toHex(actionId));
        if (heldOn !== branch) {
          await pause(0);
          if (this.client.isGivenUp(entry.receipt.block)) {
            lost.push(entry);
            continue;
          }
          holding.set(word, `${branch}:${hex}`);
        }
        reachesBack ||= position < restart.position;
      }
      if (holding.size > 0) await this.#update(page, (all) => all.map((word) => holding.get(word) ?? word));
      if (reachesBack) break;
    }
    return lost.sort((one, other) => Number(one.receipt.inclusion.position - other.receipt.inclusion.position));
  }

  async strike(receipt: Receipt): Promise<void> {
    const hex = toHex(Receipt.encode(receipt));
    for (const page of await this.#pagesNewestFirst()) {
      if ((await this.notes.note(page))?.includes(hex))
        return this.#update(page, (all) => all.filter((word) => !word.endsWith(hex)));
    }
  }

  get #branch(): string {
    return toHex(this.client.verifier.branch.hash);
  }

  async #pagesNewestFirst(): Promise<string[]> {
    return [NEWEST, ...wordsOf(await this.notes.note(PAGES))];
  }

  /** A page is named for what it holds, and written first, so neither a crash nor another tab loses an entry. */
  async #turnThePageIfFull(): Promise<void> {
    const note = (await this.notes.note(NEWEST)) ?? "";
    if (note.length <= MAX_NEWEST_CHARACTERS) return;
    const all = wordsOf(note);
    const older = all.slice(0, Math.ceil(all.length / 2));
    const page = `receipts-${toHex(labelledHash(PAGES, new TextEncoder().encode(older.join())))}`;
    await this.#update(page, () => older);
    await this.#update(PAGES, (others) => [...new Set([page, ...others])]);
    await this.#update(NEWEST, (words) => words.filter((word) => !older.includes(word)));
  }

  #update(name: string, update: (words: string[]) => string[]): Promise<void> {
    return this.notes.updateNote(name, (before) => update(wordsOf(before)).join(" "));
  }
}

/** The ledger cannot tell such a payment's repeat from another. */
const addsUp = (operation: Operation) =>
  operation.kind === "transfer" ||
  operation.kind === "settleEscrow" ||
  (operation.kind === "payDebt" && operation.debt.kind !== "request") ||
  (operation.kind === "writeRecords" &&
    operation.fee !== undefined &&
    !operation.writes.some(({ kind }) => kind === "put")) ||
  (operation.kind === "payRequest" && claimCodeIn(operation.made) !== undefined);
const nameOf = (operation: Operation) => toHex(Operation.encode(operation));

/** Its identity, and which of the debts with that name it pays. One that the ledger pays once for its terms is kept apart from a transfer. */
function ownNameOf(operation: Operation, signer: bigint): string | undefined {
  const id = paymentIdOf(signer, operation);
  if (!id) return addsUp(operation) ? nameOf(operation) : undefined;
  if (operation.kind !== "payDebt") return addsUp(operation) ? id : `${id} terms`;
  const { debt } = operation;
  const which = debt.kind === "month" ? debt.month : debt.kind === "request" ? debt.made : "";
  return `${id} ${debt.kind} ${debt.kind === "invoice" ? debt.debtor : which}`;
}

/** Up to version 4, a note was named by the operation as it was spelt. A store cannot list its notes, so they stay where they are. */
function olderNamesOf(operation: Operation, signer: bigint): string[] {
  if (!addsUp(operation)) return [];
  if (operation.kind === "transfer" || operation.kind === "payRequest") {
    const { recipient, amount, reference = "" } = operation;
    return [nameOf(operation), `by-hand ${recipient} ${amount} ${foldName(reference)}`];
  }
  if (operation.kind !== "payDebt" || BigInt(operation.payer) !== signer) return [];
  const { payer, debt, amount } = operation;
  return [nameOf(debt.kind === "month" ? paymentOf(payer, debt, 0n, amount) : inVersion3(operation, signer))];
}

const wordsOf = (note = "") => note.split(" ").filter(Boolean);

/** Version 1 kept no block. */
function paidIn(note: string): Paid & { readonly block: CertifiedHeader | undefined } {
  const [position = "", time = "", block] = wordsOf(note);
  return {
    position: BigInt(position),
    time: BigInt(time),
    block: block ? decode(CertifiedHeader, fromHex(block)) : undefined,
  };
}
