import type { KeyChange } from "../access.ts";
import { MAX_POST_BYTES, type Operation, type Seal, salted } from "../actions.ts";
import type { Signer } from "../crypto.ts";
import type { Trying } from "../failover.ts";
import type { Member } from "../member.ts";
import type { Outcome } from "../outcome.ts";
import { queries } from "../queries.ts";
import type { Entry } from "../receipts.ts";
import type { RecordWrite, SpaceRecord } from "../records.ts";
import type { Secrecy, WholePost } from "../state.ts";
import { equal, MAX_VARINT, toHex, whole } from "../wire.ts";
import { Envelopes, parse, SealedText, type Secrets } from "./envelopes.ts";
import { pairOfDevice } from "./hpke.ts";
import { epochsAmong, KeyLog } from "./key-log.ts";
import { type Holder, isHolder, type KeyEpoch, KeyNote, MAX_EXCHANGED_EPOCHS } from "./key-note.ts";
import { Renewal } from "./renewal.ts";
import { type Closed, inParts, SpaceView } from "./space-view.ts";

export const MAX_SEALED_BYTES = MAX_POST_BYTES - 64;
/** Each is lost only to a change of members, or to another member's key epoch. */
export const MAX_SEALINGS = 8;
/** So many other members surely have each secret when one leaves. A device that a note's maker has cheated asks those. */
const KEEPERS = 8;

/**
 * `awaiting key`: this device may read it once another has answered what `tend` asks. `withheld`: the account was not in the space then.
 * `garbled`: its author sent what nobody can read.
 */
export type Legibility = "readable" | "erased" | "awaiting key" | "withheld" | "garbled";

export interface Opened {
  readonly legibility: Legibility;
  readonly text: Uint8Array | undefined;
}

type Ask = { readonly asker: Holder; readonly epochs: Set<bigint> };

/** One device's part in a closed space (docs/PROTOCOL.md). */
export class ClosedSpace {
  readonly #view: SpaceView;
  readonly #envelopes: Envelopes;
  readonly #own: Holder;
  readonly #wanted = new Set<bigint>();
  readonly #asked = new Set<bigint>();
  #kept: { readonly branch: string; readonly log: KeyLog } | undefined;

  constructor(
    private readonly member: Member,
    space: bigint,
    private readonly trying: Trying = {},
  ) {
    this.#view = new SpaceView(member.client, whole(space, "a space"), trying);
    this.#envelopes = new Envelopes(member.client.verifier.network, space);
    this.#own = { account: member.account, key: member.key.publicKey };
  }

  /** The closed spaces that the member is in. */
  static async allOf(member: Member, trying: Trying = {}): Promise<ClosedSpace[]> {
    const { client, account } = member;
    const roles = (await client.readNewest([queries.account(account)], trying))[0]?.value?.roles ?? [];
    const found = [];
    for (const some of inParts(
      roles.filter(({ role }) => role !== "invited"),
      200,
    )) {
      const readings = await client.readNewest(
        some.map(({ space }) => queries.space(space)),
        trying,
      );
      found.push(...some.filter((_, at) => readings[at]?.value?.secrecy));
    }
    return found.map(({ space }) => new ClosedSpace(member, space, trying));
  }

  /** Seals and submits, and does both again if the keys change meanwhile. To outlive a crash, give `seal`'s result to an outbox instead. */
  async post(text: Uint8Array): Promise<Entry> {
    for (let tries = 1; ; tries++) {
      const entry = await this.member.act(await this.seal(text), this.trying);
      if (entry.receipt.inclusion.outcome.verdict !== "keys changed" || tries === MAX_SEALINGS) return entry;
    }
  }

