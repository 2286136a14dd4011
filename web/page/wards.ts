import { signal } from "@preact/signals";
import type { Shelf } from "./shelf.ts";

/** The accounts that the member is a guardian or an officer of. Nothing on the ledger leads from them to those. */
export class Wards {
  readonly all = signal<readonly bigint[]>([]);

  constructor(private readonly shelf: Shelf) {
    this.all.value = shelf.values().map(BigInt);
  }

  add(account: bigint): void {
    this.shelf.set(String(account), String(account));
    this.all.value = this.shelf.values().map(BigInt);
  }

  remove(account: bigint): void {
    this.shelf.remove(String(account));
    this.all.value = this.shelf.values().map(BigInt);
  }
}
