import type { Member } from "../member.ts";
import { NoAnswer } from "../setback.ts";
import type { Secrecy } from "../state.ts";
import { equal } from "../wire.ts";
import { type Envelopes, parse, type Secrets } from "./envelopes.ts";
import { pairOfDevice } from "./hpke.ts";
import {
  deviceOf,
  type Grant,
  type Group,
  type Holder,
  isDevice,
  type KeyEpoch,
  KeyNote,
  placeOf,
} from "./key-note.ts";
import type { SpaceView } from "./space-view.ts";

/** So far back members look for requests. */
export const RECENT_NOTES = 32;

interface Entry {
  readonly post: bigint;
  readonly previous?: bigint | undefined;
  /** None if the post is erased, or is no key note of this space. */
  readonly note?: KeyNote | undefined;
}

export const epochsAmong = (notes: readonly Entry[]) =>
  notes.filter(({ note }) => note?.kind === "epoch").map(({ post }) => post);

const grantsAmong = (notes: readonly Entry[], device: Uint8Array) =>
  notes.flatMap(({ note }) => (note?.kind === "grant" && equal(note.device, device) ? [note] : []));

/** A space's key notes, and the secrets that one device can draw from them. It keeps nothing that the ledger and the key would not give again. */
export class KeyLog {
  #entries = new Map<bigint, Entry>();
  #secrets = new Map<bigint, Uint8Array>();
  #doesWithout = false;
  /** Why the nodes did not give those posts, when they were last asked. That proves nothing. */
  readonly #refusals = new Map<bigint, NoAnswer>();
  /** What notes say is a key epoch's secret. It is checked when it is needed. */
  readonly #offered = new Map<bigint, Uint8Array[]>();
  readonly #unwrapped = new Set<bigint>();
  readonly #drawnOn = new Set<bigint>();

  constructor(
    private readonly view: SpaceView,
    private readonly envelopes: Envelopes,
    private readonly own: Pick<Member, "account" | "key">,
  ) {}

  /**
   * The same log, in which a note that no node gives any more counts as absent. That is safe for beginning a key epoch. But the note may
   * come back, so no post is to be called garbled by it, and no hand-over complete.
   */
  withoutTheUnavailable(): KeyLog {
    const log = new KeyLog(this.view, this.envelopes, this.own);
    log.#entries = this.#entries;
    log.#secrets = this.#secrets;
    log.#doesWithout = true;
    return log;
  }

  /** Throws if it has had to do without a note. */
  requireAllGiven(): void {
    const [refusal] = this.#refusals.values();
    if (refusal) throw refusal;
  }