  /** If the members or their keys have changed, it first begins a new key epoch. */
  async seal(text: Uint8Array): Promise<Operation> {
    if (!(text instanceof Uint8Array) || text.length < 1 || text.length > MAX_SEALED_BYTES) {
      throw new RangeError(`a post to a closed space must take 1 to ${MAX_SEALED_BYTES} bytes`);
    }
    const { turn, keyEpoch } = await this.#withSoundKeys();
    const sealed = await this.#envelopes.sealText(
      keyEpoch,
      (await this.#log.epoch(keyEpoch)) as KeyEpoch,
      this.#envelopes.textContext(this.member.account),
      text,
    );
    return { kind: "post", space: this.#view.number, body: salted(sealed), seal: { purpose: "text", turn } };
  }

  /** For `SpaceRecords`, as is `openRecord`. */
  async sealRecords(plain: readonly RecordWrite[]): Promise<{ writes: RecordWrite[]; turn: bigint }> {
    const { turn, keyEpoch } = await this.#withSoundKeys();
    const epoch = (await this.#log.epoch(keyEpoch)) as KeyEpoch;
    const seal = async (write: RecordWrite) => {
      if (write.kind !== "put") return write;
      const context = this.#envelopes.recordContext(this.member.account, write.key);
      return { ...write, value: await this.#envelopes.sealText(keyEpoch, epoch, context, write.value) };
    };
    return { writes: await Promise.all(plain.map(seal)), turn };
  }

  openRecord(key: string, { value, owner }: SpaceRecord): Promise<Opened> {
    return this.#open(value, MAX_VARINT, this.#envelopes.recordContext(owner, key));
  }

  async open(post: WholePost): Promise<Opened> {
    return post.text
      ? this.#open(post.text, post.number, this.#envelopes.textContext(post.author))
      : { legibility: "erased", text: undefined };
  }

  async #open(bytes: Uint8Array, epochsBelow: bigint, context: Uint8Array): Promise<Opened> {
    const log = this.#log;
    const sealed = parse(SealedText, bytes);
    if (!sealed || sealed.epoch >= epochsBelow || !(await this.#isKeyEpoch(sealed.epoch))) {
      return { legibility: "garbled", text: undefined };
    }
    let secret = await log.known(sealed.epoch);
    if (!secret) {
      const { secrecy } = await this.#view.space();
      secret = await log.secretOf(secrecy, sealed.epoch);
      if (!secret) {
        this.#wanted.add(sealed.epoch);
        const isOwed = await log.entitles(secrecy, sealed.epoch, this.member.account);
        return { legibility: isOwed ? "awaiting key" : "withheld", text: undefined };
      }
    }
    const text = await this.#envelopes.openText(secret, context, sealed.ciphertext);
    return { legibility: text ? "readable" : "garbled", text };
  }

  async #isKeyEpoch(post: bigint): Promise<boolean> {
    if (await this.#log.epoch(post)) return true;
    await this.#log.requireGivenIfLinked((await this.#view.space()).secrecy, post);
    return (await this.#log.epoch(post)) !== undefined;
  }

  /**
   * For each visit, after reading. It replaces a key epoch that is open to a key which has left this account, asks for the secrets that `open`
   * lacked, and gives other members' devices those that they have asked for. It does nothing for one who is not a member.
   */
  async tend(): Promise<void> {
    if (!(await this.#view.hasOwn(this.#own))) return;
    const { secrecy: found } = await this.#view.space();
    const secrecy = found.keyEpoch === undefined ? found : await this.#withSoundKeys(false);
    const open = await this.#openAsks(secrecy);
    const own = open.find(({ asker }) => isHolder(this.#own)(asker));
    await this.#ask(secrecy, own?.epochs ?? new Set());
    for (const ask of open) {
      if (ask !== own)
        await this.#grant(this.#log, secrecy, ask.asker, [...ask.epochs], () => this.#isMember(ask.asker));
    }
  }

  /**
   * Gives another key of this account all that this one can read and that one lacks. There may be no other member to ask. If no node gives
   * some note, it hands over the rest, and then throws.
   */
  async handOver(key: Uint8Array): Promise<void> {
    const { secrecy } = await this.#view.space();
    const given = this.#log.withoutTheUnavailable();
    const heir = { account: this.member.account, key };
    const held = await given.givenTo(secrecy, heir);
    await this.#passOn(given, secrecy, heir, held);
  }

  /** The same for before a change of keys. It believes only the grants that it has verified. */
  async handOverForGood(key: Uint8Array): Promise<void> {
    const { secrecy } = await this.#view.space();
    const given = this.#log.withoutTheUnavailable();
    await this.#passOn(given, secrecy, { account: this.member.account, key }, await given.grantedTo(secrecy, key));
  }

  /**
   * The same the other way, from a key that need not be the account's any more: it only opens, and this one reads and signs. Says whether it
   * opened anything that this one lacked.
   */
  async takeOver(former: Signer): Promise<boolean> {
    const { secrecy } = await this.#view.space();
    const own = this.#log.withoutTheUnavailable();
    const held = await own.secretsOf(secrecy, epochsAmong(await own.back(secrecy, Infinity)));
    const given = new KeyLog(this.#view, this.#envelopes, { account: this.member.account, key: former });
    return this.#passOn(given.withoutTheUnavailable(), secrecy, this.#own, new Set(held.keys()));
  }

  /**
   * For before the account leaves, since it answers no request afterwards. It gives other members the secrets that they may have. It hands over
   * what it can, and then throws unless each such secret has an heir that surely opens it.
   */
  async handOverToMembers(): Promise<void> {
    if (!(await this.#view.hasOwn(this.#own))) return;
    const members = await this.#view.members();
    const devices = await this.#view.holdersOf(members.filter((member) => member !== this.member.account));
    await this.#carryThePastTo(devices);
    const { secrecy } = await this.#view.space();
    const given = this.#log.withoutTheUnavailable();
    const keepers = new Map(epochsAmong(await given.back(secrecy, Infinity)).map((epoch) => [epoch, 0]));
    const awaited = new Set<bigint>();
    for (const member of members) {
      const owed = member === this.member.account ? [] : await given.owedTo(member, secrecy, [...keepers.keys()]);
      for (const epoch of owed) awaited.add(epoch);
      if (owed.length === 0 || !(await this.#bequeath(given, member, owed))) continue;
      for (const epoch of owed) {
        const count = (keepers.get(epoch) ?? 0) + 1;
        if (count === KEEPERS) keepers.delete(epoch);
        else keepers.set(epoch, count);
      }
    }
    for (const [heir, epochs] of await this.#lackingAmong(devices, given))
      await this.#grant(given, (await this.#view.space()).secrecy, heir, epochs, () => this.#isMember(heir));
    const opened = await given.secretsOf(secrecy, [...awaited]);
    const others = (await this.#view.holdersOf([this.member.account])).filter((each) => !isHolder(this.#own)(each));
    const elsewhere = await this.#addressedToAny(
      others.map(({ key }) => key),
      given,
      secrecy,
    );
    given.requireAllGiven();
    if ([...opened.keys()].some((epoch) => keepers.get(epoch) === 0))
      throw new Error(
        "some posts have no heir yet: all others who may read them are locked or frozen, or wait for a new key",
      );
    if (elsewhere.some((epoch) => awaited.has(epoch) && !opened.has(epoch)))
      throw new Error("some posts open only on another device of this account, which must hand them over first");
  }

  /** A grant reaches one device, and a key epoch all. So where many lack secrets that all may have, new key epochs carry those. */
  async #carryThePastTo(devices: readonly Holder[]): Promise<void> {
    const posted: bigint[] = [];
    for (let [vain, leastMissing] = [0, Infinity]; vain < MAX_SEALINGS; ) {
      const space = await this.#view.space();
      const notes = this.#log.withoutTheUnavailable();
      const lacking = space.secrecy.showsPast ? await this.#lackingAmong(devices, notes) : [];
      if (lacking.length <= KEEPERS) return;
      const missing = new Set<bigint>();
      for (const [, epochs] of lacking) for (const epoch of epochs) missing.add(epoch);
      if (missing.size >= leastMissing) vain++;
      leastMissing = Math.min(leastMissing, missing.size);
      const newestFirst = [...missing].sort((one, other) => Number(other - one));
      await this.#renew(new Renewal(this.#view, notes, this.#envelopes, this.member), space, posted, newestFirst);
    }
  }

  /** By device, the key epochs that this one opens and that one may, though no note gives them to it. */
  async #lackingAmong(devices: readonly Holder[], notes: KeyLog): Promise<[Holder, bigint[]][]> {
    const { secrecy } = await this.#view.space();
    const opened = [...(await notes.secretsOf(secrecy, epochsAmong(await notes.back(secrecy, Infinity)))).keys()];
    const lacking: [Holder, bigint[]][] = [];
    for (const device of devices) {
      const held = await notes.givenTo(secrecy, device);
      const owed = await notes.owedTo(
        device.account,
        secrecy,
        opened.filter((epoch) => !held.has(epoch)),
      );
      if (owed.length > 0) lacking.push([device, owed]);
    }
    return lacking;
  }

  /** Says whether that member can be counted on to keep them. */
  async #bequeath(given: KeyLog, member: bigint, epochs: bigint[]): Promise<boolean> {
    const heirs = await this.#view.holdersOf([member]);
    for (const heir of heirs) {
      // The grant before may have ended the key epoch.
      const { secrecy } = await this.#view.space();
      const held = await given.grantedTo(secrecy, heir.key);
      const lacking = epochs.filter((epoch) => !held.has(epoch));
      await this.#grant(given, secrecy, heir, lacking, () => this.#isMember(heir));
    }
    return (await this.#view.heirsIn(member)).some((sure) => heirs.some(isHolder(sure)));
  }

  async #passOn(given: KeyLog, secrecy: Secrecy, heir: Holder, held: ReadonlySet<bigint>): Promise<boolean> {
    const lacking = epochsAmong(await given.back(secrecy, Infinity)).filter((epoch) => !held.has(epoch));
    const hasGranted = await this.#grant(given, secrecy, heir, lacking, async () => true);
    given.requireAllGiven();
    return hasGranted;
  }

  /**
   * Whether some posts open for one of this account's keys that are `leaving`, and not surely for one that is `staying`. Any member can make
   * up a note, so only what this key opens counts. If it leaves too, call `handOverForGood` first.
   */
  async isStrandedBy({ leaving, staying }: KeyChange): Promise<boolean> {
    const { secrecy } = await this.#view.space();
    const log = this.#log.withoutTheUnavailable();
    const atStake = await this.#addressedToAny(leaving, log, secrecy);
    const opened = (await this.member.key.openingSecret?.()) ? await log.secretsOf(secrecy, atStake) : new Map();
    const kept = new Set(staying.some((key) => equal(key, this.#own.key)) ? atStake : []);
    for (const key of opened.size > kept.size ? staying : [])
      for (const epoch of await log.grantedTo(secrecy, key)) kept.add(epoch);
    log.requireAllGiven();
    return atStake.some((epoch) => !opened.has(epoch) || !kept.has(epoch));
  }

  async #addressedToAny(keys: readonly Uint8Array[], log: KeyLog, secrecy: Secrecy): Promise<bigint[]> {
    const epochs = [];
    for (const key of keys) epochs.push(...(await log.addressedTo(secrecy, { account: this.member.account, key })));
    return epochs;
  }

  get number(): bigint {
    return this.#view.number;
  }

  /** After a rescue, other notes may have the same numbers. */
  get #log(): KeyLog {
    const branch = toHex(this.member.client.verifier.branch.hash);
    if (this.#kept?.branch !== branch) {
      this.#kept = { branch, log: new KeyLog(this.#view, this.#envelopes, this.member) };
      this.#asked.clear();
    }
    return this.#kept.log;
  }

  async #withSoundKeys(checksEveryMember = true): Promise<Secrecy & { keyEpoch: bigint }> {
    await pairOfDevice(this.member.key);
    const posted: bigint[] = [];
    for (let tries = 0; ; tries++) {
      const space = await this.#view.space();
      const {
        secrecy,
        secrecy: { keyEpoch },
      } = space;
      const notes = this.#log.withoutTheUnavailable();
      const renewal = new Renewal(this.#view, notes, this.#envelopes, this.member, checksEveryMember);
      if (keyEpoch !== undefined && (await renewal.isSound(space, keyEpoch))) return { ...secrecy, keyEpoch };
      if (!(await this.#view.hasOwn(this.#own)))
        throw new Error(`this key is not that of a member of space ${this.#view.number}`);
      if (tries === MAX_SEALINGS) throw new Error("the space's members or keys keep changing; try again");
      await this.#renew(renewal, space, posted);
    }
  }

  async #renew(renewal: Renewal, space: Closed, posted: bigint[], past?: bigint[]): Promise<void> {
    const next = await renewal.next(
      space,
      posted,
      async (group) => (await this.#send("key group", space.secrecy, group)).created as bigint,
      past,
    );
    await this.#send("key epoch", space.secrecy, next);
  }

  /** What each device has lately asked for, and not surely been granted since. */
  async #openAsks(secrecy: Secrecy): Promise<Ask[]> {
    const open = new Map<string, Ask>();
    const notes = this.#log.withoutTheUnavailable();
    for (const { post, note } of (await notes.back(secrecy)).toReversed()) {
      if (note?.kind === "ask") {
        const name = `${note.asker.account} ${toHex(note.asker.key)}`;
        const epochs = new Set([...(open.get(name)?.epochs ?? []), ...note.epochs.filter((epoch) => epoch < post)]);
        open.set(name, { asker: note.asker, epochs });
      }
      if (note?.kind !== "grant") continue;
      for (const { asker, epochs } of open.values()) {
        if (equal(asker.key, note.device) && (await notes.isTrue(secrecy, note)))
          for (const epoch of note.epochs) epochs.delete(epoch);
      }
    }
    return [...open.values()];
  }

  /** Each is asked for once, or devices that lack what nobody has would crowd each other's requests out for ever. */
  async #ask(secrecy: Secrecy, open: Set<bigint>): Promise<void> {
    const wanted = await this.#lacking(
      secrecy,
      [...this.#wanted].filter((epoch) => !this.#asked.has(epoch) && !open.has(epoch)),
    );
    if (wanted.length === 0) return;
    const recent = await this.#lacking(secrecy, epochsAmong(await this.#log.back(secrecy)));
    const epochs = [...new Set([...wanted, ...recent])].slice(0, MAX_EXCHANGED_EPOCHS);
    await this.#send("key exchange", secrecy, { kind: "ask", asker: this.#own, epochs });
    for (const epoch of epochs) this.#asked.add(epoch);
  }

  async #lacking(secrecy: Secrecy, epochs: bigint[]): Promise<bigint[]> {
    const owed = await this.#log.owedTo(this.member.account, secrecy, epochs);
    const known = await this.#log.secretsOf(secrecy, owed);
    return owed.filter((epoch) => !known.has(epoch));
  }

  /** The recipient is checked last. Reads never go back, so no node can then hide a removal that came before any of these key epochs. */
  async #grant(
    log: KeyLog,
    secrecy: Secrecy,
    { account, key }: Holder,
    epochs: bigint[],
    mayHave: () => Promise<boolean>,
  ): Promise<boolean> {
    let hasGranted = false;
    for (const some of inParts(await log.owedTo(account, secrecy, epochs), MAX_EXCHANGED_EPOCHS)) {
      const secrets = await log.secretsOf(secrecy, some);
      if (secrets.size === 0 || !(await mayHave())) continue;
      await this.#sendGrant(secrecy, key, secrets);
      hasGranted = true;
    }
    return hasGranted;
  }

  /** A key epoch must list all devices that can read what is sealed for it. So a grant of the present one takes its place, and ends it. */
  async #sendGrant(secrecy: Secrecy, key: Uint8Array, secrets: Secrets): Promise<void> {
    const grant = await this.#envelopes.newGrant(key, secrets);
    const isOfPresent = secrecy.keyEpoch !== undefined && secrets.has(secrecy.keyEpoch);
    if (!isOfPresent || (await this.#send("key epoch", secrecy, grant)).verdict !== "done")
      await this.#send("key exchange", secrecy, grant);
  }

  async #isMember(holder: Holder): Promise<boolean> {
    return (await this.#view.membersAmong([holder.account])).some(isHolder(holder));
  }

  async #send(purpose: Seal["purpose"], { turn }: Secrecy, note: KeyNote): Promise<Outcome> {
    const post = {
      kind: "post",
      space: this.#view.number,
      body: salted(KeyNote.encode(note)),
      seal: { purpose, turn },
    } as const;
    const { outcome } = (await this.member.act(post, this.trying)).receipt.inclusion;
    if (outcome.verdict !== "done" && outcome.verdict !== "keys changed")
      throw new Error(`the ledger refused the space's keys: ${outcome.verdict}`);
    return outcome;
  }
}
