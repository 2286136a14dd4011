import { Member, type SigningKey } from "../src/index.ts";
import type { Connection } from "./connection.ts";
import { Outbox } from "./outbox.ts";
import { Passbook } from "./passbook.ts";
import type { Shelf } from "./shelf.ts";

/** All that the views need of an enrolled member. */
export class Session {
  readonly passbook: Passbook;
  readonly outbox: Outbox;

  constructor(
    readonly connection: Connection,
    readonly account: bigint,
    readonly key: SigningKey,
    shelf: Shelf,
  ) {
    const member = new Member(connection.client, account, key);
    this.passbook = new Passbook(connection, account, shelf.within("payments"), shelf.within("searched"));
    this.outbox = new Outbox(connection, member, shelf.within("outbox"), (entry) => {
      this.passbook.add(entry);
      this.passbook.refresh().catch(() => {});
    });
  }

  /** The member's own record, once it has been read. */
  get record() {
    return this.passbook.reading.value?.value;
  }
}
