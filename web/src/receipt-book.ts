/** What an outbox remembers of the actions that were done. */

import { Operation } from "./actions.ts";
import { CertifiedHeader } from "./blocks.ts";
import { inVersion3, paymentOf } from "./book.ts";
import { claimCodeIn } from "./claims.ts";
import type { Client } from "./client.ts";
import { labelledHash } from "./crypto.ts";
import { pause } from "./failover.ts";
import { commitmentOf, Opening } from "./opening.ts";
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
    const operation = meaningOf(entry.action.operation, await this.openingOf(entry.action.operation));
    if (inclusion.outcome.verdict !== "done") return;
    for (const name of namesOf(operation, entry.action.signer)) {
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

  async lastPaid(operation: Operation, signer = -1n): Promise<Paid | undefined> {
    const own = await this.#paidUnder(namesOf(operation, signer)[0]);
    const asPart =
      operation.kind === "transfer" && operation.reference
        ? await this.#paidUnder(nameByHand(operation.recipient, operation.amount, operation.reference))
        : undefined;
    return asPart && (!own || asPart.time > own.time) ? asPart : own;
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
  (operation.kind === "writeRecords" &&
    operation.fee !== undefined &&
    !operation.writes.some(({ kind }) => kind === "put")) ||
  (operation.kind === "payRequest" && claimCodeIn(operation.made) !== undefined);
const nameOf = (operation: Operation) => toHex(Operation.encode(operation));

/**
 * Under which a payment is remembered, its own name first. A program that is run again reads a debt anew, and would pay an equal part on top of
 * its first. So a part is known without what was paid before it, and as the transfer that it may have been asked for as.
 */
function namesOf(operation: Operation, signer: bigint): string[] {
  if (operation.kind !== "payDebt") return addsUp(operation) ? [nameOf(operation)] : [];
  const { payer, debt, amount } = operation;
  if (debt.kind === "request" || BigInt(payer) !== signer) return [];
  // Version 3 has left its notes in its own form, which names no month.
  const part = debt.kind === "month" ? paymentOf(payer, debt, 0n, amount) : inVersion3(operation, signer);
  return [nameOf(part), nameByHand(debt.creditor, amount, debt.name)];
}

/** However it is spelt. */
const nameByHand = (creditor: bigint, amount: bigint, name: string) =>
  `by-hand ${creditor} ${amount} ${foldName(name)}`;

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
