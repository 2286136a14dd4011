import type { Client } from "./client.ts";
import { pairOfDevice } from "./closed/hpke.ts";
import type { Trying } from "./failover.ts";
import { changeOf, type Line } from "./lines.ts";
import { Opening, opens, sealedReferenceIn } from "./opening.ts";
import { isSameName } from "./payment-name.ts";
import { queries } from "./queries.ts";
import { contentsOf, contextOf, isAddressedTo, type OpeningDevice, Secret, secretOf } from "./reference-envelope.ts";
import { isDenial } from "./setback.ts";
import { SHARED_REFERENCES } from "./sorts.ts";
import type { WholePost } from "./state.ts";
import { entryAt } from "./statement.ts";
import { list, record, varint } from "./wire.ts";

export const SECRETS_PER_SHARE = 600;
export const SharedSecrets = list(record({ post: varint, secret: Secret }), SECRETS_PER_SHARE);

const READS_AT_ONCE = 128;
/** Of one sender, who could otherwise keep a reader busy for good. */
const MAX_SHARES_READ = 256;

/** `locked`: it is for none of these keys. `unavailable`: no node gave it, this time. */
export type Unsealed =
  | { readonly state: "open"; readonly post: bigint; readonly secret: Uint8Array; readonly opening: Opening }
  | { readonly state: "erased" | "locked" | "unavailable" };

/** One sender's gift of references' secrets. Only a key that it is addressed to can tell which they are. */
interface Share {
  readonly envelope: Uint8Array;
  readonly secrets: ReadonlyMap<bigint, Uint8Array> | undefined;
}

/** A sealed reference that is not erased, and whom it was given to. */
export interface Held {
  readonly unsealed: Unsealed;
  isGivenTo(key: Uint8Array): boolean;
  /** Also if the key has a share that this device cannot read. */
  mayBeGivenTo(key: Uint8Array): boolean;
}

/** A line's reference, or nothing if that is sealed and has not been opened. */
export type TextOf = (line: Line) => string | undefined;

export const plainTextOf: TextOf = ({ reference }) => (sealedReferenceIn(reference) ? undefined : reference);

/** For checks against paying twice, so a reference that does not open may be called anything. */
export const mayBeCalled = (text: string | undefined, name: string) => text === undefined || isSameName(text, name);

/** Opens one account's sealed references, with the keys that the client reads as for it. */
export class ReferenceReader {
  readonly #shared = new Map<bigint, Promise<Share[]>>();
  #devices: Promise<OpeningDevice[]> | undefined;

  constructor(
    private readonly client: Client,
    private readonly account: bigint,
    private readonly trying: Trying = {},
  ) {}

