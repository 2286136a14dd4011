import { signal } from "@preact/signals";
import { equal, formatKeyFile, type KeyFile, parseKeyFile, queries } from "../src/index.ts";
import type { Connection } from "./connection.ts";
import type { Shelf } from "./shelf.ts";

const ACCOUNTS_PER_LOOK = 64n;

/** The member's key, which never leaves this browser except as a backup that they ask for. */
export class Keyring {
  readonly held = signal<KeyFile | undefined>(undefined);
  readonly isBackedUp = signal(false);
  readonly shelf: Shelf;

  constructor(private readonly connection: Connection) {
    this.shelf = connection.shelf.within("member");
    const stored = this.shelf.get("key");
    this.held.value = stored ? parseKeyFile(stored) : undefined;
    this.isBackedUp.value = this.shelf.get("backed-up") !== undefined;
  }

  keep(file: KeyFile): void {
    const other = this.shelf.get("key");
    if (other && !equal(parseKeyFile(other).key.publicKey, file.key.publicKey)) {
      throw new Error("Another tab has put a different key in this browser. Reload this page.");
    }
    this.shelf.set("key", formatKeyFile(file));
    // A backup from before enrolment lacks the account's number, which nothing can find from the key alone.
    this.shelf.remove("backed-up");
    this.isBackedUp.value = false;
    this.held.value = file;
    navigator.storage?.persist?.();
  }

  noteBackup(): void {
    this.shelf.set("backed-up", "yes");
    this.isBackedUp.value = true;
  }

  /** Takes an account as the key's own once the ledger proves that it is. */
  async claim({ key }: KeyFile, account: bigint): Promise<void> {
    const { value } = await this.connection.read(queries.account(account));
    if (!value || !equal(value.key, key.publicKey)) throw new Error("That account does not belong to this key.");
    this.keep({ key, account });
  }

  /** Accounts are numbered as they are opened, so it is enough to look at each new one once. */
  async lookForAccount({ key }: KeyFile): Promise<void> {
    const { accountCount } = await this.connection.read(queries.account(0n));
    const recent = accountCount > ACCOUNTS_PER_LOOK ? accountCount - ACCOUNTS_PER_LOOK : 0n;
    const first = BigInt(this.shelf.get("looked-until") ?? recent);
    const numbers: bigint[] = [];
    for (let next = first; next < accountCount && numbers.length < ACCOUNTS_PER_LOOK; next++) numbers.push(next);
    if (numbers.length === 0) return;
    const readings = await this.connection.readAll(numbers.map(queries.account));
    const account = numbers[readings.findIndex(({ value }) => value && equal(value.key, key.publicKey))];
    if (account !== undefined) this.keep({ key, account });
    else this.shelf.set("looked-until", String(first + BigInt(numbers.length)));
  }
}
