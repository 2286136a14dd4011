/** What an outbox remembers of the actions that were done. */

import { Operation } from "./actions.ts";
import { CertifiedHeader } from "./blocks.ts";
import { claimCodeIn } from "./claims.ts";
import type { Client } from "./client.ts";
import { pause } from "./failover.ts";
import { commitmentOf, Opening } from "./opening.ts";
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
/** Some 200 payments. A rescue gives up the newest blocks, and the note is written anew for each receipt. */
const MAX_NEWEST_CHARACTERS = 1 << 18;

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
    if (addsUp(operation)) {
      const paid = `${inclusion.position} ${block.header.time} ${toHex(CertifiedHeader.encode(block))}`;
      // By time, since positions are used again after a rescue.
      await this.notes.updateNote(nameOf(operation), (before) =>
        before && paidIn(before).time > block.header.time ? before : paid,
      );
    }
    await this.#updateNewest((others) => [
      ...others.filter((hex) => !hex.includes(toHex(inclusion.actionId))),
      `${this.#branch}:${toHex(Entry.encode(entry))}`,
    ]);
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

  async lastPaid(operation: Operation): Promise<Paid | undefined> {
    const note = addsUp(operation) && (await this.notes.note(nameOf(operation)));
    if (!note) return undefined;
    const { position, time, block } = paidIn(note);
    return block && this.client.isGivenUp(block) ? undefined : { position, time };
  }

  /** The oldest first. Checking a receipt takes long, so each is marked with the last branch on which it was found to hold. */
  async givenUp(): Promise<Entry[]> {
    if (!this.client.lastRestart()) return [];
    const branch = this.#branch;
    const [lost, holding] = [[] as Entry[], new Map<string, string>()];
    for (const word of wordsOf(await this.notes.note(NEWEST))) {
      const [heldOn, hex = ""] = word.split(":");
      if (heldOn === branch) continue;
      const entry = decode(Entry, fromHex(hex));
      if (this.client.isGivenUp(entry.receipt.block)) lost.push(entry);
      else holding.set(word, `${branch}:${hex}`);
      await pause(0);
    }
    if (holding.size > 0) await this.#updateNewest((all) => all.map((word) => holding.get(word) ?? word));
    return lost.sort((one, other) => Number(one.receipt.inclusion.position - other.receipt.inclusion.position));
  }

  strike(receipt: Receipt): Promise<void> {
    return this.#updateNewest((all) => all.filter((hex) => !hex.endsWith(toHex(Receipt.encode(receipt)))));
  }

  get #branch(): string {
    return toHex(this.client.verifier.branch.hash);
  }

  #updateNewest(update: (entries: string[]) => string[]): Promise<void> {
    return this.notes.updateNote(NEWEST, (before) => {
      const all = update(wordsOf(before)).join(" ");
      const excess = all.length - MAX_NEWEST_CHARACTERS;
      return excess > 0 ? all.slice(all.indexOf(" ", excess) + 1) : all;
    });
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