  /** By position, for those of the account's lines that have a sealed reference. */
  async open(lines: readonly Line[]): Promise<Map<bigint, Unsealed>> {
    const found = new Map<bigint, Unsealed>();
    const hasKeys = (await this.#ownDevices()).length > 0;
    await this.#unsealEach(lines, hasKeys, ({ line }, unsealed) => found.set(line.position, unsealed));
    return found;
  }

  /** For a change of the account's keys. One that no node gives is `unavailable`, and given to nobody. */
  async holdings(lines: readonly Line[]): Promise<Held[]> {
    const found: Held[] = [];
    await this.#unsealEach(lines, true, async ({ line, post }, unsealed, envelope) => {
      if (!envelope && unsealed.state !== "unavailable") return;
      const shares = envelope ? await this.#sharesAbout(line, envelope) : [];
      const isGivenTo = (key: Uint8Array) =>
        (envelope !== undefined && isAddressedTo(envelope, key)) ||
        shares.some((share) => share.secrets?.has(post) && isAddressedTo(share.envelope, key));
      const mayBeGivenTo = (key: Uint8Array) =>
        isGivenTo(key) || shares.some((share) => !share.secrets && isAddressedTo(share.envelope, key));
      found.push({ unsealed, isGivenTo, mayBeGivenTo });
    });
    return found;
  }

  async #unsealEach(
    lines: readonly Line[],
    readsEnvelopes: boolean,
    take: (sealed: { line: Line; post: bigint }, unsealed: Unsealed, envelope: Uint8Array | undefined) => unknown,
  ): Promise<void> {
    const all = lines.flatMap((line) => {
      const sealed = sealedReferenceIn(line.reference);
      return sealed ? { line, ...sealed } : [];
    });
    for (let first = 0; first < all.length; first += READS_AT_ONCE) {
      const part = all.slice(first, first + READS_AT_ONCE);
      const posts = readsEnvelopes ? await this.#envelopesOf(part) : [];
      await Promise.all(
        part.map(async (sealed, at) => {
          const post = posts[at];
          const text = post === "unavailable" ? undefined : post?.text;
          const state = post === "unavailable" ? post : post ? "erased" : "locked";
          const unsealed = text && (await this.#unseal(sealed, text).catch(() => ({ state: "unavailable" }) as const));
          await take(sealed, unsealed ?? { state }, text);
        }),
      );
    }
  }

  async textsOf(lines: readonly Line[]): Promise<TextOf> {
    const all = await this.open(lines);
    return (line) => {
      const found = all.get(line.position);
      return found?.state === "open" ? found.opening.text : plainTextOf(line);
    };
  }

  async #unseal(sealed: { line: Line; post: bigint; commitment: Uint8Array }, envelope: Uint8Array): Promise<Unsealed> {
    const { line, post } = sealed;
    const [payer, payee] = changeOf(line) > 0n ? [line.counterparty, this.account] : [this.account, line.counterparty];
    const context = contextOf(this.client.verifier.network, payer, payee);
    const secret =
      (await secretOf(envelope, context, await this.#ownDevices())) ??
      secretAmong(await this.#sharedBy(this.account), post) ??
      secretAmong(await this.#sharedBy(line.counterparty), post);
    const opening = secret && (await contentsOf(Opening, envelope, context, secret));
    return opening && opens(opening, sealed) ? { state: "open", post, secret, opening } : { state: "locked" };
  }

  #ownDevices(): Promise<OpeningDevice[]> {
    this.#devices ??= Promise.all(
      this.client.keysOf(this.account).map((device) =>
        pairOfDevice(device).then(
          (pair) => [{ key: device.publicKey, pair }],
          () => [],
        ),
      ),
    ).then((found) => found.flat());
    return this.#devices;
  }

  /** A plain reference may name a stranger's post, which must not hide the others. Only its action proves that, and no node's refusal does. */
  async #envelopesOf(all: readonly { line: Line; post: bigint }[]): Promise<(WholePost | "unavailable" | undefined)[]> {
    try {
      return await this.#read(all.map(({ post }) => post));
    } catch (error) {
      const [first, second] = all;
      if (!first || !isDenial(error)) return all.map(() => "unavailable");
      if (second) return (await Promise.all(all.map((each) => this.#envelopesOf([each])))).flat();
      const entry = await entryAt(this.client, first.line.position, this.trying).catch(() => undefined);
      return [
        !entry || ("action" in entry && entry.action.operation.kind === "sealedTransfer") ? "unavailable" : undefined,
      ];
    }
  }

  async #read(posts: readonly bigint[]): Promise<(WholePost | undefined)[]> {
    return (await this.client.readNewest(posts.map(queries.post), this.trying)).map(({ value }) => value);
  }

  /** The other party's are read only where this device needs them itself. */
  async #sharesAbout({ counterparty }: Line, envelope: Uint8Array): Promise<Share[]> {
    const isOwn = (await this.#ownDevices()).some(({ key }) => isAddressedTo(envelope, key));
    return [...(await this.#sharedBy(this.account)), ...(isOwn ? [] : await this.#sharedBy(counterparty))];
  }

  #sharedBy(sender: bigint): Promise<Share[]> {
    const shares = this.#shared.get(sender) ?? this.#readShares(sender);
    this.#shared.set(sender, shares);
    return shares;
  }

  /** The oldest first. */
  async #readShares(sender: bigint): Promise<Share[]> {
    const shares: Share[] = [];
    const context = contextOf(this.client.verifier.network, sender, this.account);
    const [newest] = await this.client.readNewest(
      [queries.entry(SHARED_REFERENCES, this.account, sender)],
      this.trying,
    );
    for (let next = newest?.value, count = 0; next !== undefined && count < MAX_SHARES_READ; count++) {
      const [{ text, previous } = {}] = await this.#read([next]);
      const own = text && (await secretOf(text, context, await this.#ownDevices()));
      const listed = own && (await contentsOf(SharedSecrets, text, context, own));
      if (text)
        shares.unshift({ envelope: text, secrets: listed && new Map(listed.map((each) => [each.post, each.secret])) });
      next = previous;
    }
    return shares;
  }
}

const secretAmong = (shares: readonly Share[], post: bigint) =>
  shares.find(({ secrets }) => secrets?.has(post))?.secrets?.get(post);