  /** Throws if that post was refused, though it is in the chain of notes. */
  async requireGivenIfLinked({ newestNote }: Secrecy, post: bigint): Promise<void> {
    for (let next = newestNote; next !== undefined && next >= post && this.#refusals.has(post); )
      next = (await this.#link(next)).previous;
  }

  /** The newest first, as far as the first that `isEnough`. */
  async back({ newestNote }: Secrecy, most = RECENT_NOTES, isEnough = (_: Entry) => false): Promise<Entry[]> {
    const found = [];
    for (let post = newestNote; post !== undefined && found.length < most; ) {
      const entry = await this.#link(post);
      found.push(entry);
      post = isEnough(entry) ? undefined : entry.previous;
    }
    return found;
  }

  async epoch(post: bigint): Promise<KeyEpoch | undefined> {
    const { note } = await this.#entry(post);
    return note?.kind === "epoch" ? note : undefined;
  }

  async group(post: bigint): Promise<Group | undefined> {
    const { note } = await this.#entry(post);
    return note?.kind === "group" ? note : undefined;
  }

  /** None if the key epoch was not made for that account. */
  async groupOf(epoch: bigint, account: bigint): Promise<Group | undefined> {
    const note = await this.epoch(epoch);
    const ref = note?.groups[placeOf(note, account)];
    const group = ref && (await this.group(ref.post));
    return group?.devices.some((device) => device.account === account) ? group : undefined;
  }

  /** Whether a member may have that key epoch's secret. */
  async entitles({ showsPast }: Secrecy, epoch: bigint, account: bigint): Promise<boolean> {
    return showsPast || (await this.groupOf(epoch, account)) !== undefined;
  }

  /** Those that the account is entitled to, up to the first that is no key epoch. */
  async owedTo(account: bigint, secrecy: Secrecy, epochs: bigint[]): Promise<bigint[]> {
    const owed = [];
    for (const epoch of epochs) {
      if (!(await this.epoch(epoch))) break;
      if (await this.entitles(secrecy, epoch, account)) owed.push(epoch);
    }
    return owed;
  }

  /** Whether this device can tell that the grant gives what it says. That takes all its secrets. */
  async isTrue(secrecy: Secrecy, grant: Grant): Promise<boolean> {
    const secrets = new Map<bigint, Uint8Array>();
    for (const epoch of grant.epochs) {
      const secret = await this.secretOf(secrecy, epoch);
      if (!secret || secrets.has(epoch)) return false;
      secrets.set(epoch, secret);
    }
    return equal((await this.envelopes.newGrant(grant.device, secrets)).secrets, grant.secrets);
  }

  /** The key epochs whose secrets that key surely opens. */
  async grantedTo(secrecy: Secrecy, device: Uint8Array): Promise<Set<bigint>> {
    const notes = await this.back(secrecy, Infinity);
    // A post outside the chain is not asked for, since its refusal would fail the hand-over.
    const [epochs, granted] = [new Set(epochsAmong(notes)), new Set<bigint>()];
    for (const grant of grantsAmong(notes, device)) {
      if (grant.epochs.every((epoch) => epochs.has(epoch)) && (await this.isTrue(secrecy, grant)))
        for (const epoch of grant.epochs) granted.add(epoch);
    }
    return granted;
  }

  /** Those, and the ones that its groups were given. If a group's maker has cheated it, it asks. */
  async givenTo(secrecy: Secrecy, holder: Holder): Promise<Set<bigint>> {
    return this.#withThoseOfItsGroups(secrecy, holder, await this.grantedTo(secrecy, holder.key));
  }

  /** The key epochs whose secrets any note says were given to that device. */
  async addressedTo(secrecy: Secrecy, holder: Holder): Promise<Set<bigint>> {
    const claimed = grantsAmong(await this.back(secrecy, Infinity), holder.key).flatMap(({ epochs }) => epochs);
    return this.#withThoseOfItsGroups(secrecy, holder, claimed);
  }

  async #withThoseOfItsGroups(secrecy: Secrecy, holder: Holder, granted: Iterable<bigint>): Promise<Set<bigint>> {
    const given = new Set(granted);
    // A note passes on only earlier secrets, so one pass from the newest finds all.
    for (const { post, note } of await this.back(secrecy, Infinity)) {
      if (note?.kind !== "epoch") continue;
      if ((await this.groupOf(post, holder.account))?.devices.some(isDevice(deviceOf(holder)))) given.add(post);
      if (given.has(post)) for (const epoch of note.past) given.add(epoch);
    }
    return given;
  }

  async secretOfGroup(group: Group): Promise<Uint8Array | undefined> {
    const { account, key } = this.own;
    return this.envelopes.unwrap(
      group,
      group.devices.findIndex(isDevice(deviceOf({ account, key: key.publicKey }))),
      await pairOfDevice(key),
    );
  }

  /** By way of this device's group alone. */
  async unwrap(epoch: bigint): Promise<Uint8Array | undefined> {
    const [note, group] = [await this.epoch(epoch), await this.groupOf(epoch, this.own.account)];
    const ofGroup = group && (await this.secretOfGroup(group));
    return (
      note &&
      ofGroup &&
      this.envelopes.unwrap(note, placeOf(note, this.own.account), await this.envelopes.pairOf(ofGroup))
    );
  }

  /** By way of any later note, too. */
  async secretOf(secrecy: Secrecy, epoch: bigint): Promise<Uint8Array | undefined> {
    if (!(await this.epoch(epoch)) || !(await this.entitles(secrecy, epoch, this.own.account))) return undefined;
    for (let post = secrecy.newestNote; post !== undefined && post > epoch && !(await this.known(epoch)); ) {
      const entry = await this.#link(post);
      if (!this.#drawnOn.has(post)) await this.#drawOn(entry);
      post = entry.previous;
    }
    return this.known(epoch);
  }

  async secretsOf(secrecy: Secrecy, epochs: readonly bigint[]): Promise<Secrets> {
    const found = new Map<bigint, Uint8Array>();
    for (const epoch of epochs) {
      const secret = await this.secretOf(secrecy, epoch);
      if (secret) found.set(epoch, secret);
    }
    return found;
  }

  /** From the notes that have been drawn on so far. */
  async known(epoch: bigint): Promise<Uint8Array | undefined> {
    const note = await this.epoch(epoch);
    if (!note || this.#secrets.has(epoch)) return this.#secrets.get(epoch);
    const direct = this.#unwrapped.has(epoch) ? undefined : await this.unwrap(epoch);
    if (direct) this.#secrets.set(epoch, direct);
    if (this.#refusals.size === 0) this.#unwrapped.add(epoch);
    for (const secret of this.#offered.get(epoch) ?? []) {
      if (!this.#secrets.has(epoch) && (await this.envelopes.isSecretOf(note, secret)))
        this.#secrets.set(epoch, secret);
    }
    return this.#secrets.get(epoch);
  }

  /** Fetches them side by side. */
  async fetch(posts: readonly bigint[]): Promise<void> {
    const lacking = posts.filter(
      (post) => !this.#entries.has(post) && !(this.#doesWithout && this.#refusals.has(post)),
    );
    try {
      for (const { number, previous, text } of await this.view.keyNotes(lacking))
        this.#entries.set(number, { post: number, previous, note: parse(KeyNote, text) });
      for (const post of lacking) this.#refusals.delete(post);
    } catch (error) {
      // A hostile member can name another closed space's post as a note, and that must stop nobody from reading or posting.
      const passedOver = this.#doesWithout ? ["forbidden", "archived"] : ["forbidden"];
      if (!(error instanceof NoAnswer && passedOver.includes(error.last?.reason))) throw error;
      for (const post of lacking) this.#refusals.set(post, error);
    }
  }

  async #drawOn({ post, note }: Entry): Promise<void> {
    const { envelopes, own } = this;
    let found: Secrets | undefined;
    if (note?.kind === "grant" && equal(note.device, own.key.publicKey)) {
      found = await envelopes.openSecrets(note, note.epochs, note.secrets, await pairOfDevice(own.key));
    } else if (note?.kind === "epoch" && note.past.length > 0) {
      const secret = await this.known(post);
      found =
        secret && (await envelopes.openSecrets(note, note.past, note.pastSecrets, await envelopes.pairOf(secret)));
    }
    if (!found) return;
    this.#drawnOn.add(post);
    for (const [epoch, secret] of found) this.#offered.set(epoch, [...(this.#offered.get(epoch) ?? []), secret]);
  }

  /** For a post that the ledger names as a note of this space, so that no member may be refused it. */
  async #link(post: bigint): Promise<Entry> {
    const entry = await this.#entry(post);
    if (!this.#doesWithout && this.#refusals.has(post)) throw this.#refusals.get(post);
    return entry;
  }

  async #entry(post: bigint): Promise<Entry> {
    if (!this.#entries.has(post)) await this.fetch([post]);
    return this.#entries.get(post) ?? { post };
  }
}
