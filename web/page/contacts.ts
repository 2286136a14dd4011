import { signal } from "@preact/signals";
import { decode, fromHex, isNameOf, Link, type LinkOf, type NameCard, toHex } from "../src/index.ts";
import type { Connection } from "./connection.ts";
import type { Shelf } from "./shelf.ts";

/** The names that this browser has been shown, the member's own among them. Each is kept as a request with no amount. */
export class Contacts {
  readonly all = signal<readonly LinkOf<"pay">[]>([]);

  constructor(
    private readonly connection: Connection,
    private readonly shelf: Shelf,
  ) {
    this.#load();
  }

  cardOf(account: bigint): NameCard | undefined {
    return this.all.value.find((contact) => contact.account === account)?.card;
  }

  request(account: bigint, card: NameCard | undefined, amount = 0n, reference = ""): LinkOf<"pay"> {
    const { network } = this.connection.client.verifier;
    return { kind: "pay", networkTag: network.slice(0, 4), account, card, amount, reference };
  }

  /** Asked again before every payment, since a steward's word ends with their office. */
  async verifiedName(account: bigint, card: NameCard | undefined): Promise<string | undefined> {
    return card && (await isNameOf(this.connection.client, account, card, this.connection.once))
      ? card.name
      : undefined;
  }

  keep(account: bigint, card: NameCard): void {
    this.shelf.set(String(account), toHex(Link.encode(this.request(account, card))));
    this.#load();
  }

  forget(account: bigint): void {
    this.shelf.remove(String(account));
    this.#load();
  }

  #load(): void {
    this.all.value = this.shelf.values().map((hex) => decode(Link, fromHex(hex)) as LinkOf<"pay">);
  }
}
