import {
  ACTION_LIFE_MILLIS,
  type Action,
  ActionClosed,
  decode,
  draftInvitation,
  fateOf,
  foldName,
  fromHex,
  InvitationDraft,
  invitationOf,
  isSameName,
  type LinkOf,
  type Member,
  type Receipt,
  type Setback,
  type Trying,
  toHex,
} from "../src/index.ts";
import type { Connection } from "./connection.ts";
import { Shelf } from "./shelf.ts";

/** An invitation is kept from before its account is opened until the steward is done with its link, so making it again shows that link. */
export class Invitations {
  constructor(
    private readonly connection: Connection,
    private readonly steward: Member,
    private readonly shelf: Shelf,
  ) {}

  async make(
    name: string,
    account: bigint | undefined,
    onSetback: Trying["onSetback"],
  ): Promise<{ link: LinkOf<"join">; forget: () => Promise<void> }> {
    await Shelf.recover();
    const written = account === undefined ? name : `${name} ${account}`;
    const place = this.shelf.entries().find(([each]) => isSameName(each, written))?.[0] ?? foldName(written);
    const stored = this.shelf.get(place);
    const kept =
      stored ??
      toHex(InvitationDraft.encode(await draftInvitation(this.steward, name, { ...this.connection.once, account })));
    if (!stored && !(await this.shelf.keepFirst(place, kept))) {
      throw new Error("Another tab is making a link for that name.");
    }
    const draft = decode(InvitationDraft, fromHex(kept));
    const receipt = await this.#receiptOf(draft, onSetback);
    const isOpened = receipt?.inclusion.outcome.created !== undefined;
    if (!isOpened) await this.shelf.discardIf(place, kept);
    if (!isOpened && stored) return this.make(name, account, onSetback);
    if (!receipt) throw new Error("It lapsed, and no account was opened. It is safe to do it again.");
    const link = await invitationOf(this.steward, draft, receipt, this.connection.nodes);
    return { link, forget: () => this.shelf.discardIf(place, kept) };
  }

  stored(): Action[] {
    return this.shelf.values().map((hex) => decode(InvitationDraft, fromHex(hex)).action);
  }

  /** None if it is proved that the action never takes a position. */
  async #receiptOf({ action }: InvitationDraft, onSetback: Trying["onSetback"]): Promise<Receipt | undefined> {
    const { client, once } = this.connection;
    const note = (setback: Setback) => {
      this.connection.note(setback);
      onSetback?.(setback);
    };
    try {
      return await client.submit(action, { patienceMillis: 2 * ACTION_LIFE_MILLIS, onSetback: note });
    } catch (error) {
      if (!(error instanceof ActionClosed)) throw error;
      if (error.how === "expired") return undefined;
      const fate = await fateOf(client, action, once);
      if (fate.kind === "open") throw error;
      return fate.kind === "applied" ? fate.entry.receipt : undefined;
    }
  }
}
