/** What an outbox remembers of the actions that were done. */
import { Operation } from "./actions.ts";
import { CertifiedHeader } from "./blocks.ts";
import { Entry } from "./receipts.ts";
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
  constructor(private readonly notes: Notes) {}

  async file(entry: Entry): Promise<void> {
    const { inclusion, block } = entry.receipt;
    const { operation } = entry.action;
    if (inclusion.outcome.verdict !== "done") return;
    if (operation.kind === "transfer") {
      const paid = `${inclusion.position} ${block.header.time} ${toHex(CertifiedHeader.encode(block))}`;
      // By time, since positions are used again after a rescue.
      await this.notes.updateNote(nameOf(operation), (before) =>
        before && paidIn(before).time > block.header.time ? before : paid,
      );
    }
    await this.#updateNewest((others) => [
      ...others.filter((hex) => !hex.includes(toHex(inclusion.actionId))),
      toHex(Entry.encode(entry)),
    ]);
  }

  async lastPaid(operation: Operation): Promise<Paid | undefined> {
    const note = operation.kind === "transfer" && (await this.notes.note(nameOf(operation)));
    if (!note) return undefined;
    return paidIn(note);
  }

  #updateNewest(update: (entries: string[]) => string[]): Promise<void> {
    return this.notes.updateNote(NEWEST, (before) => {
      const all = update(wordsOf(before)).join(" ");
      const excess = all.length - MAX_NEWEST_CHARACTERS;
      return excess > 0 ? all.slice(all.indexOf(" ", excess) + 1) : all;
    });
  }
}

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
