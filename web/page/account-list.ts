import { signal } from "@preact/signals";
import type { Shelf } from "./shelf.ts";

const HIDDEN = "hidden";

/** Accounts that concern the member, such as their wards or their tenants. Unlike the ledger's lists, no stranger can add to it, and it keeps those who have left. */
export class AccountList {
  readonly all = signal<readonly bigint[]>([]);

  constructor(private readonly shelf: Shelf) {
    this.#load();
  }

  add(account: bigint): void {
    if (!this.all.peek().includes(account)) this.#set(account, String(account));
  }

  /** Adds it, unless the member has removed it. */
  suggest(account: bigint): void {
    if (!this.knows(account)) this.add(account);
  }

  /** Whether it is on the list, or has been removed. */
  knows(account: bigint): boolean {
    return this.shelf.get(String(account)) !== undefined;
  }

  isRemoved(account: bigint): boolean {
    return this.shelf.get(String(account)) === HIDDEN;
  }

  remove(account: bigint): void {
    this.#set(account, HIDDEN);
  }

  #set(account: bigint, value: string): void {
    this.shelf.set(String(account), value);
    this.#load();
  }

  #load(): void {
    this.all.value = this.shelf
      .values()
      .filter((value) => value !== HIDDEN)
      .map(BigInt);
  }
}
